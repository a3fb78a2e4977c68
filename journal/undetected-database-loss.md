# Brokers resumed on a database whose loss left no trace in it

Found by independent testers (models), as the remainder of [asynchronous-promotion.md](asynchronous-promotion.md).

**How it showed.** Brokers restarted after the promotion of a formerly synchronous standby, a start on an earlier copy of the files, or a recovery that ended within a segment.
They served without confirmed tasks, and reused their IDs.

**Cause.** The only evidence was the memory of the process that had written a lost commit.

**Fix.**

1. Each write statement stores its number in its client's own row, and an idle broker commits too. So every broker detects a database that has lost the last 0.5 s or more.
2. The number also goes to a file in `--state-dir`, which no copy of the database carries. A broker checks all files of its cluster there, and records a loss in the database for all.
3. After a server start, no session opens until every client that was writing has been checked, or 5 s have passed.
4. Unless all have been checked and the deciding broker has run throughout, all epochs rise by the milliseconds since the last stored commit. A shard uses less than one epoch per millisecond,
   and a rise in the lost history obeys the same bound, so task IDs are not reused even if nobody detects the loss.

Rejected:

- The marker of a restore at every unverified start. It also skips attempts, but a plain reboot would then invalidate all receipts, move IDs above 2^53 and start tasks at attempt 200,000,000.
- File times from `pg_stat_file`. It needs a privilege, `cp -a` keeps the modification time, the recursive `chown` of a container's start alters the change time, and a block-level snapshot keeps both.
- Waiting for witnesses without a timeout. A synchronous failover would need an operator whenever a broker failed together with the primary.

**What remains, and why.** Take two histories that are equal up to an instant T. In the first, the server and all brokers fail at T, and the server restarts or its synchronous standby is promoted.
In the second, the files are copied or the standby stops at T, brokers confirm further writes, and then the copy replaces the server, while every broker that committed after T is gone or
rolled back, with its state directory. Every byte that a remaining broker can read is the same in both, and the clock can be too. It must serve in the first, so it serves in the second.
Likewise a task that was not handed out before T must get attempt 1 in the first, so it repeats that attempt in the second. A witness that is late by more than the timeout looks like one that is gone.

Step 4 misses two of those cases. A snapshot with the server's memory shows no server start. And if every listed broker was cut off at T and kept running, while an unlisted one started, wrote and vanished,
all witnesses agree; ending all tenures at every failover would cover that, at the price of reloading every shard.

**Cost.** One more updated row per write statement, up to four commits per second of an idle broker, one permanent row per broker start, and a small file that is synced once per second.
A server start takes 5 s longer if a broker is missing, and then reloads every shard. A loss of only idle commits is refused too.

**Test.** `WitnessTest`, and in `DataLossDetectorTest`, `refusesFormerSynchronousStandbyWithoutRunningClient` and `refusesLaggingQuorumStandbyAndAcceptsCurrentOne`.
`refusesFormerSynchronousStandbyWithoutAnyWitness` is the expected failure for what remains.
Two earlier scripts were adapted: one waited for a second broker to serve the copy, which that broker now refuses, and one needs its own `--state-dir` for a trial run on a copy.
