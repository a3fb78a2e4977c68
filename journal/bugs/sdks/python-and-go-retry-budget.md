# The Python and Go SDKs had no retry budget

Found by an independent tester (a model), by reading.

**Symptom.** Each refused enqueue began its own backoff at 80 to 160 ms, however many were refused. The manual promised 1 to 2 s once a budget is spent.

**Cause.** Only the Java and TypeScript SDKs had that budget.

**Fix.** Each client's enqueues share one, with the same constants: 1,000 tokens, a fifth of one per success, and 10 per second. Extensions and outcomes stay outside it, so that refused enqueues cannot cost a lease.

**Cost.** After 1,000 retries, an enqueue can be confirmed up to 2 s later than the end of an outage.

**Tests.** `sdk-python/tests/test_retry.py` and `sdk-go/retry_test.go`.
