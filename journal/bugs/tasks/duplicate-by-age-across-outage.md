# An outage made a new task a duplicate

Found by an independent tester (a model), in the [request ages](../../request-age.md) of this release. A task key was reused after its retention, during an outage of 8 s. The call was confirmed as a duplicate, and never ran.

**Cause.** The owner subtracts an age in real time from shard time, which stands still during an outage. The first try then seemed to precede the end of the retention.

**Fix.** If the retention ended before the current tenure, the owner also compares the first try with it by the wall clock, and refuses the call where the two disagree.

**Rejected.** Creating the task would let a wrong wall clock repeat a payout. Refusing every age that reaches into an earlier tenure would fail real repeats at each change of owner.

**Cost.** Such a call fails instead of creating its task, so the tester's script, which expects the task, still reports a fault. The record of a discarded task key now has its wall deadline; older records are judged as before.

**Test.** `RequestAgeTest.callFromAnOutageAfterTheRetentionIsNoDuplicate`.
