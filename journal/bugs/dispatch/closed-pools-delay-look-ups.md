# Closed pools delayed other pools' catalog look-ups

**Found by** an independent tester (a model), by reading the code. In a unit test, 200 short polls with distinct lists of queues postponed a later pool's look-up, which finds a queue that was created again. It was not shown on real processes.

**Cause.** A pool reserved a time for its look-up under the gateway's rate limit, and the reservation outlived the pool.

**Fix.** Pools wait in a queue, and leave it when they close or look up anyway. It costs nothing.

**Test.** `PoolLookUpTest`.
