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

One broker and three store nodes had 4 CPUs of a busy host, and the generator 8. Its two producer threads were saturated, and offered 2 to 2.9 times the capacity instead of 3. Each share is of the capacity before that overload.

| Build | Delivered | Calls that timed out |
|---|---|---|
| Before | 40%; 63% | 2,400,000; 1,890,000 |
| With a fixed [young generation](young-generation-shrinks.md), and calls that expire earlier, but only at ticks | 107% | 1,240,000 |
| Also no late retry is sent, and with [lease pacing](../../lease-pacing.md) | 61%; 73%; 72% | 700,000; 330,000; 790,000 |
| Also without flow control | 81% | 150,000 |
| Also with the partitions | 77%; 92% | 3,700; 6,200 |

The capacity varied from 74,000 to 137,000 tasks/s with the host's load, and the last run delivered only 70% of the capacity that was measured after it. Why the second build delivered most was not found.

**Cost.** A throttled call can fail up to 500 ms sooner. An SDK that floods very many queues, each below the rate that a window limits, now costs its gateway a refusal per call.

**Tests.** `ProducerTest.sendsNoEnqueueTooLateForItsResponseUnderLastingOverload` and `sendsFewerEnqueuesOnceTriesOfAnOverloadedQueueTimeOut`; `slow-links.test.js`;
`OverloadTest.tellsAnSdkThePartitionsOfAnOverloadedQueueOnce` and `keepsTheInputWindowOfAnSdkThatHasItsOwnWindows`.
