# A revoked token acted through a slow upload

**Found by** an independent tester (a model). A request whose body ended 10 s after the revocation read and cancelled a task that was enqueued in
between.

**Cause.** The token was checked only with the headers.

**Fix.** Each request is checked again when it enters the gateway. That covers every step of an SQS action, such as the pages of a purge.

**Cost.** One map lookup per unary call. An SQS action whose token is revoked stops between two steps, as it would if the broker crashed.

**Tests.** `AuthenticationTest.refusesRequestWhoseTokenWasRevokedBeforeItsBodyEnded`.
