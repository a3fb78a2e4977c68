# Bug notes: SDKs and the client port

The Java and TypeScript SDKs, and the HTTP and gRPC servers. The [journal](../../README.md) lists the design decisions and the other subsystems.

- [A change of a token's scope ended Python and Go workers](worker-ended-at-scope-change.md)
- [A change of the outbox relay ran tasks again](outbox-close-discards-confirmations.md)
- [A connection that lost only requests moved after 20 s](connection-that-loses-requests.md)
- [A half-closed HTTP/1 connection gets no response](half-closed-request.md)
- [A hand-out that is lost with its broker waits for its lease (open)](hand-out-lost-with-broker.md)
- [A handler that had not done its work completed its task](failed-handler-completed-task.md)
- [A handler's close() blocked a concurrent close()](close-in-handler.md)
- [A Java frame exceeded the broker's limit on fields](frame-with-too-many-fields.md)
- [A late push started its handler during a pause](late-push-starts-during-pause.md)
- [A long gRPC refusal changed its status](grpc-trailer-size.md)
- [A paused outbox relay was never replaced](outbox-stalled-relay.md)
- [A producer never recovered from a burst](producer-after-burst.md)
- [A Python worker with 64 computing handlers lost its leases](python-computing-handlers.md)
- [A replay of the outbox missed the rows of a closing relay](outbox-replay-beside-closing-relay.md)
- [A second `close()` returned with calls pending](concurrent-close.md)
- [A shutdown during an outage stranded tasks](shutdown-in-outage.md)
- [A worker of a slow broker joined another cluster](slow-broker-hint-unchecked.md)
- [A worker on a slow link held tasks without running them](worker-on-slow-link.md)
- [After an idle period, a delayed copy of an enqueue ran the task again](idle-stream-hides-delay.md)
- [An outbox row overtook a refused row of another ordering group](outbox-order-across-groups.md)
- [The outbox enqueued rows of a standby, and rows that a synchronous standby lacked](outbox-and-standbys.md)
- [The outbox enqueued a deleted row after a relay was closed](outbox-refusal-beside-closing-relay.md)
- [Python and Go aborted a slow upload behind a proxy](buffered-upload-aborted.md)
- [An asyncio worker lost its leases when handlers used threads](python-default-executor.md)
- [An empty token file ended the TypeScript lease thread](typescript-lease-thread-token.md)
- [An error of the SDK counted as a task's failure](handler-without-thread.md)
- [An exception group hid a permanent failure or a release](python-exception-groups.md)
- [Arguments of a wrong type in the TypeScript producer](typescript-argument-types.md)
- [`close()` returned early in a handler of another client](close-in-handler-of-another-client.md)
- [`getTaskPayload` broke the TypeScript client's connection after a restore](typescript-payload-task-id.md)
- [Concurrent calls of `Outbox.createSchema` failed](outbox-concurrent-schema-creation.md)
- [Failing outbox keys delayed all others](outbox-retries-fill-the-window.md)
- [Headers in a Map were dropped](typescript-map-headers.md)
- [Health and reflection calls had no timeout](health-call-timeouts.md)
- [In Java and TypeScript, a resume left the refund in first position](resume-left-successor-first.md)
- [In Python and Go, a resume let a refund overtake its charge](resume-let-waiting-call-overtake.md)
- [Java and TypeScript confirmed a call without checking its predecessor](duplicate-skipped-predecessor.md)
- [Java ended a suspension without a resume](suspension-ended-without-resume.md)
- [Python and Go enqueues failed behind a load balancer](silent-connection-behind-load-balancer.md)
- [Python and Go mishandled requests that wait](python-and-go-waits.md)
- [Python and Go refused a token file with a byte order mark](token-file-byte-order-mark.md)
- [Python and Go reported a missing predecessor as final](retryable-from-broker.md)
- [Python and Go sent a committed batch again](python-and-go-resend-committed-batch.md)
- [Python and Go suspended a key in every group](key-suspended-in-every-group.md)
- [Python and Go workers discarded hand-outs on a congested link](poll-aborted-on-congested-link.md)
- [Python logged a handler's exception after the shutdown timeout](python-logged-handler-error.md)
- [Python repeated a PUT or DELETE after a lost response](python-hidden-repeat.md)
- [Python stayed at a broker with an invalid certificate](python-invalid-certificate.md)
- [The Java SDK logged its token after the logger factory was replaced](frame-log-after-replaced-factory.md)
- [The outbox dropped rows after a failover of its database](outbox-confirms-reused-row-ids.md)
- [The outbox enqueued a row that an operator had deleted or corrected](outbox-enqueues-changed-row.md)
- [The outbox replaced `OUTCOME_UNKNOWN` by a later error](outbox-hides-unknown-outcome.md)
- [The SDKs confirmed an enqueue from an outdated lookup](enqueue-confirmed-from-cache.md)
- [The SDKs retried a poll without a request ID](sdk-poll-without-request-id.md)
- [The TypeScript SDK ignored unknown fields](typescript-unknown-fields.md)
- [The TypeScript worker started handlers after `shutdown()`](typescript-handlers-after-shutdown.md)
- [TypeScript calls rejected with other errors than `FenceqError`](typescript-error-types.md)
- [TypeScript ignored a task's queue and parts of its predecessor](typescript-queue-and-predecessor-fields.md)
- [The Python and Go SDKs had no retry budget](python-and-go-retry-budget.md)
