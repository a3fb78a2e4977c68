# Callers without a token exhausted a broker's heap

**Found by** an independent tester (a model). 32 connections with 1,000 incomplete health calls each, or 8 that requested `/openapi.json` 1,000 times
without reading, stopped a broker with `OutOfMemoryError`.

**Cause.** The budgets counted only bodies and API responses, and never refused one of up to 16 KiB. Nothing limited calls across connections.
Reading the code showed more of the kind: headers, pipelined requests, answered calls whose request never ends, the output of cancelled calls,
`/metrics`, and SQS uploads before their signature is checked.

**Fix.** Each connection charges all that it holds to a `ConnectionBudget`, of which there is one per class of caller. Beyond it, the largest
connection loses its oldest call. Static pages share one array, and concurrent `/metrics` requests one page.

**Rejected.** Refusing new calls at the limit lets a flood of stalled calls fail every health probe and every new connection. Closing the largest
connection at once would end the authenticated calls that a proxy sends on it. Comparing exact sizes lets a flood of empty connections evict each real
one, so sizes are compared in units of 128 KiB.
The first version still ran out of memory under a flood of reflection calls, whose responses waited uncounted in the event loop's queue. 200,000
health calls at once also kept the threads from valid requests for over 10 s, so `ReadThrottle` limits the time that such connections get.
150,000 unread streams with a valid token also exhausted the heap, so streams have a limit, and each unsent message counts its objects.
That was not enough; see [unread-stream-flood.md](unread-stream-flood.md).

**Cost.** A few atomic updates per unary call (not measured). An HTTP/1 request may have 128 header fields. Object sizes are estimates, and an
authenticated connection's decoder can keep the rest of one read uncounted.

**Tests.** `UnauthenticatedFloodTest`, and `Http2HandlerTest.evictsOldestUnauthenticatedCallsAndKeepsAuthenticatedOnes`.
