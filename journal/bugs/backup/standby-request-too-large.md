# A standby could build a request above the store's limit

Found by an independent tester (a model).

**How it showed.** By reading: up to 4 MiB of pending rows and one commit of 31 MiB shared a request, which would have stopped the standby for good. No request is known that makes such a commit.

**Fix.** The pending rows are written before a commit that would take them above 4 MiB.

**Test.** `StandbyTest.sendsALargeCommitWithoutTheRowsBeforeIt`.
