# A large commit on slow links was resent without end

**Found by** an independent tester (a model). With 1 MB/s between the replicas, one batch of 4 MB stopped its store group: the links carried ten copies in 40 s, and every later enqueue was refused.

**Cause.** The store's client drops a request after 3 s and ignores its result. The owner resent the whole commit, each copy became a log entry, and every later request timed out behind them.

**Fix.** Before a large resend, a tenure sends a commit with the sequence 0, which returns the stored sequence. It repeats only that until it is answered, and then resends what is missing.
That applies to 1 MiB in one shard, and to all shards once 256 KiB of requests have timed out, because many small commits can form one large request.

**Cost.** Such a resend takes one more round trip. No format or protocol change: every store treats a lower sequence as an idempotent success.

With this fix alone, the case on real processes passed only 1 of 4 runs, because [the entry also caused elections](../raft/elections-on-slow-links.md).

**Test.** `UncertainWriteScenarioTest.resumesAfterCommitsThatOutlastTheStoreTimeout`.
