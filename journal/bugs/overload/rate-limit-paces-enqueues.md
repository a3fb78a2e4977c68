# A dispatch rate limit slowed enqueues

**Found by** an independent tester (a model), as a regression of [lease pacing](../../lease-pacing.md). No release had it.

**How it showed.** With `maxDispatchPerSecond=5000` and polling workers, a broker confirmed 13,000 enqueues/s instead of 89,000.

**Cause.** Pacing assumes that a lower latency raises the rate of leases, which is false behind a limit. Streams hid that, because their spare credits mark a lease as not late.

**Fix.** The backlog of a limited queue does not count for pacing.

**Cost.** A limited queue whose few slots bind before its limit is not protected either. In the model, 32 slots under a limit of 3,000/s then complete 706 tasks/s of an overload instead of 2,858, as before pacing.

**Test.** `SaturationTest.doesNotPaceEnqueuesByTheLeasesOfARateLimitedQueue`, which accepts 9,225 enqueues/s with the fix and 4,602 without.
