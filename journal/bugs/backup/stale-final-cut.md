# A standby at an outdated final cut was promoted as lossless

Found by an independent tester (a model).

**How it showed.** After a switchover, the primary returned to a disk snapshot and confirmed 20 tasks, which its follower recorded after a gap. `backup promote` printed that nothing was lost, and the standby had none of them. 0.5.0 refused this promotion.

**Cause.** The fix for [interrupted transfers](promotion-after-interrupted-transfer.md) accepted any sealed cut, whatever files followed it.

**Fix.** A cut is not final if any backup in the directory has begun a base after it that lacks its seal. A lost seal always causes a new base, so this also holds before that base has a cut, and with `--until`.
Refusing every later file was rejected, because a new follower of the sealed store is harmless.

**Cost.** A promotion reads the last file of each backup. It refuses while a new base of a sealed store has no page yet.

**Test.** `StandbyTest.refusesAFinalCutAfterTheSourceHasServedAgain`, and `promotesAFinalCutBesideANewBackupOfTheSealedSource` for the harmless case.
