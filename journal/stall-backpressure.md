# Backpressure after a stall

## Problem

One broker and one store node carried 70% of their capacity on 2,000 Zipf queues, and the store stopped for 2 s. The busiest queue's tasks then waited for 10.9 s in 0.5.0, and still for 7.0 s with [turns by age](turns-by-age.md).

The stall's 95,000 enqueues do not fit into the 16,384 that may wait at an owner, so most are refused. A retry counts as a new arrival, and the busiest queues are refused first. Some of their tasks therefore succeed only when
the whole backlog has gone, which takes 2 s / (1 - 0.7) = 6.7 s.

## Options

The first three rows are from `LoadModel`, with 469 queues and a limit of 2,048 waiting enqueues.

| Option | Longest wait | Decision |
|---|---|---|
| No change | 6.1 s | |
| A refusal makes a queue bulk work only during a flood | 5.9 s | Rejected. A backlog's fill also fell to 70% of the store's capacity, where `SaturationTest` requires 85%. |
| Also keep the normal limit on its wait | 5.8 s | Rejected. The busiest queue did better, but the next ones took its place. |
| More memory for waiting enqueues | | Not built. It would have to grow with the rate and with the stall. |
| Remember when each refused task key first arrived | | Not built. Three throttles in the gateway and the owner would have to use that age. |
| Close the streams' flow-control windows | 3.0 s on real processes | Chosen (`StallBackpressure`). The backlog waits in the producers, in order and at no cost to the broker. |

**Wrong guess:** that the demotion of a refused queue was the cause. No order at the owner helps the enqueues that it has refused.

The figures of 7.0 and 3.0 s are one run each, with the servers on 3 cores of a busy host and the load on 3 others. The second build also kept waiting tasks in their combined rows, and that gain was not separated.
Refusals fell from 580,000 to 69,000.

## It does not help the Java SDK

In a sixth of `peak` on 6 cores of a busy host, all store nodes were stopped for 2 s. The longest waits were 7.5 and 6.4 s with the backpressure, and 6.0 and 5.2 s without it. Refusals did not fall: 68,000 against 54,000 to 64,000.
The likely cause is that its many streams had already been granted more than an owner lets wait, but that was not shown. Streams that ask for route hints are therefore exempt. Their SDK sends its oldest calls first, but still backs off for 1 to 2 s once its retry budget is used up.

## Admission by age

An SDK holds the backlog of a refused queue, and sends its oldest calls first, each with its age. The owner gave those queues equal shares, so the busiest one caught up last. Now three of four of their turns go to the oldest call.
Queues without refusals keep their share, and a flood gets no such turns.

The figures are the longest waits in `CatchUpTest`, on one seed: 400 Zipf queues at 75% of the capacity, a model of the SDK's windows, and a stall of 2 s.

| Turns by age | Limit on the wait at the owner | The busiest queue | Any queue |
|---|---|---|---|
| None | 50 ms | 4.3 s; at 85%, 5.6 s | The same |
| Half | 50 ms | 3.2 s | 4.3 s |
| Three quarters | 50 ms | 2.3 s | 4.9 s |
| **Three quarters** | **200 ms** | **2.4 s; at 85%, 2.4 s** | **4.1 s; at 85%, 4.3 s** |
| Three quarters | 700 ms | 3.7 s | 4.0 s |

What remains are single calls of light queues. One that is refused near the end of the stall backs off for up to 2 s, because the retry budget is used up.
So in the Java and TypeScript SDKs, each accepted enqueue now ends the backoff of the oldest refused one (`RefusedCalls`). The model does not have that.

**No gain was shown on real processes.** One broker and three store nodes had 4 CPUs of a busy host, with a tenth of `peak`'s rate through the Java SDK, and the store stopped for 2 s. The longest wait was 4.9 s without these changes, 5.9 s with
admission by age, and 4.7 s with both, in one run each. In the first 1 to 2 s after the stall, these servers completed less than the load, which no order can make up for. The cause of that was not found. Five further runs were overloaded or shared their CPUs.

## Cost

Flow control cannot tell queues apart. So it applies only after a stall, and for at most five times its length. For that long, a flood can delay the other queues of its own stream.
A window of 256 KiB also limits a stream with a round trip of 40 ms to 6 MB/s meanwhile. Streams of workers and those that are known to retry after their own timeouts are exempt, and unary calls have no such window.
