# A repeated enqueue returned another task ID after a redrive

**Found by** an independent tester (a model).

**How it showed.** The first answer had the ID 1048576, and the repeat 1048577.

**Cause.** A redrive replaced the only ID in the task's record.

**Fix.** The first redrive keeps the old ID in `first_task_id`.

**Cost.** One additive field in the records of redriven tasks. A task that 0.4.0 has redriven lacks it.

**Test.** `LateCopyTest.repeatedEnqueueReturnsTheFirstTaskIdAfterRedrives`, and `DurableEnqueue` in the simulation.
