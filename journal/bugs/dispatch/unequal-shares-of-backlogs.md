# Backlogs got unequal shares of busy workers

**Found by** a stricter check of starvation in the simulation.

**How it showed.** A queue with fewer permits than partitions got 13% of the leases instead of half. The partitions of an owner with many backlogs, or with a slow worker of its own, also fell behind. Two seeds of the simulation that were traced during the fix showed the same: seven pulls in eight went to the worker's own broker.

**Cause.** Gateways gave each owner the same turns, and a partition without a permit returned to the end of the rotation. A partition that a shared rate had skipped also got its next turn only from its late lease on.

**Fix.** Owners announce how long their turns wait, and a partition keeps its position until it leases. A skipped one counts its next turn from the skip. See [turns by age](../../turns-by-age.md).

**Cost.** While owners differ in their waits, up to half of the pulls go to another broker.

**Test.** `LaggingPartitionScenarioTest`, `RateLimitStarvationScenarioTest`. The simulation now also drains limited backlogs with several workers, and with fewer permits than partitions.
