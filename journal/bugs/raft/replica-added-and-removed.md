# Adding and removing one replica removed it

Found by an independent tester (a model). `store replicas --add s2 --remove s2` exited with status 0 and left two replicas.

**Cause.** The removal was applied after the addition, and nothing compared the two lists.

**Fix.** The command refuses a name that is in both, before any change. This has no cost.

**Test.** `ClusterCommandTest.keepsDataAcrossDownAndUpAndNeverInitializesAgain`.
