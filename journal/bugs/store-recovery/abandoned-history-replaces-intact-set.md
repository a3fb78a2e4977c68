# A copy of an abandoned history replaced shards of an intact set

Found by an independent tester (a model). All sets were recovered from copies before a move. Later one set returned to a copy from after that move, and the intact set lost its shards.

**Cause.** The abandoned history had the higher slots and the higher version of the layout.

**Fix.** Slots are compared by their histories, and a repair raises the version to the clock ([design](../../recovery-of-moved-shards.md)).

**Cost.** The abandoned slots take disk space until the operator discards them.

**Tests.** `LayoutRepairTest.keepsTheRowsOfAnAbandonedHistoryWithoutServingThem` and `letsTheOperatorChooseBetweenDivergedSlotsOfIntactSets`.
