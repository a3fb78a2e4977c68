# Runs passed with a stall of some shards

**Found by** an independent tester (a model).

**How it showed.** `bench` passed although one of two replica sets was paused for 48 s.

**Cause.** The verdict used only the totals of each second. `chaos` also counted the recovery of a restarted node, up to 90 s, as part of the fault.

**Fix.** Each runnable task's wait has the same limit, and a recovery is no fault.

**Cost.** A run above the capacity fails sooner.

**Test.** `RunResultTest.failsIfHalfOfTheShardsStall`.
