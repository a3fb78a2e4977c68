# A pause of the process removed brokers from the in-memory store's membership

**Found by** a developer (a model), who paused the test JVMs at random for up to 2.5 s.

**How it showed.** `ApiCommandTest` got `STALE_EPOCH` for a new receipt, although both of its brokers were running.

**Cause.** After a pause of more than 1.5 s, the first broker to send a heartbeat removed the other, and took over its shards.

**Fix.** `InMemoryCluster` counts at most 400 ms of any interval without a heartbeat.

**Cost.** None: a silent member is still removed after 1.5 s of the others' heartbeats.

**Test.** `InMemoryClusterTest.keepsMembersThroughPauseOfWholeProcess`.
