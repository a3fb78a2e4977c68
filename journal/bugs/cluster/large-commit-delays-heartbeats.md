# A large commit on a slow link removed its broker

**Found by** a developer (a model), who looked for the cause of [elections-on-slow-links.md](../raft/elections-on-slow-links.md) elsewhere. With 1 MB/s from two brokers to the store,
a batch of 4 MB was not confirmed within 60 s, and the store removed a broker 30 times.

**Cause.** A broker's heartbeats wait behind its commit. The store removed it as silent, the next owner fenced the commit, and the client's retry did the same to that owner.

**Fix.** The bytes of a request that has been arriving for 100 ms count as a heartbeat of the connection's member.
Faster requests must not count, because a broker with a stalled owner thread withholds its heartbeats while its other threads still write.

**Cost.** On a slow link, a paused broker counts as silent only once its socket buffer is empty, and one with a stalled thread once its slow requests end. A relayed connection keeps the fault.

**Test.** `MembershipServiceTest.keepsAMemberWithoutHeartbeatsOnlyWhileASlowRequestArrives`. On real processes, the batch is confirmed within 5 s, and no broker is removed.
