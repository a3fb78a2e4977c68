# A refused restore migrated a running database

Found by an independent tester (a model).

**How it showed.** `backup restore` refused a used database of 0.3.0, but had raised its schema version. The running brokers refused it at their next reconnection.

**Cause.** A restore connected as a broker does, and so migrated the schema before it read the leases.

**Fix.** A restore creates a schema only where there is none, and refuses one of an earlier release. The error for an older schema no longer advises an upgrade.

**Cost.** None.

**Test.** `FailedRestoreTest.doesNotMigrateRefusedDatabase`.
