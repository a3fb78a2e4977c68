# Under overload, the SDKs sent each enqueue just before its deadline

**Found by** a developer (a model), in `bench overload --cases ALL_QUEUES`.

**How it showed.** With a timeout of 1 s, the cluster delivered 46,000 tasks/s but confirmed 23,000, and 109,000 calls a second timed out.

**Cause.** The [windows](../../enqueue-windows.md) of the Java and TypeScript SDKs send the oldest call first, and kept a call until 50 ms before its deadline. Under a lasting overload, every call was sent with less time than
its response took. A try that timed out then earned the permits of an accepted one, so the window grew further.

With that fixed, 330,000 to 790,000 calls still timed out per run. A trace of the windows showed two more causes:

- A gateway sent the partitions only of queues that it had to forward. For the others, the window allows for partitions that do not refuse, and grows by half per round trip. It reached 40,000 calls in flight.
- The resulting bursts of refusals made the gateway pause the stream by flow control. The calls then waited in the connection, where no refusal shrank the window, until their deadlines.

**Fix.** A call stops waiting 500 ms before its deadline, or after half of its timeout, and fails with the broker's last refusal. Any retryable problem earns the permits of a refusal.
A gateway sends the partitions of an overloaded queue, and does not slow the streams of these SDKs by flow control.

**Cost.** A throttled call can fail up to 500 ms sooner. An SDK that floods very many queues, each below the rate that a window limits, now costs its gateway a refusal per call.

**Tests.** `ProducerTest.sendsNoEnqueueTooLateForItsResponseUnderLastingOverload` and `sendsFewerEnqueuesOnceTriesOfAnOverloadedQueueTimeOut`; `slow-links.test.js`;
`OverloadTest.tellsAnSdkThePartitionsOfAnOverloadedQueueOnce` and `keepsTheInputWindowOfAnSdkThatHasItsOwnWindows`.
