# Continuous backup

## Problem

A backup file loses everything since it was taken, and cannot undo a mistake of five minutes ago. The [shard stream](shard-stream.md) gives rows and commits;
the question was how to keep them in files that any sync tool can ship. The options were compared by reasoning.

## The files

| Option | Why not |
|---|---|
| A backup file as the base, and files of commits beside it | The base needs one snapshot for hours, and starts again after each crash or change of the leader |
| A sequence of files per shard or group | Up to 1,024 files per cut, and a cut needs another file that says which belong together |
| A mutable file with the follower's position | A sync tool can ship it before the files that it describes |
| **One numbered sequence, with the rows of a base between the commits** | Chosen. Pages of rows and commits are both blind mutations, so a restore replays them without telling them apart. A new base needs no second follower, and cuts continue during it |

Each file has the follower's whole state, so a restart reads one file and a restore takes the leases from the cut's file. With 1,024 shards that is 13 kB per cut, deflated, or about
580 MB a day for an idle cluster. Storing only the changed leases would save little under load, and both readers would have to fold a day of files.

A cut has two times. It includes what was confirmed before its start, which is the time to print for a replay. `--until` compares its end, so that a mistake right after the given time is never restored.

`backup resume` does not read a directory. The queues of a cut are known only after a replay of all its files, and the restored catalog has the same information.

## Cuts from a distance

The first version paused the leaders and then found out whether the follower was near enough. A distant follower would have stalled writes for 20 ms at every try, and never succeeded.
A first round now pauses nothing, and the cut is skipped unless that round took less than 20 ms. Pausing at an agreed wall-clock time would work from any distance, but a clock error would then give an inconsistent cut unnoticed.

That left a follower in another region without any cut, although that is where a backup belongs.

| Option | Why not |
|---|---|
| A pause as long as the follower's round trip | At 80 ms, 4% of all writes would wait for it |
| A pause at an instant that the follower estimates per leader | The provable error of that estimate is the round trip again |
| **A store node runs the three rounds for the follower** | Chosen. The follower names the leaders, so the node needs no map of the other replica sets |

The pause's timeout is 20 ms above the shortest of the node's probe rounds. Leaders in several regions therefore give cuts too, at the price of a round trip that each of their commits already pays.

## Measurements

`peer` at 5,000 tasks/s, with one broker, three store nodes, the generator and the follower on four cores of a machine that other builds shared. Runs of 15 s, alternately:

| Run | Dispatch p99 without a follower | With one | Highest age of the last cut |
|---|---|---|---|
| 1 | 72.8 ms | 15.1 ms | 2.14 s |
| 2 | 8.7 ms | 17.8 ms | 2.09 s |
| 3 | 7.2 ms | 7.0 ms | 2.10 s |

The noise exceeds any effect, so the goal of 1.2 times the p99 at 30,000 tasks/s remains to be measured. A restore of 780,000 finished tasks from 33 files took 15 s, with the start of its cluster.

`bin/backup-benchmark workloads/reference.json` ran once, on 32 vCPUs that lost 5.3 cores to their host. The history was correct.

| Goal | Result |
|---|---|
| A recovery point of 5 s | Met: the last cut was at most 2.73 s old, sampled about four times a second. The standby's was up to 9.65 s old. |
| A promotion within 60 s | Met: 8.6 s, 10.7 s until a broker was ready, and 18.1 s until 40,000 queues ran |
| A p99 within 1.2 times | Not shown: the p99 was 45 ms and the p50 10.5 ms, with the standby on the same disk, and no run without a follower had that host |

## Not done

Every base copies every row. With a week of task keys that is most of the backup, and it needs an archive whose blocks are immutable and have names.
