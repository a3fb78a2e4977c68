# Some refused operator requests had no audit record

**Found by** an independent tester (a model). A revoked token's `DELETE`, a malformed `PATCH` and an SQS purge beyond the scope left no record.

**Cause.** Only the gateway audited. These calls ended before it, or at a read that precedes their change.

**Fix.** `CallAudit` records each operator call that ends without passing an operator request to the gateway. A repair of scheduled tasks, which have
no ID, records their keys. A stopping broker waits for an operator request whose client has left.

**Cost.** Callers without a valid token get 200 records a second, and the rest a count, because they could otherwise fill the disk.

**Tests.** `SecureClusterTest.auditsOperatorCallsThatAreRefusedBeforeExecution`, `SqsSignatureTest.auditsAnActionThatIsRefusedAtItsFirstRead`.
