# A primary that restarted in standby mode was refused

Found by an independent tester (a model).

**How it showed.** A primary crashed, restarted on its own files in standby mode, and was promoted. Its running broker refused it permanently.

**Cause.** It has a new timeline and was no synchronous standby, like a promoted asynchronous one.

**Not fixed.** The attempt withdrew the verdict if a broker had run throughout and all witnesses found their last commits. The tester then showed a loss, so it was undone:
a broker is paused and the asynchronous standby stops, while another broker starts, confirms tasks and fails with the primary. The promoted standby has the last commit
of every witness that it lists, and was served with 20 tasks missing. Comparing the server's address was rejected, because a standby can take over its primary's.
Backup and restore continues.

**Why accepting it would miss a loss.** Copy the primary's files at an instant T. In one history the primary crashes at T. In the other, a new broker confirms tasks on it, and then both fail.
In both, the files of T start in standby mode at the same address and are promoted. The WAL, settings, replication slots and remaining state files are equal, so any rule gives both one verdict.
`WitnessTest.refusesEarlierCopyOfPrimaryThatStartedInStandbyMode` is the second history.

**Test.** In `DataLossDetectorTest`, `acceptsPrimaryThatRestartedInStandbyMode` is the expected failure. `refusesAsynchronousPromotionThatAllListedWitnessesAccept` fails with the attempt.
