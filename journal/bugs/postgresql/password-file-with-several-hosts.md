# The password file was ignored with several hosts

Found by an independent tester (a model).

**How it showed.** With the manual's URL for failover, a broker exited with "no password was provided".

**Cause.** The driver searched the file for the host `db1,db2`.

**Fix.** fenceq gives the driver one host at a time, starting with the last primary.

**Cost.** None.

**Test.** `PostgresStoreTest.readsPasswordFileForEachHost`. The tester's script was rerun with its standby made synchronous, which a broker now requires.
