# Waiting polls could get completions refused

Found by a reviewer of the manual (a model): completions are "never delayed or dropped", but they had a limit.

**Cause.** All requests other than enqueues shared one count, which waiting polls or queries could fill. With a large heap, and for one shard, it was also below the number of leases.

**Fix.** Requests with a receipt have their own count, which is at least the limit on leases. A gateway's thread has its share of it. Some limit must remain, because every buffer is bounded.

**Cost.** A broker can hold both kinds of request up to their limits at once.

**Test.** `OverloadTest.completesATaskWhilePollsFillTheLimitOnPendingRequests`.
