# The simulation excused every cancelled lease in a purged queue

**Found by** an independent tester (a model), in a review of changed tests.

**Cause.** `FencedAttempts` remembered only the names of purged queues.

**Fix.** `PurgeSelections` records the steps that are in the queue when a shard commits a snapshot ID, between a purge's first request and its first successful response. Only their leases may end early.

**Test.** `PurgeCheckerScenarioTest` plants a broker that cancels a later task's lease unasked, during and after a purge. The old checker accepted both.
