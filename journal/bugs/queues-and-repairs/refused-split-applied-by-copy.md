# The copy of a refused split was applied

**Found by** an independent tester (a model).

**How it showed.** A split into 16 partitions was refused for lack of `narrowDeduplication`. The operator split into 2 instead, and a delayed copy of the first request then made it 16.

**Cause.** Each operation recorded its own refusals, and that of groups did not.

**Fix.** `RequestOperation.failAfterCommit` records every final refusal of a change, and never a retryable one.

**Cost.** A request that a token's scope denied stays denied under its request ID, even after the scope is widened.

**Test.** `RecordedOutcomeTest.refusedSplitStaysRefused` and `deniedUpdateOfAGroupStaysDenied`.
