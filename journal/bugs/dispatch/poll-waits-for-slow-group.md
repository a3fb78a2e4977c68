# A poll without a wait waits for a slow store group

**Found by** an independent tester (a model).

**How it showed.** The poll returned only after the slow group had committed its lease.

**Cause.** A slow group keeps a share of the slots, so that its tasks do not starve.

**Fix.** Open. An attempt deferred slow groups for every poll. The wait disappeared, but the slow group got 2 of 40 leases.

The wait cannot disappear while three promises hold: a hand-out follows its lease's commit, a poll is not empty while a task is ready, and [no queue starves](../../missed-turns.md). A lone poller must therefore await a slow commit
at some time. A turn every few seconds would make that rare, but `pollsWithoutAWaitServeTheSlowGroupBesideABacklogOfTheOther` requires 5 of 40 consecutive leases from the slow group, so it was not built.

Leasing the slow task in the background, for a later poll, fails that test too: with no poll blocked, 40 leases take about 0.5 s, and the first slow commit takes 0.9 s. The two tests can pass together only if the
slow group's turns come in bursts, which removes no wait.

**Test.** An expected failure in `SlowStoreGroupScenarioTest`.
