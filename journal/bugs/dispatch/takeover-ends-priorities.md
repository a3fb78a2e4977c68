# After a takeover of a backlog, priorities no longer applied

**Found by** an independent tester (a model).

**How it showed.** A poller got 44 of 80 leases from the higher priority instead of 70, once the owner of the other queue had restarted.

**Cause.** A new owner has no prepaid hand-outs, so each lease of the backlog asked for admission, and missed its turn even on an idle owner. The lease then came from a missed turn, which the share did not count, so it stayed the lower priorities' turn.

**Fix.** A turn counts as soon as it is owed a credit. A hand-out is also admitted at once if the window has capacity and no work waits.

**Wrong guess.** That counting was enough. The reference model then showed a queue with 6 of the 420 leases of its priority: all partitions missed their turns in the same order, and the first admission took all credits of each poll.

**Test.** `PriorityModelTest`, in the seeds with a takeover.
