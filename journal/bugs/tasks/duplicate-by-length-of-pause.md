# A new task was confirmed as a duplicate after a broker's pause

**Found by** an independent tester (a model), in the [request ages](../../request-age.md) of this release.

**How it showed.** A gateway was paused for 12 s. Just after it had resumed, a producer reused a task key whose retention had ended 10 s before. The enqueue was confirmed, and never ran. With another payload it got `TASK_KEY_CONFLICT`.

**Cause.** The delay that brokers add to an age is an upper bound: a pause, a stream whose clock has stood still, or an outdated offset of the owner's clock. The owner took it for exact.

**Fix.** The first try lies between the age with that delay and the age without it. If the two ends give different answers, the owner refuses the try. A retry that states its age and is not delayed then gets the exact answer.

**Cost.** A real repeat whose try is delayed across the retention's end now needs that retry. A delay of up to 250 ms still counts as exact, because every retry of a call from the retention's last milliseconds would otherwise be refused. `RequestAgeTest.knownIssueCallJustAfterTheRetentionIsNoDuplicateByAShortDelay` expects that failure.

**Tests.** `RequestAgeTest`: `callAfterAPauseIsNoDuplicateByTheLengthOfThatPause` and `callOfAStreamWhoseClockHasStoodStillIsNoDuplicateByThatTime`.
