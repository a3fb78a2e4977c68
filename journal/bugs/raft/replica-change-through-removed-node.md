# A replica change through the removed node could not be repeated

Found by an independent tester (a model). The repeat waited 600 s and failed.

**Cause.** A removed replica knows no leader.

**Fix.** `store replicas` refuses, before any change, an `--address` that is in `--remove`. Its help already asked for a replica that stays.

**Test.** `ClusterCommandTest.keepsDataAcrossDownAndUpAndNeverInitializesAgain`.
