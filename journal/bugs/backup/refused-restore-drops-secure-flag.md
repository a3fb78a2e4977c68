# A refused restore let a secure local cluster start without tokens

**Found by** an independent tester (a model).

**How it showed.** `cluster up --secure --restore` was refused because the store had data. The next `cluster up` without `--secure` then served that data over plain HTTP.

**Cause.** The brokers' commands in `cluster.json` show that a cluster is secure. A restore rewrote that file before it started any broker.

**Fix.** The file keeps the previous brokers until new ones have started.

**Cost.** None.

**Test.** `FailedRestoreTest.requiresSecureStartAfterRefusedRestore`.
