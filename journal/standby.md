# The standby

## Problem

A restore writes all rows after the disaster, which takes hours for a week of task keys. A planned move between two sites should also lose nothing and need no replay.
The options were compared by reasoning.

## The rows

A restore pauses each queue as it writes the row. A standby cannot, because it learns only at its promotion whether anything was lost. It keeps the source's rows unchanged, and a promotion after a loss
converts the three tables in place, as `store recover` does on PostgreSQL. The one exception is the format row, which must stay the marker that stops brokers. The source's is kept inside it.

## Continuing after a crash

| Option | Why not |
|---|---|
| Apply the last segment again | Mutations are blind, so the end state is right. But on the way an archived row can get an earlier expiry, which the store's contract forbids |
| A position in a file beside the process | It is not atomic with the commits, and a promotion on another machine would lack it |
| **Each commit has its shard's position, in the format row** | Chosen |

Between two cuts the shards are of different instants. The standby therefore reads and checks all files through a cut before it applies the first, and a promotion needs the directory.

A promotion fixes its cut in shard 0 before it changes a row, so that a supervisor's restart of the follower is refused. It checks its conditions once before it fences that follower, so a refused command changes nothing.

## The switchover

| Option | Why not |
|---|---|
| The operator stops the brokers, and waits for a cut | Nothing proves that none is left, and one that restarts would serve the old store |
| A lease that the store never changes again, as for a moved shard | Brokers would wait for the shard's next location, and the follower takes such a lease for a move |
| A file that names the final cut | A new format, and it could be copied into another backup |
| **A flag in each shard's format row** | Chosen. Every owner reads that row first. It reaches the standby like any commit, so the rows themselves prove that a cut is final |

The seals need not be simultaneous: once all are in a cut, so is everything that the source has confirmed.

## Not done

A standby applies every later base, since a segment does not tell pages from commits.

## Why a standby cannot pass a gap

A new base does not say which rows were deleted during the gap, so the standby would have to remove its own rows first. The store's contract rules that out for the archived tables, which hold the task keys:
they cannot be scanned, and an expiring row must not be deleted. If `store recover` caused the gap, the standby has task keys that the source has lost, and would confirm their replay as duplicates.
The only way to empty a shard is a new slot, which a database does not have. That would copy every row again, as a new standby does, but without a cut to promote meanwhile.
So the remedy is a new standby beside the old one, and the work went into [avoiding gaps](bugs/backup/gap-from-lost-hold.md).

`backup switchover` refuses only a gap that appears while it runs, because it cannot see where the standbys are. After an earlier gap, a new standby still reaches the final cut without a loss.

## The cluster ID after a switchover

An SDK takes another `ServerFrame.cluster_id` for a loss, and the standby has its own ID. So a key whose enqueue had failed during a switchover stayed suspended.
`StandbyHistoryTest` missed that, because its calls outlast the switchover. The SDKs cannot judge by the history ID instead: a new, empty cluster has ID 0 too.
The store cannot take over the source's ID either, since its nodes refuse foreign peers by it. A lossless promotion therefore writes the source's ID into the format rows, and a broker reads it at its start.
If the store gives no answer then, streams get the store's own ID until a repeated read succeeds. That can suspend a key without need, but cannot hide a loss.
