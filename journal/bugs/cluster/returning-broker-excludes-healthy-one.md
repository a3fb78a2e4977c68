# A broker that had been cut off took all shards from a healthy one

Found by the first cut of a machine under the full `peak`.

**Symptom.** Half a second after the cut ended, a healthy broker lost all its shards, and got them back 0.4 s later. Tasks waited for 6.5 s.

**Cause.** While it was cut off, the broker listed both peers as unreachable, and it published that list at its return. Its connections returned one by one, so for a moment the list had a single peer.
Placement breaks such a tie against the peer that is reported.

**Fix.** A gateway begins no report while its broker's view is stale. Earlier reports remain, so an outage of the store moves no shard to a broker with a broken link.

**Cost.** A link that breaks during an outage of the store is reported 3 s after that outage.

**Test.** `PeerPartitionScenarioTest.brokerThatWasCutOffExcludesNoOtherAtItsReturn`.
