# Rare polls got no task under a new shared limit

**Found by** an independent tester (a model), in the [fix for many shared limits](shared-limits-count-every-shard.md), before its release.

**How it showed.** With a round trip of 120 ms to the store, polls without a wait that were 7 s apart were all empty.

**Cause.** Only a permit request applied the result of a survey to the ledger. The poll had stopped its requests before the round ended, and the result expired after 5 s, so each poll started another round.

**Fix.** A second after a round, one holder of each limit that has not used the result is asked for a report, which applies it. A longer retention would only have moved the interval at which polls fail.

**Cost.** At most one more report per limit and round. Not measured.

**Test.** `LeaseLimitScenarioTest.servesRarePollsWithoutAWaitUnderNewSharedLimitWhileCommitsAreSlow`.
