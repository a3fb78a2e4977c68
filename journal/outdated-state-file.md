# An outdated state file made brokers accept an archive recovery

Found by an independent tester (a model).

**How it showed.** The database was recovered from its archive, and the broker's machine from an earlier backup. The broker served without 20 confirmed tasks.
The same happened if only brokers of 0.4.0 had run since the file's last commit.

**Cause.** The fix for [a detached standby](detached-standby-refused.md) withdrew the verdict once every witness had a file, however old.

**Fix.** A file that is over 2 commits behind the database is no witness.
[No verdict is withdrawn](detached-standby-refused.md).

**Cost.** A file that lags, as after a power loss, counts as a missing witness: the server's start takes 5 s longer, and a detached standby stays refused.
A file that was rolled back exactly as far as a recovery that ends within a segment remains [undetectable](undetected-database-loss.md).

**Test.** In `DataLossDetectorTest`: `refusesArchiveRecoveryDespiteRestoredStateFile` and `keepsVerdictIfMemberHasNoWitness`.
