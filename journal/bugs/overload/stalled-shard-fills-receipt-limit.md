# One stalled shard got other shards' completions refused

**Found by** an independent tester (a model).

**How it showed.** 36,000 extensions for a stalled shard made its owner answer `OVERLOADED` to a completion for another. The separate limit for requests with a receipt caused it.

**Cause.** A shard's limit equalled its owner's.

**Fix.** The owner's limit exceeds the shard's.

**Cost.** None.

**Test.** `OverloadTest.admitsACompletionWhileAnotherShardFillsItsLimitOnReceipts`.
