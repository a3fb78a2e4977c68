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

**What remains, and why.** A copy starts beside the original, brokers confirm tasks on it, and then return to the original, which another broker was using when they moved. Every file and row is the same
as after a trial run; only the operator's intent differs. The brokers with those state directories refuse the original, and the others serve.

**Tests.** In `WitnessTest`: `recordsLossOfUnlistedWitnessUnderAnotherUrl`, `recordsLossOfCopyFromBeforeUpgrade`, and against false alarms `recordsNoLossAfterTrialRunThatPrecedesRestartOrUpgrade`.
`knownIssueRecordsLossAfterReturnFromConcurrentCopy` is the expected failure for what remains.

## Outages without a server start

An independent tester (a model) found the first two cases, and a developer (a model) the third.

| How it showed | Cause | Fix |
|---|---|---|
| An idle, running copy of a 0.4.0 database passed for the original of a trial run. | Its first outage ended at the server's start. | It ends at the upgrade. |
| A trial run, while only brokers of 0.4.0 served the original, got that refused permanently. | They store no commit times, so an outage covered all their service. | An outage begins at the last commit or sweep of the members, which every release does. A trigger records the gap before their first sweep on an unverified server. |
| All brokers moved to a copy and returned to the running original, and only some refused it. | This was thought to equal a trial run, but the original has a gap in its commits. | A starting broker records an outage if the database was unused for over 1 s. |

Rejected:

- Beginning an outage at the last heartbeat, without the trigger. A broker of 0.4.0 that uses an old copy first would hide its loss.
- Ending the first outage at the current time, which follows the verification. The backup after a later loss would have the time of the upgrade.

**Cost.** A trial that begins while all of the original's brokers are stopped now gets the original refused permanently, if its state directory is then used there. It equals a move and a return.
The trigger's function runs only after a gap of 1 s between sweeps.

**What remains.** If brokers of 0.4.0 are the first to return to an outdated database, no gap is recorded where it has no trigger yet or its server's start is verified. Only brokers with the state files then refuse it.

**Tests.** In `WitnessTest`, in the table's order: `recordsLossOfCopyThatStartedBeforeUpgrade`, `recordsNoLossAfterTrialRunWhileOnlyEarlierReleaseServes` and `recordsLossAfterReturnToIdleOriginal`.
`recordsLossOfCopyThatEarlierReleaseUsedFirst` and `exportsNoTimeOfIdlePeriodThatPrecedesLoss` limit the rules. The earlier tests of trial runs left the original unused, as no running broker does, and now commit or sweep there.
