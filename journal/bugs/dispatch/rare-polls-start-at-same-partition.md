# Polls that were over 5 minutes apart served only one partition

**Found by** the developer of the [turns of rare credits](../../concurrency-limits.md#workers-that-are-rarely-free), and kept as a known issue.

**How it showed.** A worker polled two queues every 320 s, and got tasks only from the first.

**Cause.** The order of turns ends with its pool, which expired 5 minutes after a poll.

**Fix.** A broker remembers the last poll of 10,000 expired pools. If the list returns, its new pool stays for four times that interval, and at most a day.

**Rejected.** A day for every pool would keep the memory for pools full wherever workers poll many different queues once.

**Cost.** The first two such polls at each broker still start at the same partition, as do polls that are over a day apart.

**Test.** `RateLimitStarvationScenarioTest.servesEveryQueueOfRarePolls`.
