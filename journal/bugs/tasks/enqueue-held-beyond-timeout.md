# An enqueue that flow control had held was applied after its timeout

**Found by** an independent tester (a model).

**How it showed.** The store was paused for 2.5 s under load. An enqueue with `timeout_millis` 200 on a plain stream was created 2 s after it was sent.

**Cause.** The timeout counted from the gateway's read, and [backpressure](../../stall-backpressure.md) delays that read. The stream's measured delay was left out, because it stays too high after a client's clock has stood still.

**Fix.** The gateway subtracts the lesser of that delay and the time for which it has limited the stream's window. Without a client's clock it subtracts the whole time of the backpressure, and gives that stream none after the first such refusal.

**Cost.** For about a second, such a stream's new enqueues with short timeouts are refused too. If it is throttled for its retries, or delayed by the network, that time still cannot be measured.

**Test.** `StallBackpressureTest.enqueueIsNotAppliedAfterAHoldThatExceedsItsTimeout`.
