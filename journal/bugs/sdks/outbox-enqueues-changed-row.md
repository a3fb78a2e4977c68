# The outbox enqueued a row that an operator had deleted or corrected

Found by an independent tester (a model). A refund had failed with `PREDECESSOR_MISSING`. The operator deleted it, or corrected its amount, and the predecessor arrived 5 s later. The old request was enqueued, and the relayed table recorded the new amount.

**Cause.** The client retried the request for 30 s, against a backoff of 6.4 s, and nothing marked the row meanwhile. The confirmation matched any version of the row.

**Fix.** A refused row is locked for its retry, in a transaction on the relay's connection, and is sent by a second client with a timeout of 1 s. A row whose latest try had an unknown outcome keeps the long timeout, because a slow link may need it.
A confirmation names the row's `xmin`, so a row that changes during its first try is sent again.

Another tester showed that the locked try can itself end with an unknown outcome, after which a waiting deletion applies. PostgreSQL checks a statement's condition again after such a wait, so the manual's statements now exclude that error.

**Rejected.** A trigger with advisory locks needs a migration and a lock per row. Locks with the long timeout would keep a transaction open all the time.

**Cost.** A second client. While refused rows are retried, the relay's results are committed up to 2 s late.

**Test.** `OutboxTest.enqueuesNoEarlierVersionOfRefusedRowThatOperatorHasChanged`.
