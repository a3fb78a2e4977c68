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
