# Under overload, the SDKs sent each enqueue just before its deadline

**Found by** a developer (a model), in `bench overload --cases ALL_QUEUES`.

**How it showed.** With a timeout of 1 s, the cluster delivered 46,000 tasks/s but confirmed 23,000, and 109,000 calls a second timed out.

**Cause.** The [windows](../../enqueue-windows.md) of the Java and TypeScript SDKs send the oldest call first, and kept a call until 50 ms before its deadline. Under a lasting overload, every call was sent with less time than
its response took. A try that timed out then earned the permits of an accepted one, so the window grew further.

**Fix.** A call stops waiting 500 ms before its deadline, or after half of its timeout, and fails with the broker's last refusal. Any retryable problem earns the permits of a refusal.

**Cost.** A throttled call can fail up to 500 ms sooner.

**Tests.** `ProducerTest.sendsNoEnqueueTooLateForItsResponseUnderLastingOverload` and `sendsFewerEnqueuesOnceTriesOfAnOverloadedQueueTimeOut`; `slow-links.test.js`.
