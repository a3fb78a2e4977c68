# A handler's close() blocked a concurrent close()

**Found by** an independent tester (a model) of [the fix of concurrent closing](concurrent-close.md).

**How it showed.** Both calls waited for 30 s, and the worker was aborted. 0.4.0 did not have this fault.

**Cause.** A second `close()` waits for the first, which waits for the handlers.

**Fix.** A repeated `close()` in a handler returns at once.

**Cost.** None.

**Test.** `FenceqClientTest.closeInAHandlerDoesNotWaitForTheCloseThatAwaitsIt`.
