# The expiry sweep deleted a new task

Found by an independent tester (a model).

**How it showed.** On PostgreSQL 15.13, a confirmed task that reused an expired task key vanished after the sweep had stalled within its statement.

**Cause.** The sweep deleted by `ctid` alone. If a checkpoint replaced the row after the snapshot, the DELETE followed the update chain, and PostgreSQL before 15.15
does not recheck a `ctid` condition there.

**Fix.** The DELETE repeats the expiry condition, which every version rechecks. No other statement uses `ctid`.

**Cost.** One index look-up per deleted row.

**Test.** `PostgresStoreTest.keepsRowThatReplacesExpiredRowDuringSweep`. Without the fix, it fails on 15.13; on 15.15 and later the server hides the bug.
So `.ci/run` also runs it on 15.13 from conda-forge.
