# Concurrent queries hung a broker in full collections

**Found by** an independent tester (a model), without a fault. Three idle brokers of 256 MiB got 3,500 `GetCluster` requests with `historySeconds=600`, and answered none. Floods of `GetQueue` for a queue with
128 labels, and of `ListEvents` with large pages, delayed other enqueues by up to 8 s.

**Cause.** `PendingRequestLimit` charges a request's own size. These requests are small, but each holds every broker's report, a descriptor with labels, or a page of events until its last subrequest is answered.

**Fix.** `CallLimiter`, taken from `FanOutLimiter`, charges a query for what it will hold. Further ones wait, and get `OVERLOADED` after 4 s. Each kind has its own limit, so that a flood of one delays no other.
`ListQueues` and `ListBacklogs` had the same mistake.

The size of labels is known only from the catalog's answer. Charging the largest size in advance would have limited all `GetQueue` requests, which SQS calls make. So a descriptor that does not fit is dropped and read again.

A read of one event also scans a row of up to 32 KiB, but counted as 128 bytes toward the size of a store request. So one request could have thousands of them. It now counts the row, unless the reader has caught up.

**Cost.** A query that waits for a stalled shard keeps its reservation for up to 5 s, so many of them can delay others of their kind.

**Test.** `QueryLimitTest`
