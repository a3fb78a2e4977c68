# A broker wrote to the new primary and read from the former one

Found by an independent tester (a model). After a synchronous failover, the former primary refused new connections and kept its sessions, as after SIGTERM. It had an enqueue that was never replicated or confirmed.
Only the writer timed out and moved. The broker acquired the shard on the new primary, loaded it from the former one, and confirmed the repeated enqueue as a duplicate of a task that no primary had.

**Cause.** Each session chose its server alone, and was checked only when it opened.

**Fix.** A commit records the server run of the session that made it. Before each statement, a session checks that it has found the last confirmed commit, or is in that commit's run; otherwise it reconnects.
Closing the other sessions when one finds a new server was rejected, because a commit could be confirmed between a session's check and that close.

**Test.** `DataLossDetectorTest.readsNothingFromFormerPrimaryAfterCommitOnPromotedStandby`.
