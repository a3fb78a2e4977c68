# Python and Go mishandled requests that wait

Found by an independent tester (a model).

**Symptom.** A feed read with `waitMillis=30000` failed on a healthy cluster. After a lost connection, a wait for a result began again, and ended as `OUTCOME_UNKNOWN`.

**Cause.** Only the SDK's own waits extended its timeouts, and every try sent the original wait.

**Fix.** The retry loop reads `waitMillis` from the query or body of any request, adds it to the timeouts, and sends the rest of it with each try.

**Cost.** None.

**Test.** `test_wait_of_call_api_extends_its_timeouts`, `test_retry_asks_for_the_rest_of_a_wait`, `TestWaitExtendsTimeoutAndRetryAsksForItsRest`.
