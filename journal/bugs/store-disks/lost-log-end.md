# A replica that lost the end of its log counted as intact

Found by an independent tester (a model). With its newest segment deleted, truncated or zeroed, a replica helped a lagging peer win, and up to 200 of 200 confirmed tasks vanished.

**Cause.** Only the newest segment itself showed how far the log had reached.

**Fix.** After each fsync, and before the acknowledgment, `ProgressRecord` (then called the progress marker) renames a directory to the last entry and vote. Files that are behind it make the replica suspect.
The marker is lowered, with an fsync, before a truncation. The [segment list](lost-middle-segment.md) shows a missing or shortened file.

| Rejected option | Why |
|---|---|
| An fsync of the marker for each append | A second fsync in every commit |
| A file that is overwritten | A [restore in place](restore-in-place.md) rolls it back together with the log |

**Cost.** One rename per fsync, 14 µs on ext4. Recursive tools on a running node can see the marker vanish. A power loss can undo the last seconds of renames. That raises no alarm, but
zeros in exactly those entries then look like a torn write, as with a disk that ignores fsync. The name of the node's marker file tells whether the last start kept these records, so data of 0.4.0 raises no alarm.

**Tests.** `ReplicaIntegrityTest.waitsForTheCompleteLogAfterLosingTheEndOfItsOwn`. `GroupStorageTest` crashes at every fsync, and `RecoverySimulationTest` shortens logs among its other faults.

The first version let a store whose logs were all deleted start as a new group, because an empty suspect replica is what initialization sees too. A replica that finds a loss now also saves that
entries have existed; `doesNotTakeTheLossOfEveryLogForANewGroup` shows it.

## On overlayfs

An independent tester (a model) found that data in a lower layer stopped every start, because overlayfs refuses to rename such a directory. A remount also made a replica a copy, because
the identity was that of an inner directory, and overlayfs keeps only the inode numbers of files when its layers are on two file systems.

The identity is now that of an inner file. Each start creates a new one, which changes the directory's name, and so tries a rename before anything depends on it. A refusal makes the
replica a copy. That is the right answer and no mere fallback: every container that starts from the image returns to the same old state. Creating a new directory at each start was
rejected, because two directories after a crash look like a restore in place.

**Tests.** In `GroupStorageTest`: `opensALowerLayerOfOverlayfsAsACopy` and `staysIntactWhenEveryDirectoryGetsAnotherInode`.
