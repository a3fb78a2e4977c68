# A replica discarded committed entries for an incomplete leader

Found by an independent tester (a model), as the last step of two other losses. The only complete log was overwritten without a message. A block-level rollback had the same effect once its witnesses had restarted.

**Cause.** A replica forgot at each restart what was committed, and trusted every leader.

**Fix.** The [progress marker](lost-log-end.md) includes the last committed entry, at most one tick late. A replica stops if a current leader's request conflicts with it. It also reports that entry, and its peers
vote for no log that ends before it.

**What remains.** A [block-level rollback](block-level-rollback.md) that no answering peer can expose. The third replica stops when it returns, unless the leader's log
has been truncated beyond its entries by then.

**Cost.** One comparison per entry, and one status field.

**Tests.** In `ReplicaIntegrityTest`: `stopsAndKeepsCommittedEntriesThatALeaderLacks`, `electsNoLogThatLacksAnEntryThatARestartedPeerKnowsToBeCommitted` and, for what remains, the known issue.
