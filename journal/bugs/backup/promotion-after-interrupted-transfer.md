# A standby could not be promoted after an interrupted transfer

Found by an independent tester (a model).

**How it showed.** The newest shipped file was truncated, or one was missing before newer ones. `backup promote` refused every `--until` but one millisecond, which no command printed.
It also needed the file of the standby's own cut, which the retention may have deleted. With another follower's directory, it took the time and leases from a file that merely had the same number.

**Cause.** A promotion selected its cut as a restore does, from the directory's end, and not from the standby's position.

**Fix.** It reads forward from the standby's checksum, and takes the last cut before the first file that it cannot apply. The standby stores the times and epochs of its own cut.
If a restore could reach a later cut, or the directory lacks the standby's position, it refuses and prints the `--until` that overrides that.
A restore had the same problem with the last cut before a damaged file, so its error now names the `--until` too.

**Cost.** The format row of a standby's shard 0 has two more numbers per shard.

**Test.** `StandbyTest.promotesTheLastIntactCutAfterAnInterruptedTransfer`, `promotesItsOwnCutAfterTheRetentionHasDeletedThatFile` and `reportsTheFilesOfAFollowerWithANewDiskAndKeepsItsOwnCut`.
