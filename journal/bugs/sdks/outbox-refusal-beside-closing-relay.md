# The outbox enqueued a deleted row after a relay was closed

**Found by** an independent tester (a model).

**How it showed.** A closing relay recorded a row as refused. The operator deleted or corrected it as the manual says, and its old content was enqueued all the same.

**Cause.** A closing relay hands over before its calls have ended. Its successor read the row before it had failed, and so tried it for a whole call timeout without its lock. The two can also swap roles.

**Fix.** While any relay is closing, no relay records the first refusal of a row. Confirmations, unknown outcomes and the results of locked tries are recorded as before.

**Cost.** For up to a call timeout, such rows are retried without backoff. One query of `pg_locks` for each round with a first refusal.

**Test.** `OutboxTest.recordsNoFirstRefusalWhileRelayIsClosing`.
