# No progress while the store's leader is cut off from the brokers

**Found by** an independent tester (a model). With the links between all brokers and the leader cut, 0 of 24 tasks were delivered in 30 s,
although every broker reached a majority of the replicas.

**Cause.** Brokers sent requests only to the leader. It still reached its followers, so it stayed the leader.

**Fix.** A client that knows no leader of a group for 1 s connects to each unreachable replica through a reachable one (`RelayedConnections`,
`ClientRelay`). The relay forwards frames unchanged, only to replicas of its own set, and never administrative requests. The client returns to the direct
connection when that works.

The first version read the list of replicas only from direct connections, and so forgot the followers while only a relayed one was open. The test's change of relay showed that.

A transfer of the leadership was considered and not built. It would compete with the preferred leaders, and no leader suits brokers that reach different majorities.

**Cost.** One new message type, which a 0.4.0 replica refuses. A silent cut still stalls for about 5 s. During an outage of over 1 s,
each client tries up to five further connections a second per unreachable replica.

**Test.** `UnreachableLeaderTest`.
