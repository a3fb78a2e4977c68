# A lease expired before its hand-out was committed

**Found by** an independent tester (a model).

**How it showed.** During a store outage of 8 s, a charge with a lease of 2 s was leased and expired three times in its owner's memory, and was dead-lettered. Only its refund ran.

**Cause.** A lease ran from its decision, although its hand-out leaves only after the commit.

**Fix.** A lease does not expire while its hand-out is pending. If the commit took over a quarter of it, the lease starts again, and the hand-out awaits that commit too.
It waits only once, or a slow store would never deliver a short lease.
The first version let a lease notice overtake the waiting hand-out, so a gateway released a task that it then delivered. The simulation found that in 1 of 3,000 seeds; notices now wait too.

**Cost.** One more commit for a hand-out whose first was that slow.

**Test.** `StoreOutageTest.startsALeaseWhenItsHandOutIsCommitted` and `sendsNoLeaseNoticeAheadOfItsDelayedHandOut`.
