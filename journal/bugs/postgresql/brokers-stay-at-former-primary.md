# Brokers never left a former primary that kept running

**Found by** an independent tester (a model). 77 s after the promotion of the synchronous standby, all sessions were still at the former primary, where every commit timed out.

**Cause.** A new connection began at the last accepted host, and only a refusal advanced that. A former primary has every commit, so it is not refused.

**Fix.** After a connection to a primary whose commits wait for a missing standby, the next one begins at the following host. The checks for lost commits apply there as before.
The query at first ran before the session's settings, and a second tester showed that it then fails with `standard_conforming_strings = off`.
That tester also showed that a silent standby stays listed for `wal_sender_timeout`, so a timeout of any statement now advances the host too.

**Cost.** One more query per new connection, if the URL has several hosts.

**Test.** `DataLossDetectorTest.leavesRunningFormerPrimaryWhoseCommitsLackAStandby`, `leavesServerAfterTimeoutOfAStatement` and `choosesAmongHostsDespiteNonstandardStrings`
