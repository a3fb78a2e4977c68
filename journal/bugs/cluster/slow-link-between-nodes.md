# A large frame between nodes counted as silence

**Found by** a developer (a model), who looked for the cause of [worker-on-slow-link.md](../sdks/worker-on-slow-link.md) elsewhere. In unit tests, a gateway
closed its link to an owner after 2 s, a replica its link to a peer after 3 s, and a broker its link to a store node after 4 s, while bytes arrived.

**Cause.** Only a complete frame reset the three silence timers.

**Fix.** `Connection` reports each read that completes no frame, and that resets them too.
A sender's ping waits behind its own large frame, so the receiver also sends a sign of life once a second while such a frame arrives.
The socket's progress cannot replace that, because its buffer hides megabytes.

**Cost.** A peer that keeps sending slowly keeps its link. Replicas need [more frequent signs of life](../raft/elections-on-slow-links.md).
A request still ends after 5 s, so a task that needs longer from its gateway to its owner gets `OUTCOME_UNKNOWN` (an expected failure in `OwnerLinkTest`).
An attempt postponed the gateway's timeout while bytes arrive, and gave the owner 60 s more. It passed that test, and was discarded by argument, not because a test failed:
an owner cannot tell a slow copy from a late one, the shortest retention of 10 s leaves no more than 5 s for this link, and the manual promises that a request is decided within 5 s or never.
A fix within that promise needs a new protocol, in which an owner keeps a late payload and a retry refers to it by digest. It has not been tried.

**Tests.** `OwnerLinkTest`, `PeerTest` and `NodeConnectionTest`. On real processes, a task that took 6 s to cross a link closed each of the three kinds before, and none afterwards.
