# A shard whose leases were all omitted saved its time only every 10 s

**Found by** an independent tester (a model), by reading. In the simulation, such a shard had no commit for seconds. A takeover lengthens leases by the unsaved shard time, so by up to 10 s instead of 1 s.

**Cause.** The renewal interval depended only on the leases in memory.

**Fix.** It also considers those that `LeaseScanner` has left in the store.

**Cost.** One empty commit per second in such a shard, as in any other with a lease.

**Test.** `OwnerMemoryScenarioTest.savesTheTimeOfAShardWhoseLeasesAreAllOmitted`.
