# Retry storms on many streams

## Problem

2,400 plain gRPC streams abandon a try after 300 ms and repeat it. After a pause of the store, their unconfirmed tasks cause several hundred thousand tries a second. Every limit was per stream, so the gateways
read all of them, no try was answered within its timeout, and completions fell to a twentieth and stayed there.

## Options

The first four were rejected by calculation, and not built.

| Option | Why not |
|---|---|
| One budget of refusals per gateway, with delays | A caller with a timeout does not wait for its refusal. Each try still costs a read and a frame. |
| Withholding window updates | A stream has a window of 1 MiB and retries 11 kB/s, so the client would go on for 95 s. |
| Not reading the socket | The kernel's buffers are as large, and every try in them has timed out when it is read. |
| An equal share for each stream | All tries wait, so none is confirmed, and each admitted one becomes a duplicate. |
| **Suspending streams, and resuming a few at a time** | Chosen |

## Design

`InputScheduler` counts a gateway's wasted tasks, which are refusals and retried duplicates. While the gateway lags, and the waste exceeds 1,000 a second plus half of the successes, it suspends each retrying stream.
That needs 16 such streams, unless the duplicates alone exceed the budget.

- **The window is taken back.** `SETTINGS_INITIAL_WINDOW_SIZE = 0` is the only way to do that in HTTP/2. The tries then wait in the client, where they cost the broker nothing. It applies to a whole connection,
  so it is used only for a connection with one call. Otherwise the stream's enqueues are refused unparsed and 1 s late, until its window is used up.
- **Streams resume in the order of their suspension.** The rate grows by 5% per 20 ms while enqueues take under 100 ms and the waste is within its budget, and otherwise falls to an 80th of them a second, and at least one.
  Each second above that target without duplicates raises it by a quarter, so that a distant store does not keep streams suspended.
- **A resumed stream is admitted only up to that latency,** by the number of pending enqueues, until it has had no refusal for 500 ms.
- **The first 50 ms of input after a suspension are refused unparsed.** grpc-java buffers 32 kB before a stream is no longer ready, which here is 700 tries that have timed out, most of them duplicates.
- The SDKs' streams, which send their clock and have a retry budget, and workers' streams are never suspended. With the producers suspended, workers' frames needed no priority of their own.

Netty neither renews a used window nor keeps a stream's limit when the initial window changes, so `Http2Handler` does both at each acknowledgment of its settings.

## Results

Three brokers and three replicas on three CPUs of a busy host, with the C1 compiler; the store paused for 8 s. Completions per second, before the pause and 25 to 30 s after it:

| Build | Load | Before | After |
|---|---|---|---|
| 0.5.0 | 75% | 6,273 | 291 |
| The first version, three runs | 60% | 8,988; 8,701; 8,989 | 9,010; 8,568; 9,033 |
| The same | 75% | 10,664; 11,546; 11,924 | 10,719; 11,447; 12,984 |
| Tries with `timeout_millis` | 60% | 9,589 | 9,571 |
| 12 brokers | 60% | 2,802 | 3,566 |

The load follows each run's capacity, which the host's steal varied. A rate above the earlier one means that the backlog was still draining.

### Fewer streams

The first version needed 16 streams at a gateway, resumed at least 10 a second, and admitted all that a resumed stream sent. **It failed with fewer streams,** each of which then has thousands of unconfirmed tasks. At 75% load, one run each:

| Streams | The first version: before; after | With the limit for resumed streams, and suspensions for duplicates |
|---|---|---|
| 24 | 14,946; 2,486 | 14,504; 19,000 |
| 120 | 14,785; 8,315 | 13,639; 14,631 |

### The final version with 2,400 streams

One run each, on the same three CPUs. `RetryStormTest` covers 800 streams in virtual time.

| Streams per connection | Load | Before | After | The last refusal after the pause |
|---|---|---|---|---|
| 1 | 60% | 6,858 | 6,929 | Within 15 s |
| 1 | 75% | 12,560 | 15,692 | Still catching up after 30 s |
| 20 | 75% | 11,008 | 11,038 | Within 20 s |

On shared connections the windows are not taken back, so the brokers refused up to 280,000 tries a second unparsed. That sufficed here.
