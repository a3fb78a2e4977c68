# Python stayed at a broker with an invalid certificate

Found by an independent tester (a model).

**Symptom.** With aiohttp 3.12, every enqueue failed and the worker ended with `AttributeError`, although another broker was healthy.

**Cause.** The SDK read `os_error`, which the certificate error of that version lacks.

**Fix.** It reads no attribute of the error.

**Cost.** None.

**Test.** `test_failure_before_the_connection_moves_to_the_next_broker`.
