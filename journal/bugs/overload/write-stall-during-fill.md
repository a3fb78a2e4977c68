# A fill that outpaced the disk stopped every queue (partly open)

Found by a developer (a model) with `bench backlog`.

**Cause.** A replica applied entries at full speed until its last buffer was full, and then stopped until RocksDB had taken a whole buffer. Admission control saw a fast store between outages, and did not limit the fill.

**Fix.** While no spare buffer is ready, `ApplyPacer` spreads the free space over the expected wait. Commit latency then rises with the bytes in flight, to which admission control responds.

Each row is one run with one replica and two brokers, on a shared machine with 32 cores and a load average of 30 to 275. A patch capped RocksDB's rate limiter.

```sh
bin/fenceq bench backlog --data-dir DIR --tasks 800000 --payload-bytes 2560 --fill-rate 15000
```

| Cap | Pacing | Fill (tasks/s) | Live dispatch p50 / p99 / maximum (s) |
|---|---|---|---|
| 20 MB/s | No | 7,074 | 3.2 / 20.3 / 24.5 |
| 20 MB/s | Yes | 7,214 | 0.3 / 3.7 / 7.9 |
| 3 MB/s, with 256 MiB of memory and 120,000 tasks at 2,500/s | No | 1,180 | 6.0 / 23.7 / 26.5 |
| The same | Yes | 961 | 4.7 / 22.0 / 25.8 |

**Cost.** Commits slow down before the last buffer is full, which can lower the rate of a fill.

**What remains.** The first long wait has no estimate, so most of the buffer is used too early. Admission control also has a minimum window, and takes a lasting delay for a slow store;
that is the likely reason why the lower cap gained nothing. Brokers now [hold back the fill](fill-delays-live-queues.md) before the pacer starts.

**Tests.** `WriteBehindQueueTest.delaysAnEntryBeforeTheLastBufferIsFull` and `ApplyPacerTest`, whose `knownIssueSpreadsTheFirstLongWaitOverAllEntries` is an expected failure.
