# Replicas that lose acknowledged data

## Problem

Raft assumes that a replica keeps its votes and entries. In a trial with the unmodified library, a replica that was emptied and returned
under its old ID helped a stale follower win, and 1,000 of 2,001 confirmed writes were lost. Yet an operator should only have to run
the same command again, and after an ordinary crash any majority must make progress.

## Options

| Option | Why not |
|---|---|
| Rejoin under a new ID, through a configuration change | Needs a leader, so it cannot recover when every directory was copied |
| Abstain until a leader has sent everything | The same; and a deposed leader could collect the forgetful replica's acknowledgments |
| Treat every restart as suspect | After a power failure all replicas would be needed, not a majority |
| Format directories offline, as the sign of a new cluster | Formatting one again gives an intact replica with an empty log |

## Choice: a survey and a vote floor

A suspect replica stays silent until it has answers from enough intact replicas to intersect every majority, or from all replicas. From
them it takes the highest term, in which it will not vote, and the highest last entry, its **floor**. It then accepts entries, but
does not campaign and votes only for logs that reach the floor. When its own log reaches the floor it is intact.

That one rule covers three cases. An emptied replica catches up from the leader. If all are suspect, the one with the longest log is at its floor
already and wins. A new cluster is three empty replicas with a floor of zero, so initialization only has to create a cluster ID. Only the
first node by name does so, and only while every peer answers that it has none.

Details that came from reasoning, not from a failed test:

- A follower can acknowledge an entry before the leader has stored it, so a leader reports the last entry it has sent.
- The answers are not simultaneous, so the survey runs twice.
- A replica with a corrupt log does not count as present. Its log is deleted only after enough intact replicas have answered.

## A lost majority

"Answers from all replicas" at first also covered two emptied replicas beside a stale one, which silently lost confirmed writes. A survey now
counts the replicas that are not intact. If they are a majority and any log has an entry, the suspect replicas wait for `store recover`.

Release 0.1.0 counted a copied directory as holding its data unless a running peer had seen it further ahead. Two old copies beside a stale
replica therefore resumed and lost confirmed writes. Saving what the witnesses saw would not help, because the stale replica saw nothing. Now a copy
counts as lost.

The lost writes may have used higher epochs, attempts and queue IDs. `store recover` raises them in place with the code of a restore
([backup.md](backup.md)). A broker that connected between the election and the end of that work would reuse them, so the command first leaves a
lock file on every node. A marker row, as in a restore, would come too late: it needs a leader.

## When every replica is a copy

That is what a move to new volumes looks like, and no file can tell it from a restore of all replicas. A record of a clean shutdown cannot either, since a copy of a
stopped node can be old too. Such a group waits for `store recover`, like any other without an intact majority.

| Option | Result |
|---|---|
| Resume with a warning, as 0.3.0 did | A restore of all three reused task IDs and fencing tokens |
| Resume, and let the leader raise the epochs to the highest clock value that the copies had saved, as 0.4.0 and 0.4.1 did | It needed three flags and two epochs in the vote record and four status fields, because replicas survey at different times and restart in between. Two further exceptions, for [small stores](bugs/store-disks/early-copy-of-first-replica.md) and [silent peers](bugs/store-disks/copies-from-before-growth.md), still left a loss: copies from before a growth resumed without the added replicas |
| Begin every tenure at the clock's value | It would also cover block-level rollbacks, but makes every task ID 9 bytes long in rows and messages |
| **Wait for an operator** | Chosen. It was first rejected because a `chown -R` also looked like a copy, which [no longer holds](bugs/store-disks/chmod-makes-replicas-suspect.md). A move of all volumes at once costs one command |

Three things remain of the old path:

- `--single-replica` accepts a copy in advance, because `fenceq dev` and `EmbeddedServer` have no address at which to run the command. `SingleReplicaRecovery` takes the command's steps, under the same lock.
  It is the only reader of the one remaining flag, which tells a copy from a damaged log.
- The earlier releases made a copy intact first, and raised the epochs at the first write. Ignoring their saved epoch would let a store that was upgraded in between reuse task IDs, so `RecoveryLock` counts it as an unfinished recovery until the shards have that epoch.
  A first attempt compared the epochs when the state was opened, and raised a false alarm in its test: a stop does not flush the state, so only the replay of the log tells.
- The command used to check its addresses against the members that running replicas report. With only copies none runs, so a waiting replica now reports the members of its survey.

