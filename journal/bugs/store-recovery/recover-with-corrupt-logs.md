# `store recover` refused a majority with corrupt logs

Found by an independent tester (a model). With one disk empty and one vote file corrupt, the store waited without reporting the loss.

**Cause.** A damaged replica did not count as having answered.

**Fix.** It counts as present and lost. A survey still fails if no readable log has an entry, so that no recovery replaces the only data with none. It has no cost.

**Test.** `ReplicaIntegrityTest.reportsAndRecoversFromAMajorityOfCorruptLogs`.
