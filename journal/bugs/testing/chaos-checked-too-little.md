# The `chaos` of CI checked too little

**Found by** a review of the tests (by a model).

**How it showed.** No run failed. CI's run had 33 s of load for a wait limit of 32 s, counted a split when it was requested, and required no move or feed event. Replica set 1 never failed alone.

**Cause.** Moves, splits and feeds were added to the load, but not to the test's assertions. An earlier fix had sent every store fault to set 0.

**Fix.** The report counts finished splits and moved shards, and `--second-set-only` spares set 0. A second run in CI uses both, and requires over 32 s of load without a fault. The default schedule is unchanged.

**Runs.** The second run passed on 6 CPUs, with a longest wait of 13 s. On 3 CPUs that it shared with builds, it failed with a wait of 40 s and one enqueue that timed out, whose cause was not traced.

**Left.** The main load's limits, priorities and fairness keys are still checked only by the simulation and by the operator's scenarios.

**Test.** `ChaosAndDemoTest.chaosMovesShardsAndSplitsGroupsWhileOnlyTheSecondSetFails`.
