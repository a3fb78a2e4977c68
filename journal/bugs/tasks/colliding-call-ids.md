# Two calls could both be told that they had created a task

**Found by** a review of the promises (by a model).

**How it showed.** Only by reading, and in a test that chooses the IDs: it takes two calls for one task with equal 32-bit IDs, the second retried by its gateway.

**Cause.** A retry recognizes its own effect by its call ID, and each gateway counts from a random start.

**Fix.** An enqueue also stores 32 bits of its gateway's random identity. Completions keep the short ID: both calls would have to hold the same receipt, and either answer is a success.

**Cost.** 6 bytes per retained task, which is 4 to 8% of its disk space by calculation.

**Test.** `SharedGroupTest.reportsATaskAsNewOnlyToTheGatewayThatCreatedIt`.
