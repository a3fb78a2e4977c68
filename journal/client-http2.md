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
