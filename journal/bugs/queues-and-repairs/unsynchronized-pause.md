# A queue that was reported as paused handed out tasks

**Found by** an independent tester (a model).

**How it showed.** The broker of a pause was killed between the catalog's commit and the partitions'. `GetQueue` with `omitPartitions` then said `paused`, and tasks were still handed out.

**Cause.** That read answered from the catalog alone, while every other read first finishes an interrupted change.

**Fix.** The read copies a changed queue to its partitions, and records that version in the catalog, so later reads again need only the catalog.
Synchronizing on every read would have brought back the SDKs' fan-out during a failover.

**Cost.** Two additive fields. The first such read after a change needs all of the queue's partitions.

**Test.** `InterruptedWorkScenarioTest.queueThatIsReportedAsPausedHandsOutNothing`.
