# A poll without a wait waits for a slow store group

**Found by** an independent tester (a model).

**How it showed.** The poll returned only after the slow group had committed its lease.

**Cause.** A slow group keeps a share of the slots, so that its tasks do not starve.

**Fix.** Open. An attempt deferred slow groups for every poll. The wait disappeared, but the slow group got 2 of 40 leases.

**Test.** An expected failure in `SlowStoreGroupScenarioTest`.
