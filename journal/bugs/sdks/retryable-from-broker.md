# Python and Go reported a missing predecessor as final

Found by an independent tester (a model).

**Symptom.** An enqueue with `after` failed at once, and was marked as not retryable, although the broker had sent `retryable: true`.

**Cause.** Both SDKs had a list of three retryable codes, from before `PREDECESSOR_MISSING`.

**Fix.** An error keeps the broker's `retryable`. The list applies only to errors that the SDK creates.

**Cost.** Such a call now lasts up to the call timeout.

**Test.** `test_broker_decides_whether_an_error_is_retryable`, `TestBrokerDecidesWhetherErrorIsRetryable`.
