# The first use of 1,000 shared limits stopped the cluster

**Found by** an independent tester (a model).

**How it showed.** With one task under each limit and 1,024 shards, none was handed out in 60 s, and enqueues of other queues failed.

**Cause.** Each new ledger needed a committed report from every shard. It repeated its notices each second, and each notice created two pools.

**Fix.** One request per shard lists the shared limits that it uses, for all new ledgers together. Only listed shards report. Unanswered notices are limited, and pools that only served a notice are removed at once. See [bounded takeovers](../../bounded-takeovers.md#shared-limits).

**Cost.** A round is one empty commit per shard. A listed shard reports one round trip later than before. The ledger of a queue's own limit still asks each of its partitions.

**Test.** `LeaseLimitCostTest.firstUseOfSharedLimitsNeedsNoReportFromUnusedShards`.
