# One task of a batch was reported as not applied while its first try was on its way

**Found by** an independent tester (a model). The tester found this by reading, and the test below reproduces it.

**Cause.** A gateway turns a retryable error into `OUTCOME_UNKNOWN` if an earlier try is in doubt, but only the error of a whole request. Keys that share a deduplication ID travel in one request, and can have results of their own.

**Fix.** The owner, which knows that the request is in doubt, applies the same rule to each result.

**Test.** `DeduplicationWindowTest.refusesOneTaskOfABatchAsNotAppliedOnlyIfNoEarlierTryIsInDoubt`.
