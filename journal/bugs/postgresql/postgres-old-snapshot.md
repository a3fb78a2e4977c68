# Another session's open transaction slowed every commit

Found by an independent tester (a model).

**How it showed.** While a read-only transaction was open, as during `pg_dump`, the median dispatch latency at 3,000 tasks/s rose from 9 to 314 ms within two minutes.

**Cause.** The snapshot retains every version of a lease's row, and each write and read visited them all.

**Fix.** Leases, witnesses and a read's checkpoint are found by a backward index scan that stops at the first visible version, and updated by `ctid`. The same script then had 42 ms after five minutes.

**Cost.** One more page access per updated row. The tables still grow until the transaction ends, and the primary key's uniqueness check still visits all versions whenever a row moves to a new page.

**Test.** `StatementCostTest.skipsRowVersionsThatAnOldSnapshotRetains`.
