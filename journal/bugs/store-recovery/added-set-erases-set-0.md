# Recovering an added set erased set 0

Found by an independent tester (a model). A set returned to the time before its addition, and was first recovered alone. Repeats with `--other-sets` then emptied all shards of set 0, and listed none.

**Cause.** The first recovery marked the set's own initial slots. They have the numbers of set 0's slots, and the repair preferred their higher epochs.

**Fix.** An initial slot outside its shard's initial set is never a state of that shard. It is dropped if it is empty, and otherwise kept and listed ([design](../../recovery-of-moved-shards.md)).

**Test.** `LayoutRepairTest.takesNoInitialSlotOfAnotherSetForAStateOfItsShard`.
