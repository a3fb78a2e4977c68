# An old copy of the database under another URL was refused only by some brokers (partly open)

Found by an independent tester (a model), as the remainder of [backup-time-after-refusal.md](backup-time-after-refusal.md).

**How it showed.** A broker restarted after a base backup and confirmed 20 tasks. The copy then replaced the server, at another address. That broker refused it, but another served,
and the advised backup had a time after the lost tasks.

**Cause.** A missing commit under another URL, of a process that the database did not list, always counted as that of a trial run on a copy. So no verdict was stored.

**Fix.** The two cases differ in time. The database keeps its *outages*: the periods from the last commit before a server start to the verification of that start. A state file has the verification time of
the server that confirmed its commit. That time is the end of an outage if the database descends from that server's run, and within one if the original restarted after the copy. Both are now recorded as a loss.
The backup's time is the start of the next outage to end, so it is also right if the server has restarted again before a late witness arrives.

Recording every missing commit was rejected: one broker that had been tried on a copy would stop the original cluster permanently.

**Cost.** One table, with a row per server start, and 8 more bytes in a state file. If a trial began during an outage of the original, and its state directory is then used there,
the original is refused until a backup and restore.

**What remains, and why.** A copy starts beside the original, brokers confirm tasks on it, and then return to the original, which has been running throughout. Every file and row is the same
as after a trial run; only the operator's intent differs. The brokers with those state directories refuse the original, and the others serve.

**Tests.** In `WitnessTest`: `recordsLossOfUnlistedWitnessUnderAnotherUrl`, `recordsLossOfCopyFromBeforeUpgrade`, and against false alarms `recordsNoLossAfterTrialRunThatPrecedesRestartOrUpgrade`.
`knownIssueRecordsLossAfterReturnFromConcurrentCopy` is the expected failure for what remains.

**Open around an upgrade.** An independent tester (a model) found two cases, now expected failures in `WitnessTest`; no fix was tried. The first outage of a 0.4.0 database ends at its server's start instead of its first use, so an idle running copy passes for a trial. And later outages ignore the commits of 0.4.0, so a trial can pass for a loss.
