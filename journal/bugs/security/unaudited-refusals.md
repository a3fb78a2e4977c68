# Some refused operator requests had no audit record

**Found by** an independent tester (a model). A revoked token's `DELETE`, a malformed `PATCH` and an SQS purge beyond the scope left no record.

**Cause.** Only the gateway audited. These calls ended before it, or at a read that precedes their change.

**Fix.** `CallAudit` records each operator call that ends without passing an operator request to the gateway. A repair of scheduled tasks, which have
no ID, records their keys. A stopping broker waits for an operator request whose client has left.

**Cost.** Callers without a valid token get 200 records a second, and the rest a count, because they could otherwise fill the disk.

**A record for each call of a flood is open.** The caller chooses the rate and up to 600 characters of each path, so a complete log grows as fast as the caller sends, in any encoding. The alternatives, argued and not built:

| Alternative | Why it fails |
|---|---|
| Merge identical calls | Distinct paths or ports defeat it. |
| Delay each refusal until its record may be written | A caller can open further connections. The waiting calls then need unlimited memory, or are dropped, which is again a refusal without a record. |
| Accept connections only as fast as records may be written | A token is unknown until its request is read, so a flood would lock out valid callers. |
| A log file of fixed size | The flood overwrites the earlier records. |

Two parts were fixable. The count was written only with a later record, so the end of a flood could stay unreported, and it named neither operation nor caller, so a flood hid the calls of other hosts.
`OmittedCalls` now counts by operation, outcome and host, and the broker writes these counts every second and when it stops. The paths and ports of those calls are still lost.
`SecureClusterTest.auditsEveryCallOfAFloodWithoutAToken` checks that records and counts add up to the calls, and keeps the expected failure. `OmittedCallsTest` checks the bound.

**Tests.** `SecureClusterTest.auditsOperatorCallsThatAreRefusedBeforeExecution`, `SqsSignatureTest.auditsAnActionThatIsRefusedAtItsFirstRead`.

## Why the limit stays

A caller without a token chooses the rate of its calls and the path of each, so one record per call has no bound in bytes. A broker could keep all records only in one of three ways:

| Option | Why not |
|---|---|
| Write every record | Anyone who reaches the port fills the log's disk, and delays the client threads. A full disk then loses the records of real operators. |
| Delay the response until its record is written | The caller need not wait. It sends its call and disconnects, so the queue of records grows without a bound. |
| Stop reading, or stop accepting, beyond the rate | A broker learns that a call has no token only by reading it. It would have to stop for everyone, or for a whole host, which behind a proxy is everyone. |

Each turns a gap in the records of calls that had no effect into an outage that needs no token. This is an argument; none of the three was built. The counts keep what is bounded: the operation, outcome and host.
