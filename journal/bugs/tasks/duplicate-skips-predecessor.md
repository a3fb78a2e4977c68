# A duplicate with its own call ID skipped the check of `after`

**Found by** an independent tester (a model).

**How it showed.** A producer gave a predecessor up, and repeated the successor without `after` but with the same `callId`. The delayed first try then succeeded, although its predecessor never existed.

**Cause.** The owner assumed that the request which had created the task had the same `after`.

**Fix.** The call ID now excuses only a predecessor that has expired, and whose row is still stored for its [grace period](../../request-age.md). Storing the `after` that a task passed was rejected, because each pipelined task would keep those bytes.

**Cost.** A retry that comes over 5 minutes after its predecessor has expired gets `PREDECESSOR_MISSING`, like any other request.

**Test.** `PredecessorTest.duplicateWithItsOwnCallIdStillNeedsItsPredecessor`.