`Recovery` had branched on ten booleans. It is now a state machine, with a [diagram](../docs/store-internals.md#recovery), and each transition is asserted.
The reproduction scripts that start from copies of all replicas were run as copies with the command added, and with unchanged checks.

## Detecting an old disk

- **Marker file.** Each start creates one and records its inode and change time. A copy has other values.
- **Witnesses.** Every message carries the sender's durable progress, and each replica remembers the highest per peer process. The obvious
  value, the last acknowledged index, gives false alarms, because a new leader legitimately truncates a log. The value used is the current term,
  with the last index only if that entry is of the current term; Raft never lowers it. What a leader has sent is no witness either: it can
  exceed the leader's own log after an ordinary crash. A starting replica waits up to 2 s for peers that neither answer nor refuse. A witness
  that answers later stops it, and it recovers at its next start.

## Torn tail or flipped bit

A last record that fails its checksum is harmless if its fsync never finished, and a lost acknowledgment otherwise. Calling every such tail suspect
would block a majority after a power failure. So each record names the offset that was synced when it was written, and a small marker record
is written, unsynced, after each fsync. An invalid record is corruption if a later record proves its fsync. What remains undetected
locally is a bit flip in the very last batch together with a power failure that loses the marker.

Each start and each suffix truncation begins a new segment with a new random salt, so old records in a torn batch or a recycled file can never
reappear.

## Do the tests notice?

Each defect was planted alone:

| Defect | Caught by |
|---|---|
| No marker check | `waitsForTheOnlyOtherReplicaThatHasTheConfirmedWrites`, `waitsForAnOperatorAndLosesNothingWhenEveryDiskIsMoved` |
| No witness check | `detectsARollbackInPlaceThroughAPeerThatSawItsAcknowledgments` |
| Votes ignore the floor | `electsNoIncompleteLogWhileStillCatchingUp` |
| One intact answer is enough | `waitsForTheOnlyOtherReplicaThatHasTheConfirmedWrites` |
| No fsync of log entries | `confirmsNothingThatAMajorityFailedToSyncAndStopsWithTheCause` |
| A suspect replica campaigns | Nothing at first: the emptied replica's log was too short to win. The test now also restores a copy that is ahead of the stale replica |
| The survey's term is not saved | Nothing at first. The same test now checks the vote file |

`RandomFaultsTest` with seeds 2 to 7 and `-DfaultCount=100` (crashes of one and all, pauses, emptied and restored directories, under load) lost nothing.

One bug was found by reading the code: a leader that could not take a checkpoint answered with an error for ever, so the follower never caught
up. It now stops, and another replica sends its copy.

## Seeded simulation

`RecoverySimulationTest` runs `Recovery`, the witnesses and `MemberChanges` around a small model of Raft, with crashes, cut links, lost disks and replica changes.
The tests on real threads had missed five faults that it found within 400 seeds:

| Fault | Fix |
|---|---|
| After a, b and c had been replaced and emptied, their three empty logs looked like a new cluster, and one led a second, empty group | An empty replica saves, and passes on, that the group has had entries |
| A survey without the leader missed entries that only the lost disk had acknowledged, and that the leader still counted | Unless all members answer, the latest leader must. For the same reason the replica then skips a term, in which a silent candidate may hold its vote |
| A delayed message of an ended process made a witness take the running process for an earlier one, and stop it as rolled back | Progress is kept per process |
| Half of the members were removed in one step. One had the final configuration, so it would not campaign, and its longer log let nobody else win | A step keeps a majority of the members |
| A change left one intact member of three, so a crash looked like a lost majority | Replicas join first, and a step waits for them to catch up |

1,500 seeds of each of its four scenarios then passed. It also shows a harmless stop: a witness remembers entries that a lost disk had acknowledged but that were never
committed, and the recovered replica exits once more if it restarts within that term.

Of five planted defects, 50 seeds caught two: votes that ignore the floor, and the first fault above. They missed a single survey round, an unsaved term and unreported sent entries,
so `RecoveryRaceTest` scripts those.

With seed 1006, `losesNothingWhileReplicasChangeAndDisksAreLost` fails in 0.4.1 and 0.5.0 alike, without a loss: the group waits for `store recover`. The members change from b, d and e to b, c and d, and both b and c
end up suspect under the joint configuration. They are a majority of the new members, and the survivors cannot tell that those two never committed the final configuration and later writes. Waiting is therefore
right in that state, and `store recover` then loses nothing. A first guess, that the test's rule for tolerable losses is too generous, was wrong. A trace shows that only b lost a member's disk, after the leader had planned the step
and before the joint configuration existed. The leader then appended it when c was close to the end of the log, but not yet intact, and c restarted. Avoiding the state needs a joining replica to be a learner until it is intact,
which is not built. The seed is an expected failure.

A copy that restarted after an accepted survey, before it had an entry of the new term, discarded its log and state as predating the recovery. That cost a full copy and lost nothing. The replica now saves the term of that survey.
