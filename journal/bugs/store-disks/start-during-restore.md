# A start during a restore erased the sign of a copy

Found by an independent tester (a model). A replica that started once before `state/` was restored counted as intact afterwards, and 100 of 100 confirmed tasks were lost.

**Cause.** A copy was recorded only if its group opened, but the node's marker was renewed in any case.

**Fix.** `GroupStorage` records the copy in the vote file before it reads the log. It has no cost.

**Test.** `ReplicaIntegrityTest.remainsACopyAfterAStartDuringItsRestore`.
