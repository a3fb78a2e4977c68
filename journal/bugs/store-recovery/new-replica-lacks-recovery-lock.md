# A new replica served during an unfinished recovery

Found by an independent tester (a model). A replica restarted on an empty disk after the command had been killed, and became a leader. A broker then reused the ID of a lost task.

**Cause.** The recovery lock is a local file, and only the leader's was checked.

**Fix.** Replicas report their locks in their statuses, and a node also refuses brokers while another member reports one. A leader has seen the status of each voter before its vote.
Copying the lock to the new replica's disk was rejected: a replica that is still catching up could copy it after the command had removed its own, and keep it.

**Cost.** One lock that an interrupted command has left stops the whole set, instead of the groups that its node leads.

**Test.** `StoreNodeTest.recoveryLockOfAnyReplicaStopsTheLeader`.
