# A machine's return delayed tasks for longer than its failure

Found by an independent tester (a model).

**Symptom.** At about the load that two of three machines carry, the third one's return made tasks wait for 40 s, against 18 s after its failure.

**Cause.** The broker's join, the replica's catch-up and the transfer of leadership ran on timers, whether or not their receiver kept up. A saturated broker looked lightly loaded, because
throttled clients send less. The enqueues that a takeover had held all started at once.

**Fix and cost.** See [A machine's return](../../gentle-return.md).

**Tests.** `SaturatedBrokerTest`, `HeldEnqueueTest`, `CatchUpPacerTest` and `RecentProgressTest`.
