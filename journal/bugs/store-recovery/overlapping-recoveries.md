# Overlapping recoveries left slots that replaced live shards

Found by an independent tester (a model). Two commands both succeeded. The next recovery, from current copies, kept 3,383 of 5,000 tasks.

**Cause.** Each run created its own empty slot for a shard. The second layout had the version of the first, so its write was skipped without an error, and the next repair preferred the higher slot.

**Fix.** One recovery holds the layout, and publishes by compare-and-set. A slot wins only by its history ([design](../../recovery-of-moved-shards.md)). That also covers the slots that 0.5.0 has already left.

**Cost.** `store replica-sets` is refused during a recovery.

**Tests.** `LayoutRepairTest.prefersNoEmptySlotThatAnOverlappingRecoveryHasLeft`, `refusesAChangeOfTheSetsUntilARecoveryHasFinished` and `LayoutRepairSimulationTest`.
