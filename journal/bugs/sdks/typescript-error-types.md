# TypeScript calls rejected with other errors than `FenceqError`

Found by an independent tester (a model).

**Symptom.** A fractional `leaseMillis`, an invalid date, a null task and a call after `close()` gave errors without a `code`.

**Cause.** Exceptions from reading or encoding the arguments were passed on.

**Fix.** `convertArguments` turns them into `INVALID_ARGUMENT`. A closed client answers `UNAVAILABLE`, not retryable.

**Cost.** None.

**Test.** `producer.test.js`: "a call with an invalid or unknown field rejects with INVALID_ARGUMENT".
