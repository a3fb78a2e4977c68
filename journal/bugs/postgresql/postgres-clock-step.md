# A step of the database's clock disabled failover

Found by an independent tester (a model).

**How it showed.** After the clock stepped back by an hour, killed brokers stayed members, and 5 to 8 of 12 queues failed.

**Cause.** The grace period and the age of a heartbeat were measured in the server's wall time.

**Fix.** Each broker measures both with its monotonic clock, and removes a member whose stored heartbeat it has seen unchanged for 1.5 s.

**Cost.** Each poll reads all members. A silent broker is removed up to one poll, 0.1 s, later.

**Test.** `PostgresStoreTest.removesClosedAndSilentMembersAfterBackwardClockStep`.
