# Retries in a group with a feed used up the disk reserve

**Found by** an independent tester (a model).

**How it showed.** 2,000 tasks failed repeatedly on a disk that already refused new tasks. Their events took the remaining 390 MiB in 30 s, and the store node exited.

**Cause.** Only enqueues checked the reserve. Events, results, signals and next steps did not.

**Fix.** Store nodes report a second, critical level. At it, brokers start no attempt that is known to add data, and refuse signals and large next steps. See [bounded takeovers](../../bounded-takeovers.md#the-disk-reserve).

**Cost.** At that level, a group drains only after its feed is turned off. A node's state has one more field. The running attempts can still add their events and up to 4 KiB each.

**Test.** `DiskReserveTest`, and `RaftStoreClientTest.reportsLowSpaceOfTheLeader`.
