# One SQS request stopped the broker

**Found by.** An independent tester (a model).

**How it showed.** `SetQueueAttributes` with an unpaired surrogate in the ARN of a `RedrivePolicy` made the broker exit. A
malformed policy label also failed `ListDeadLetterSourceQueues` for other queues.

**Cause.** `Utf8.encodedLength` throws on such text. `RequestValidator` caught only its own exception, and any other in the
gateway is fatal.

**Fix.** The validator, which changes no state, refuses a field that a library refuses, whichever interface sent it.
`RedrivePolicy` checks its whole ARN, and the listing skips a queue with a malformed label.

**Cost.** None.

**Test.** `MalformedRequestTest`, whose seeded mutations cover SQS and native requests, and
`RandomRequestTest.refusesALabelThatUtf8CannotEncode`.
