# A large frame between nodes counted as silence

**Found by** a developer (a model), who looked for the cause of [worker-on-slow-link.md](worker-on-slow-link.md) elsewhere. In unit tests, a gateway
closed its link to an owner after 2 s, a replica its link to a peer after 3 s, and a broker its link to a store node after 4 s, while bytes arrived.

**Cause.** Only a complete frame reset the three silence timers.

**Fix.** `Connection` reports each read that completes no frame, and that resets them too.

**Cost.** No protocol change. A peer that keeps sending slowly keeps its link. A sender still gets no sign of life while its own large frame is in
transit, because its ping waits behind that frame.

**Tests.** `OwnerLinkTest`, `PeerTest` and `NodeConnectionTest`, whose `staysOpenWhileServerReadsLargeFrame` is an expected failure.
