# The Java SDK's HTTP/2 client

## Problem

At 100,000 tasks/s of `peak` the load generator took 99 µs per task, and its event loops were up to 96% busy, so it could not offer 150,000. A worker's connection carries about 50 tasks a second, so
nearly every object that a task touches has left the caches. The cost therefore follows the number of objects on the path, not the instructions.

| Part, at full size | Share of the generator's CPU |
|---|---|
| System calls: writing, reading, polling | 23% |
| gRPC's call, framer, write queue and executor, and Netty's flow controllers and stream table | 23% |
| The checker and the statistics | 15% |
| A tick of each stream, eight times a second, with its entry in the loop's timer heap | 7% |

[An earlier measurement](client-cost.md) put gRPC at under 1 µs. That was with a few busy connections, whose frames carry many tasks.

## Choice

The SDK makes only one kind of call, `OpenStream`, and already decided itself when and where to connect. It now speaks HTTP/2 with the frame reader and writer of the Netty in `grpc-netty-shaded`, which also do HPACK.
`BrokerChannel` keeps the two flow-control windows and answers SETTINGS, PING and GOAWAY. `GrpcLink` frames the messages and reads the trailers. `BrokerSocket` resolves, connects and sets up TLS.
`GrpcLinkTest` runs them against the server of grpc-java, which enforces the protocol.

- `FrameLogFilter` is gone, because no frame logger exists.
- A stream beyond a proxy's limit of concurrent streams is now refused and moves to a new connection. gRPC held it back without a limit.
- The streams of one environment share a tick's timer, and a tick reads no request.
- The generator gives each producer an event loop. Six of its ten loops had a producer beside an equal share of the workers.

Netty's `Http2ConnectionHandler` without gRPC was not built: by the profile it would have kept about half of the 23%.

## Results

A tenth of `peak` on 6 cores of a busy host: 2,000 workers on one event loop, which is the load of a loop at full size. One run each, with a profiler, in µs per task.

| Event loops of the generator | User | Kernel | Busiest loop |
|---|---|---|---|
| Before | 59.0 | 22.3 | 81% |
| **After** | 48.5 | 27.2 | 56% |
| After, with Netty's native epoll transport (not kept) | 47.0 | 26.1 | 52% |

The kernel's part rose because the loops are no longer saturated: they sleep 0.26 times per task instead of 0.04. The runs after the change also have the checker's unfinished tasks in a ring, which was not timed alone.

At full size and 100,000 tasks/s, on an idle host with three runs each, the loops took 69 µs per task instead of 82, and the busiest was 57% busy. That build also had faster servers, and not yet the ring.

- **The aim of 55 µs for the whole generator is missed.** System calls and wake-ups are 36% of a loop's time, and no Java method has over 2.1%.
- **Failed:** generational Shenandoah with huge pages and compact headers instead of ZGC. The loops took 36 instead of 39 µs of user time, in two runs with much steal, and the collector's threads took more than that gain.
  ZGC's barriers are only 1.6% of the profile.

## Packets

At full size the clients send 1.25 TCP segments per task. By the code, one is the completion with its credit, and the SDK sends no pings and a window update only per 4 MiB. The rest are frames of enqueues and pure
acknowledgments; they were not counted apart. A connection of `peak` has a completion every 13 to 20 ms, so merging two would delay the key's next task by that much, and the dispatch latency would not show it. That was not done.
The producers of `reference` send a frame for nearly every task. Polling their inbox each millisecond would halve those, and add 0.5 ms to the mean latency, so its threshold stays.
