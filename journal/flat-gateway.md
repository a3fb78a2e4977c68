# Requests pass the gateway as bytes

## Problem

The gateway's threads took 13 to 20 µs and allocated 7 kB per task. Each enqueue and each completion was parsed, wrapped in
a `ShardRequest` that was built twice, and kept with a chain of callbacks until its response. Responses and hand-outs were
parsed, rebuilt and encoded again.

## Decision

- `SplitFrame` leaves a stream's plain enqueues and completions encoded, and parses only the rest of the frame.
- `EncodedRequest` only recognizes; it refuses nothing. Any other request goes to `RequestValidator`, so each error has one
  source. It accepts only the shortest encoding, because the owner and a retry must read the same request from the bytes.
- While the owner works, the gateway keeps one `StreamCall` and a copy of the request's bytes. A success is copied into the
  stream's frame. At any other outcome the record becomes an ordinary `Call`, so retries, deadlines and repairs of
  partitions have one implementation.
- Hand-outs are copied into the stream's frame, and the worker's deadline is appended.
- `CoreMetrics` uses `LongAdder`, so threads no longer share a counter's cache line.

The simulation passes its frames through the same code.

## Measurements

`peer` with 1,000,000 keys at 50,000 tasks/s, three brokers and three replicas on 16 vCPUs, in windows of 3 to 6 s. Other load
shared the machine (load average 70 to 115), so the times are well above those of an idle one. The runs precede the support
for headers and call orders, which this workload does not send while the cluster keeps up.

| Client threads, per task | Before | After |
|---|---|---|
| CPU without a profiler (µs) | 24.6, 26.9 (two runs) | 16.9 (one run) |
| In one profile each (µs): decoding a frame | 1.3 | 1.0 |
| Admitting and routing its requests | 4.1 | 1.3 |
| Responses and hand-outs | 4.8 | 2.0 |
| Sending frames, mostly system calls | 5.1 | 5.4 |
| The event loop, wake-ups, reads and samples without a stack | 12.5 | 13.4 |
| Allocated bytes, relative | 100% | 24% |

Five further runs at 50,000 to 80,000 tasks/s, two before and three after, fell behind while the machine was busiest. They give no cost per task. The gain
of `LongAdder` was not measured by itself.

## What remains

- **Wrong guess:** that objects were most of the cost at this rate. The requests' own work fell from 10.2 to 4.3 µs, but the
  threads still switch 0.4 times per task, and that cost did not move. It is paid per iteration, so it should shrink with the
  rate; that was not measured. Longer [pacing](event-loop-pacing.md) trades it for latency, and was left unchanged.
- Two thirds of the remaining allocation are arrays. Three of them copy each enqueue: the stream's input buffer, the copy for
  retries, and the frame for the owner.
- Batches, delayed tasks, deduplication, next steps, and all unary, HTTP and SQS requests still take the parsed path. So does
  the response to a request that its owner refuses.
