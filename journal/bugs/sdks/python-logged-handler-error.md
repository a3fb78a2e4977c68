# Python logged a handler's exception after the shutdown timeout

Found by an independent tester (a model).

**Symptom.** The logger `asyncio` printed the exception's text, with a card number.

**Cause.** After the timeout nothing awaited the handler's asyncio task, so asyncio reported its exception.

**Fix.** That task catches the exception itself. A callback that retrieves it would not suffice, because `asyncio.run` logs the exceptions of the tasks that it cancels at its end.

**Cost.** None.

**Test.** `test_error_after_the_shutdown_timeout_is_not_logged`.
