# Reading the payloads of leased tasks exhausted the heap

**Found by** an independent tester (a model), without a fault. A broker with 512 MiB exited after 452 calls of `GetTaskPayload` for leased tasks of 1 MiB.

**Cause.** The read stored the body in the task's row, which the lease pins and no budget counts. Only a hand-out and an extension released it.

**Fix.** Whoever reads a large body of a leased task, the next commit releases it.

**Test.** `BacklogTest.keepsNoLargePayloadThatWasReadDuringItsLease`
