# Runs passed with failed enqueues and stalls

Found in a review (by a model) of the soak of 0.4.0, which passed with 3.5 million failed enqueues.

**Cause.** `RunResult` counted a failed enqueue as answered, and judged progress only at the end of the drain.

**Fix.** `bench`, `demo`, `chaos` and `bin/soak` fail on one failed enqueue, because its timeout of 60 s exceeds every injected fault. They also fail on a stall of
more than 30 s plus a lease, without the seconds of a fault. Judging only long intervals without faults was rejected: `chaos` has none.

**Cost.** `bench` above the capacity now exits with 1 once enqueues fail. A rate search still continues with a lower rate.

**Test.** `RunResultTest` plants each defect in a run that otherwise passes.

An independent tester (a model) of this fix paused one of two replica sets for 48 s, and `bench` passed, because the verdict reads the cluster's totals. That is [fixed too](stall-of-some-shards-passed.md).
