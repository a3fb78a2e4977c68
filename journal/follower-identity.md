# The identity of a follower

## Problem

A follower's files were named by their numbers alone, and the store knew it by the hash of its path. Both were [reused](bugs/backup/new-disk-reuses-file-names.md) by a follower on another disk,
which [also](bugs/backup/gap-from-lost-hold.md) took over the first one's hold on the logs. The options were compared by reasoning.

| Option | Why not |
|---|---|
| Begin the numbers at the time | A follower on an older snapshot of its disk still writes existing names with other content |
| An ID per directory, in a file | A snapshot or a clone has the same ID. Leaving the file out of copies would make every follower on a shipped copy begin a new backup, which ends the standbys. |
| The checksum as the name | No reuse, but the holds still need an ID, and a listing does not show which files belong together |
| **An ID per process** | Chosen |

## How it works

An ID is the start time in milliseconds, followed by 21 random bits, and is above that of the file that the process continues. Files of 0.5.0 have the ID 0.
A reader groups the files by ID, and joins two groups if the first file of one has the checksum of a file of the other. Each resulting chain is a backup. Without a matching checksum,
a group is joined to the last one that ended before it, so that a hole between two processes is reported like any other.

A restore selects the latest cut of all chains. A follower continues the chain with the highest ID. A standby takes the chain that has its own last checksum.

A restarted follower holds the logs under its predecessor's ID until it has written a file, and then ends that hold. So a crash loop leaves no holds behind.

## What remains

- A clone ends the hold of the process whose files it has copied. A running original renews it within 2 s. An original that is stopped at that moment keeps only the last 256 MiB.
- A standby now lists the directory whenever it has no further cut, instead of testing one name. It spends at most a fifth of its time on that, or polls every 2 s.
