# After a refusal, a backup's time followed the lost tasks

Found by an independent tester (a model).

**How it showed.** A broker refused an earlier copy of the server. The advised backup had a time after 20 lost tasks, so the replay omitted them.

**Cause.** A broker of 0.4.0 ignores the verdict, and its heartbeats counted as history. And if the copy had another address, no verdict was stored, so brokers without a state file served.

**Fix.** In a refused database, heartbeats since the server's start do not count. A missing commit is recorded as a loss under any URL, if the database has an earlier commit of the same process.

A process that started after the copy was made has no commit in it; see [postgres-loss-detection.md](../../postgres-loss-detection.md).

**Cost.** A trial run that shares the state directory of the original's brokers gets its copy refused until `store recover`.

**Test.** In `WitnessTest`: `recordsLossOfEarlierCopyUnderAnotherUrl`.
