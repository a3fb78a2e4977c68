# The Python and Go SDKs

## Problem

A Python or Go producer had to rebuild the ordering logic, or a refund could overtake its charge, and a worker had to rebuild failover, extension and the exchange
of receipts. Each further SDK is a further copy of that logic, so the aim was the smallest SDK that keeps the guarantees.

## The protocol

| Option | Assessment |
|---|---|
| The gRPC stream | Not built. It is the fastest: the TypeScript SDK handles 31,000 tasks/s with 19 µs of CPU each. That SDK has about 4,000 lines, much of them for credits, lease notices, claims, heartbeats and route hints. It also needs generated code, and gRPC and protobuf libraries whose versions must fit the application's. |
| Unary gRPC | Not built. It has the same dependencies, and like HTTP one call per completion. On the broker, it costs 181 µs per task against 199 µs for HTTP ([by interface](figures-of-0.4.md#interfaces)). |
| HTTP/1.1 with JSON | Chosen. Go needs only its standard library, and Python only aiohttp. A new field of the API is one line. |

Enqueues of different keys share `POST /v1/tasks`, so only completions cost a request each.

HTTP has no heartbeat, and a broker may work on a request for 5 s. With timeouts alone, a paused broker would hold its clients for 7 s. So a client whose broker has
been silent for 1.25 s asks for `/healthz`, and ends all requests to that broker if the probe has no answer within 1 s. A healthy broker gets no probes.

A poll's response does not say when the lease began, so the worker counts it from the poll's start. Polls therefore wait only 1 s. That also lets a stopping worker await its
last poll and release what it brings, instead of closing a connection on which a hand-out may be under way.

## Call order

Each ordering key has one queue of calls, and at most one unresolved request. The calls that wait behind it go together in the next atomic request.

| Option | Assessment |
|---|---|
| Pipelining a key's enqueues with `after` | Not built. Concurrent HTTP requests overtake each other, and each overtaking costs a refusal and a repeat. One atomic request already carries up to 1,000 tasks of a key per round trip. |
| Naming the last failed task in `after`, instead of looking it up | Not built. It proves only that one task, and all failed tasks of the key must be committed. |
| A lookup of the first failed task, and then of the call's own | Chosen. The second lookup lets a duplicate pass, so the client needs no memory of the tasks that an earlier lookup has found. |

A call that the client itself refuses, for an invalid argument or a full buffer, waits for its turn like any other. Failing it at once would need a second way to fix a position.

The first version made both lookups for every rejected call, one after another: 3,000 calls behind one failed task took 15.7 s to fail. Skipping the lookups for calls made before the
failure left 14.0 s, because most of a burst is made after it. Skipping them for calls made before the last lookup that led to a rejection leaves 0.3 s. A replay in the original order
causes no rejection, so it still gets its lookups.

## Restores

`CallOrder` existed only on streams, so a call that an HTTP client repeated across a restore could overtake the replay of its key's lost tasks. Naming the last confirmed task in `after` cannot
tell a lost task from an expired one. The HTTP API therefore got the header `Fenceq-Call-Age-Millis`. A request for several keys carries its oldest age, and a key that is refused in it is sent again alone.

## Cost

CPU of the client's process per task of 256 B, at a concurrency of 256, in three runs on a busy machine. The manual has the rates.

| Client | Enqueue (µs) | Poll, handler and completion (µs) |
|---|---|---|
| Go | 103 to 135 | 169 to 182 |
| Python, asyncio | 58 to 74 | 240 to 333 |
| Python, threads | 285 to 433 | 505 to 576 |

A worker thus costs 9 to 30 times the CPU of the TypeScript SDK's, which was measured on an idle machine. A batched completion in the HTTP API would probably remove most of that; it is not built.
With 1 MiB, Go's worker needs 17 to 18 ms per task and Python's 5 ms; the likely cause, not profiled, is `encoding/json`.

Two changes of the Python client were measured alternately with the version before, three times each. They were in one build, so each row is the case that the change should dominate.

| Change | Case | CPU per enqueue before | After |
|---|---|---|---|
| One wake-up of the event loop per burst of calls | 256 B from 64 threads | 735 to 871 µs | 287 to 334 µs |
| The payload's Base64 bypasses the JSON encoder | 1 MiB from 8 threads | 17.3 to 19.5 ms | 5.9 to 6.3 ms |
