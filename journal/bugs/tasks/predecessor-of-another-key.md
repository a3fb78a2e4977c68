# `after` accepted a finished task of another ordering key

**Found by** an independent tester (a model).

**How it showed.** An enqueue named a completed task of another ordering key with its `callId` or `contentDigest`, and succeeded.

**Cause.** Either field spared the search of the key's history. But a call ID says nothing about the key, and the caller can compute any task's digest.

**Fix.** The owner always searches the history of the successor's key for a finished predecessor whose other fields match.

**Cost.** One scan for a pipelined task whose predecessor has finished before it arrives. Its frequency was not measured.

**Test.** `PredecessorTest.callIdOrDigestOfAFinishedTaskOfAnotherOrderingKeyIsNoPredecessor`.
