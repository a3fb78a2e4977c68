# A burst of unread streams exhausted a broker's heap

**Found by** a developer (a model), with a flood against the fix of [client-port-memory.md](client-port-memory.md). After 150,000 unread
`OpenStream` calls with a valid token, a broker with a 384 MiB heap answered nothing, or exited with `OutOfMemoryError`.

**Cause.** An eviction returned a call's budget at once, but queued tasks freed its objects: Netty's `channelInactive`, and the gateway's
`onClosed`. An event loop reads every ready connection before it runs a task. A heap histogram showed 117,564 exchanges and 81,626 gateway
streams, at a limit of about 12,000 streams.

**Fix.** A closed connection drops its HTTP/2 streams at once. An ended stream counts against the limit until the gateway's task queue has reached it.

**Rejected.** Pausing authenticated connections as `ReadThrottle` does: each still gets one read, which can start hundreds of calls.

**Cost.** At the limit, a new stream is refused for one more event loop iteration. [A later fix](stream-flood-delays-calls.md) limits the delay of other calls.

**Tests.** `Http2HandlerTest.dropsStreamsOfAbortedConnectionBeforeAnyQueuedTask` and `FlowControlTest.countsCancelledStreamsUntilTheGatewayDropsThem`.
