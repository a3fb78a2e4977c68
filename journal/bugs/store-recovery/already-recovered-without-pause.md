# `store recover` reported a recovery that had paused no queue

Found by an independent tester (a model). On a `--single-replica` copy, the command said that the store had already recovered, and 40 of 40 refunds ran before the replay of their charges.

**Cause.** Such a node marks its shards by itself, and the command checked only the markers.

**Fix.** The command also checks that the queues of those shards are paused. Otherwise it fails, and names `--outdated-copies`.

**Cost.** A repeated command reads the descriptors of the queues.

**Test.** `DataLossWriterTest.reportsNoRecoveryIfAMarkedShardHasARunningQueue`.
