# Partitions stayed paused if a waiting set got its disks back

A regression of [the replay after a recovery](recovery-starts-no-replay.md), found by a model before the release. The other set's tasks ran before the replay, and those of the recovered set never ran, although their queue showed `paused: false`.

**Cause.** While another initial set waited, the command paused only its own shards, and left the rest to that set's recovery, which never came.

**Fix.** The command fails while another set waits, and keeps its lock, as it already did after a change of the sets. Letting `backup resume` synchronize the partitions was rejected, because the replay would still be missing in the other set.

**Cost.** If all initial sets are affected, the command runs twice for each but the last.

**Test.** `ReplicaSetsCommandTest.recoveryOfAnInitialSetEndsOnlyOnceItCanPauseTheOthers`.
