# Brokers accepted a promoted asynchronous standby

Found by an independent tester (a model). A standby at a second site stopped replicating. A broker that started later, or had been paused for 7 s, confirmed 50 tasks and was lost with the primary. The other broker served on the promoted standby, with 10 of 60 tasks. Release 0.4.1 had refused it.

**Cause.** A server was accepted if every witness that it listed had found its last commit. The list is part of the server's history, so it lacks exactly the brokers whose commits are lost. Four tests that asserted the refusal had been changed to assert the acceptance.

**Fix.** A witness can only object. A promoted or upgraded server needs the record that every standby was synchronous. That made the exactness of state files dead, and with it the boot ID; the file keeps its format, and the column `is_verified_exactly` is no longer used.
A starting broker that cannot prove a synchronous promotion waits 5 s, because a running one may.

**A gap in that fix,** found by another tester: while an asynchronous standby was disconnected, the record listed only the synchronous one. The returning standby replayed that record, and was accepted during its catch-up with 70 of 120 tasks.
The number of standbys now only rises, until an operator resets it. A connection that has been silent since another with its name began is not counted, or every reconnection could raise the number.

That tester also ended a refusal with `pg_upgrade`, which resets the timeline. A refusal that no broker can end is now stored. Without one, the upgraded files equal those of an upgraded primary.

**Cost.** A standby that was removed counts until that reset. These lose nothing and now need `store recover`: the promotion of a current asynchronous standby, of a quorum's member, or of a synchronous standby beside an asynchronous one; a synchronous failover after which the standby and all brokers have restarted; a primary
without a synchronous standby that restarted in standby mode; and `pg_upgrade` while an asynchronous standby was recorded. Each has the same files as a case with a loss. Their tests asserted acceptance, and now assert the refusal.
Identifying the synchronous standby by its name was rejected, because 0.4.1 had been wrong about names in both directions.

**Tests.** `DataLossDetectorTest`: both `refuses…ThatAllListedWitnessesAccept` and `refusesArchiveRecoveryDespiteRestoredStateFile`. `WitnessTest.refusesEarlierCopyOfPrimaryThatStartedInStandbyMode`. They have the steps of a7faaf5 again, with today's message.
`refusesStandbyWithRecordFromOutageOfAsynchronousStandby` covers the gap.
