# A native hand-out that no handler saw counted as an SQS receive

**Found by** an independent tester (a model).

**How it showed.** On a queue with native and SQS consumers and `maxReceiveCount=1`, a broker's crash or a worker's shutdown sent an undelivered charge to the dead-letter queue, and its refund ran.

**Cause.** Only SQS receives began [unconfirmed](undelivered-message-is-dead-lettered.md), and the SDKs released an unstarted task like a started one.

**Fix.** A partition's descriptor records that its queue has a redrive policy. Every attempt there begins unconfirmed, and the SDKs mark the release of an unstarted task as undelivered.

**Cost.** A native worker that dies before its first extension does not count. Marking the attempts of all queues would have added 6 bytes to every lease.

**Follow-up.** An independent tester (a model) found that reads did not set the flag, and that a broker of 0.4.0 refused the new release, which blocked a task with `maxAttempts=1`. The SDKs now repeat the release without the field.

The partitions of a queue from 0.4.0 get the flag only when the queue is next read or changed, so the fault remained until then. An absent flag now means "unknown", and native attempts there begin unconfirmed,
at 6 bytes per lease. An SQS receive states whether the queue has a policy, so it needs no additional confirmation.

**Test.** `HandOutConfirmationTest`, the client's `RoutingTest`, and `slow-links.test.js`.
