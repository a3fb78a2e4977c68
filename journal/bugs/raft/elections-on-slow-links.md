# A large entry on slow links caused endless elections

**Found by** an independent tester (a model). With 1 MB/s between the replicas, a batch of 4 MB was not confirmed within 60 s, and the leader changed every 1 to 2 s.

**Cause.** Heartbeats share a connection with the entries, so they waited 4 s behind one. The followers counted only complete requests as heartbeats, and campaigned.
The leader counted a follower as alive from the time at which an answered request was sent, and stepped down after 1 s. Each new leader received the batch again.

**Fix.**

- Bytes of the leader's incomplete request restart a follower's election timeout, while the leader also answers that follower's status requests.
  Without that condition, the socket buffers of a paused leader would delay its replacement by seconds.
- The follower answers such bytes with at most one keep-alive per 100 ms. The arrival of a keep-alive or a response postpones the leader's step-down.

A second connection for heartbeats would need a new handshake. Smaller entries would split atomic commits.

**Cost.** Three more private fields of the Raft library are used. Only timers change: no read or vote relies on them for safety.
A leader whose own link is slow no longer loses its group at the first large entry; only the detection of slow machines moves it.
A link that delays even small messages by over 1 s still causes elections.

**Test.** `SlowReplicationTest`. On real processes, the batch is confirmed after 4.5 s, without an election.
