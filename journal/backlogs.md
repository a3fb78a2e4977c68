# Backlogs

Every timing here is an indication from a busy, shared machine (load average 12 to 90 on 32 cores), one run each, with
`bin/benchmark backlog`: 3 brokers with 2 GiB of heap, and all servers on 8 cores that other work also used.

## Time and memory

48 queues and up to 5 million ordering keys. Three replicas of the largest run would not fit the disk, so most runs have
one replica, with 1 GiB of heap. Memory is the proportional set size after the drain. With one replica the brokers' heaps
were pre-touched, so their 1.9 to 2.3 GiB show only that they stayed within the limit. Every run passed its checks.

| Tasks | Replicas | Fill (tasks/s) | Enqueue p99, empty and full (ms) | Takeover (s) | Drain (tasks/s) | Replica memory (MiB) | Rows on disk when full (MiB) |
|---|---|---|---|---|---|---|---|
| 1 million of 16 B | 1 | 38,500 | 48, 36 | 1.41 | 27,300 | 1,595 | 136 |
| 3 million of 16 B | 3 | 77,300 | 11, 12 | 0.60 | 28,300 | 3,444 (2 GiB heap) | 843 to 988 |
| 10 million of 16 B, before the changes below | 3 | 74,100 | 33, 11 | 0.31 | 20,900 | 3,877 (2 GiB heap) | 2,448 |
| 100 million of 16 B | 1 | 53,400 | 3.8, 13.6 | 0.94 | 25,000 | 3,346 | 23,956 |
| 20 million of 256 B | 1 | 100,700 | 17, 37 | 0.27 | 33,900 | 2,405 | 12,071 |

Only the first run was drained completely; the others stopped after 20 to 120 s, and counted the rest. The takeover follows
the machine's load, not the backlog. The p99 at 100 million tasks is 3.6 times its empty value, measured right after the fill and
half an hour later than that value, so the target of twice is not shown. That run's brokers were restarted several times during the fill,
and its last 42 million tasks were enqueued without the first version of the throttle (see [overload](overload.md)).

| Other runs, one replica | Result |
|---|---|
| One blocked key, 10 million deep | Dispatch p99 of the same queue's other keys: 25 ms, against 45 when empty. Takeover 1.05 s. The key then drained at 129 tasks/s, at 7 ms per commit and before the successor's body was prefetched. |
| 1 million blocked keys in one queue, each with a successor | 26 ms against 68. Takeover 1.51 s. A retry by filter repaired about 6,700 tasks/s. |
| 1 million tasks with a retention of 10 s | The rows took 135 MiB after the drain and 19 MiB two minutes later. The log stayed at 609 MiB. |

## The cost of a drain

The first drain ran at 21,000 tasks/s from 10 million tasks, and at 26,000 from 3 million, two per key. A profile of the
latter put 3.1 cores in the store leader's read threads: about 60 µs per task in Gets (task, body, key and successor rows)
and 55 µs in the scan that found each key's successor. A scan seeks in every level of the LSM tree, without a filter.

| Change | Effect |
|---|---|
| The key's row holds its first four successors | The scans left the profile. A deeper key needs one scan per four tasks. Eight would save half of the rest, but each adds about 30 bytes to every write of a busy key. |
| The body is read together with the task's row, and the key and successor while the worker runs | Up to three fewer sequential round trips per task, for the same reads. Not measured alone. |
| Read requests of at most 64 KiB, three times as many in flight while they are full, and one read per shard in turn | A request of 1 MiB held 8,192 rows, or 160 ms of one store thread, ahead of every enqueue's read. Not measured alone. |

Together they gave 28,000 tasks/s on the same 3 million, with the 8 cores saturated: 2.1 in Gets, 1.5 in compactions that
the earlier profile had not met, and 0.85 in the three replicas' writers. So the gain is not established, and the target of
90,000/s is not met on this machine. The Gets cost about 70 µs per task.

| Not built | Why |
|---|---|
| Reading bodies by one scan per page | It saves one Get of four, and only where ready tasks are adjacent. |
| Small bodies inside the task's row | The row is rewritten at each attempt, so the body would cross the log again. |
| Task rows keyed by task ID, with a separate row per task key | Drains would read sequentially, but every enqueue would write one more row. |
| Reads from followers | It spreads the reads over machines, and is the next step for a cluster with a machine per replica. |
