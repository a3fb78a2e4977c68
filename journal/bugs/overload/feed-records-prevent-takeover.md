# The feed records of wide groups prevented a takeover

**Found by** an independent tester (a model). 800 groups of 1,024 partitions had a feed and no task. After two of three brokers of 128 MiB were killed, the survivor stayed in full collections, also after a restart.
Deleting the groups freed nothing.

**Cause.** A takeover loaded every `FeedRecord` of its shard, and kept it for the whole tenure.

**Fix.** `FeedCache` has all records of a shard only while they fit the owner's budget. Beyond it, a takeover skips the rest, unused feeds are evicted, and a group's record is read before a partition of it counts as loaded.
A transition therefore still records its event without a read. An event for a feed that is not in memory stops the owner, and cannot start again at offset 0.

| Option | Why not |
|---|---|
| Delete the record with its group | Live groups stay unbounded. A recovery of the catalog can also bring the group back, whose offsets would then be reused. |
| Refuse further feeds at the catalog | It does not help a store that has them already, and the catalog does not know the survivor's heap. |

**Cost.** None within the budget. Beyond it, loading a partition can take a second read, also for a group without a feed. The records of deleted groups stay in the store.

**Open.** `Splits` has the same form. It cannot use this cache as it is: a takeover resumes the key reservations of every split, and each summary and probe lists all of a shard's splits.

**Test.** `FeedCacheTest`
