# Splits beside a backlog exhausted the heap

**Found by** an independent tester (a model).

**How it showed.** 600 empty groups were split in shards that each had 100,000 tasks of another queue. A broker with 512 MiB exited after 5 s, and the store grew by 1.3 GiB.

**Cause.** Each split group stored its own copy of the whole shard's filter, and each owner kept a decoded copy per group outside `FilterBudget`.

**Fix.** A shard writes one summary, which lists the groups that it covers. An owner keeps one copy per ancestor shard, charges it to the budget, and writes and reads at most 4 MiB/s of summaries.

**Cost.** The rows of 0.5.0 are ignored, so enqueues visit their ancestors until the first new summary. One group whose keys still move keeps the retired keys of the shard in the filters of the others.

**Test.** `SplitTest.splitGroupsOfAShardShareOneSummary`.
