# A stopped stream that was lost twice stranded a task

**Found by** the developer (a model) of [the fix that caused it](stopped-stream-keeps-slots.md). In both SDKs, a stopping worker whose second stream was lost too ended without the notice of a lost push, so the task waited for its lease.

**Cause.** A worker awaited notices only after a stream that ended with unused credits. The second stream had none, but was still owed the notices of the first.

**Fix.** It awaits them after every stream that ends before `unsubscribed`.

**Cost.** A shutdown while no broker is reachable takes its whole timeout also if the lost stream had no credits.

**Tests.** `WorkerSessionTest.shutdownAwaitsNoticesAfterSecondLossOfItsStream`; `slow-links.test.js`.
