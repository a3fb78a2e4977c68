# An evicted partition overwrote the live one

**Found by** an independent tester (a model).

**How it showed.** A queue's shared delay changed twice during a store pause, and its last delayed task was cancelled in between. A task that was enqueued afterwards stayed undelivered after a restart.

**Cause.** The pass that reschedules delayed tasks did not pin its partition. The idle partition was evicted and loaded again, and the pass then changed the old object,
which deleted the shared row of the resident index. In the simulation it also overwrote the counts.

**Fix.** The pass pins its partition. No other operation changes one without requiring it, and changing an evicted partition now stops the broker before the commit.

**Cost.** None.

**Test.** `InterruptedWorkScenarioTest.reschedulingDoesNotOverwriteThePartitionThatWasLoadedMeanwhile`.
