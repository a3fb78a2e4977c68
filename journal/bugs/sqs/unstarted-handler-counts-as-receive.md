# A task whose handler never started counted as an SQS receive

**Found by** an independent tester (a model).

**How it showed.** A TypeScript worker with handlers that block the event loop shut down. With `maxReceiveCount=1`, 15 of 16 charges went to the dead-letter queue undelivered, and their refunds ran.

**Cause.** An attempt that waits for the event loop already has the state `RUNNING`, so its cancellation released it like a started one. Java did the same for a task that was cancelled before a thread took it.

**Fix.** Both SDKs release it as [undelivered](native-hand-out-counts-as-receive.md).

**Test.** `WorkerSessionTest.releasesTaskAsUndeliveredIfItsHandlerNeverStarted`, and the shutdown with a blocked event loop in `slow-links.test.js`.
