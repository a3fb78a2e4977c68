# Python and Go suspended a key in every group

Found by a reviewer of the code (a model).

**Symptom.** After a restore or 10,000 failures in one group, the key's enqueues into other groups failed too, and resuming their queues did not help.

**Cause.** The need for a resume was a set of queues per key, which the check did not compare with the call's group.

**Fix.** It is a flag of the failed task, as in Java, so the same comparison and the same resume apply to it.

**Cost.** None.

**Test.** `test_lost_order_suspends_only_its_group`, `TestLostOrderSuspendsOnlyItsGroup`.
