# Bug notes: SDKs and the client port

The Java and TypeScript SDKs, and the HTTP and gRPC servers. The [journal](../../README.md) lists the design decisions and the other subsystems.

- [A connection that lost only requests moved after 20 s](connection-that-loses-requests.md)
- [A half-closed HTTP/1 connection gets no response](half-closed-request.md)
- [A handler's close() blocked a concurrent close()](close-in-handler.md)
- [A late push started its handler during a pause](late-push-starts-during-pause.md)
- [A long gRPC refusal changed its status](grpc-trailer-size.md)
- [A producer never recovered from a burst](producer-after-burst.md)
- [A second `close()` returned with calls pending](concurrent-close.md)
- [A shutdown during an outage stranded tasks](shutdown-in-outage.md)
- [A worker of a slow broker joined another cluster](slow-broker-hint-unchecked.md)
- [A worker on a slow link held tasks without running them](worker-on-slow-link.md)
- [An empty token file ended the TypeScript lease thread](typescript-lease-thread-token.md)
- [Arguments of a wrong type in the TypeScript producer](typescript-argument-types.md)
- [`close()` returned early in a handler of another client](close-in-handler-of-another-client.md)
- [`getTaskPayload` broke the TypeScript client's connection after a restore](typescript-payload-task-id.md)
- [Headers in a Map were dropped](typescript-map-headers.md)
- [Health and reflection calls had no timeout](health-call-timeouts.md)
- [The SDKs confirmed an enqueue from an outdated lookup](enqueue-confirmed-from-cache.md)
- [The SDKs retried a poll without a request ID](sdk-poll-without-request-id.md)
- [The TypeScript SDK ignored unknown fields](typescript-unknown-fields.md)
- [The TypeScript worker started handlers after `shutdown()`](typescript-handlers-after-shutdown.md)
- [TypeScript calls rejected with other errors than `FenceqError`](typescript-error-types.md)
