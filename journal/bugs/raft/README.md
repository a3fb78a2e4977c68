# Bug notes: Raft and replica changes

Elections, replication, and adding or removing replicas. The [journal](../../README.md) lists the design decisions and the other subsystems.

- [A group kept no leader while every fsync took over 1 s](elections-on-slow-disks.md)
- [A large entry on slow links caused endless elections](elections-on-slow-links.md)
- [A refused replica change was applied in other groups](partly-applied-replica-change.md)
- [A removed node kept the followers `recovering`](removed-node-with-higher-term.md)
- [A removed replica that restarts keeps the health degraded](removed-replica-degrades-health.md)
- [A removed replica's name at another address](removed-name-at-another-address.md)
- [A replica at a removed replica's address kept losing its connections](replica-at-reused-address.md)
- [A replica change put a majority into one zone](unknown-zone.md)
- [A replica change removed a member of the only majority](replica-change-removes-majority.md)
- [A replica change through the removed node could not be repeated](replica-change-through-removed-node.md)
- [A restarted replica forgot its log hold](forgotten-log-hold.md)
- [Adding and removing one replica removed it](replica-added-and-removed.md)
- [An older status ended a confirmed log hold](older-status-ends-log-hold.md)
- [No leader after a disk was lost while the leader removed itself](lost-disk-during-leader-removal.md)
- [No leader after a replica missed a replica change](missed-replica-change.md)
- [`store init` answered before the other nodes had joined](initialization-answered-early.md)
- [`store init` at a joining node with a removed replica's name](init-at-node-with-removed-name.md)
- [The Raft library's buffer pool exhausted the heap](replication-buffer-pool.md)
