# A repair command changed a later step than the one it named

**Found by** an independent tester (a model). `task retry payouts payout-81 --payload ...` replaced the payload of that task's settlement step in another queue, and `task cancel` cancelled such a step.

**Cause.** The command reads the task first, and sent the queue and task key of that status. A read returns the current step, so the owner's check of the step always passed.

**Fix.** The command exits with 4, before any question or dry run, unless the status has the queue and task key of its arguments. The owner refuses a step that continues after that read.

**Test.** `ApiCommandTest.repairsOnlyTheNamedStep`.
