# SQS dead-lettered messages that nobody had received

**Found by.** An independent tester (a model).

**How it showed.** With `maxReceiveCount=1`, a failover moved 10 of 8,000 messages without a delivery, and their successors
ran. So did a long poll whose token had been revoked.

**Cause.** The adapter compared the number of leases with `maxReceiveCount`, but a lease can be lost between the owner and
the consumer. A revoked poll also dropped its leases without releasing them.

**Fix.** In a queue with a redrive policy, a receive's lease is unconfirmed, and does not count. The broker confirms it after
it has written the response, and so does any use of the handle. A lease that a gateway releases as undelivered, also that of
a native or revoked poll, does not count either.

**Cost.** One more request to the owner per received message in such queues, after the response. If it is lost, the message
is delivered once more than the policy says. Two additive fields in the task's record; an owner of 0.4.0 counts as before.

**Alternatives.** Discounting only released leases misses a gateway that dies, and a lease that expires before its release.
Confirming before the response leaves the same gap, and adds a commit to each receive's latency.

**Test.** `HandOutConfirmationTest`, `SqsDeadLetterTest` and `AuthenticationTest.withholdsTasksFromPollWhoseTokenWasRevoked`.
