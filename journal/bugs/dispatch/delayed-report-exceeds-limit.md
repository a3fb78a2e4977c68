# A delayed report let a queue exceed `maxLeased`

**Found by** a developer (a model), by reading.

**How it showed.** In a test of the ledger, a limit of 5 was removed and set again while a shard leased 4 tasks. A report of that shard from before the removal arrived, and the ledger granted 5 more.

**Cause.** After a change, the ledger waits for one report of each shard, and accepted any.

**Fix.** Only a report that names the ledger's version counts. The ledger's notices carry that version, also for a shared limit.

**Cost.** After a change of a shared limit, the first shard that asks needs one more exchange.

**Test.** `LeaseLedgerTest`. It has not been shown on real processes.
