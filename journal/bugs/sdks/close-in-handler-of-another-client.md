# `close()` returned early in a handler of another client

**Found by** a review (a model) of the Java SDK. During a concurrent `close()`, the call returned while enqueues were pending.

**Cause.** The exception for a handler that the first `close()` awaits applied to the handlers of every client.

**Fix.** It applies only to the client's own handlers.

**Cost.** If handlers of two clients close each other's, they wait until the shutdown timeout.

**Test.** `FenceqClientTest.concurrentCloseInAHandlerOfAnotherClientWaitsForPendingCalls`.
