# gRPC ignored an unknown field of `after`

**Found by** an independent tester (a model).

**How it showed.** With a `content_digest` of the wrong wire type, the task was created without that condition.

**Cause.** To spare enqueues the reflection, `UnknownFields` descended only into a task with `deduplication`.

**Fix.** It checks both nested messages of a task directly, which also removes the reflection from enqueues with `deduplication`.

**Test.** `GrpcApiTest.refusesUnknownFieldOfPredecessor`.
