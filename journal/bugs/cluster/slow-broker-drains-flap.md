# A slow broker was drained every 5 s, and the waiting one never

Found by an independent tester (a model). Two of five brokers were slow while they owned shards. In 90 s, one was drained 18 times and the other never.

**Cause.** Without work the drained broker seemed recovered, and returned after 2 s for its waiting peer. That peer measures itself again for 2 s after a
return, and the returned broker did not, so it drained first. The early return also bypassed the doubling.

**Fix.** In `DrainPolicy`, a node that returns while a peer waits stays for 6 s, and it returns early only from a first drain. Each broker is now drained
twice in 90 s.

**Cost.** A slow node can wait up to 8 minutes for a peer that has repeatedly become slow again.

**Test.** `SlownessDetectorTest.alternatesWithBackoffIfTwoMachinesAreSlowOnlyWhileTheyHaveWork` counted 89 and 7 drains in 400 s before the fix.
