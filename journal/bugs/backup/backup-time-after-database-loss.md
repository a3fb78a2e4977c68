# A backup of a database that had lost writes claimed to be current

Found by an independent tester (a model).

**How it showed.** After a refused recovery, `backup create` printed the present as its time. The replay since that time omitted a lost charge, and its refund ran.

**Cause.** The time was always that of the command's clock.

**Fix.** A backup of PostgreSQL has the time of the last stored commit, or of the last one before the server's start if a late witness has found a loss. The command warns
if brokers have refused the database or not yet checked it. A database that only 0.4.0 has used has no such record, and keeps the command's time.

**Cost.** The printed time depends on the server's clock, and for a stopped cluster is when it stopped.

**Test.** `WitnessTest.exportsTimeOfLastCommitBeforeLoss`.
