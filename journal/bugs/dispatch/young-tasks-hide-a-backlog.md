# Old tasks of a limited queue of low priority waited for minutes

**Found by** `chaos`, on most seeds.

**How it showed.** Runnable tasks waited for 46 to 61 s without a fault, while the median wait was under a second. After a split, each of the busiest queue's four old partitions kept about 170 ready tasks for a minute, and its new partitions kept up.

**Cause.** Three rules kept [turns by age](../../turns-by-age.md) from reaching those partitions.

1. A partition's age was that of the task that it had leased last. Most leases go to young tasks: those of idle fairness keys, those that inherit a priority, and successors with low IDs.
2. Ages ended at 20 s, so the longest waits lost their extra turns.
3. The permits of `maxLeased` were divided by the number of ready tasks. That equalizes waits only if each partition leases in the order of arrival.

**Fix.** The age is that of the oldest tasks in recent leases. It counts beyond 20 s if the selector's whole backlog is short. Permits are divided by the backlog times its age. [The runs of chaos](../../chaos-waits.md) has the options.

**Open.** `chaos` still fails on some seeds that restart all nodes, and the gain has been shown only in the simulation.

**Cost.** A batch also takes up to half of the turns for its last 20 s of work. A young partition gets fewer permits beside an old backlog of its queue, but still one.

**Test.** `TaskAgeTest.givesTurnsByAgeToABacklogThatYoungTasksPass` and `givesTurnsByAgeAfter20SecondsOnlyToAShortBacklog`, `LeaseLimitScenarioTest.givesMorePermitsToThePartitionWithTheOlderBacklog`.
