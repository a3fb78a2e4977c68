package io.fenceq.broker.call;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.fenceq.broker.access.AccessControl;
import io.fenceq.broker.http.Exchange;
import io.fenceq.broker.runtime.RoleLoop;
import io.fenceq.core.access.Permissions;
import io.fenceq.core.access.Principal;
import io.fenceq.core.common.MemoryBudget;
import io.fenceq.core.gateway.Gateway;
import io.fenceq.protocol.Enqueues;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.ReleaseTaskRequest;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes calls to the gateway that runs on their connection's event loop. */
public final class GatewayAccess {
    public static final Problem STORE_NOT_REACHED =
            Problems.create(ErrorCode.UNAVAILABLE, "the broker has not reached the store yet");
    public static final Problem STOPPING = Problems.create(ErrorCode.UNAVAILABLE, "the broker is stopping");

    private static final Response ENQUEUE_REFUSAL =
            Problems.createResponse(ErrorCode.OVERLOADED, "the broker's client thread has too many waiting enqueues");

    public final AccessControl accessControl;
    public final CallGate callGate;

    private final Map<EventLoop, RoleLoop<Gateway>> gatewayLoopsByEventLoop;
    private final Map<RoleLoop<Gateway>, UnaryEnqueueScheduler> schedulersByLoop;
    private final LargeResponses largeResponses;
    private volatile boolean isStopping;

    public GatewayAccess(
            List<RoleLoop<Gateway>> gatewayLoops,
            AccessControl accessControl,
            CallGate callGate,
            Duration batchInterval,
            MemoryBudget outputBudget) {
        this.accessControl = accessControl;
        this.callGate = callGate;
        largeResponses = new LargeResponses(outputBudget);
        gatewayLoopsByEventLoop = Maps.uniqueIndex(gatewayLoops, RoleLoop::getEventLoop);
        schedulersByLoop = Maps.toMap(
                gatewayLoops, loop -> new UnaryEnqueueScheduler(loop.getEventLoop(), batchInterval, System::nanoTime));
    }

    public RoleLoop<Gateway> getGatewayLoop(Exchange exchange) {
        return requireNonNull(gatewayLoopsByEventLoop.get(exchange.getEventLoop()));
    }

    /** Returns the gateway for a new stream, or null with {@link #getUnavailableProblem} as the reason. */
    public @Nullable Gateway getAvailableGateway(RoleLoop<Gateway> loop) {
        return isStopping ? null : loop.getRole();
    }

    public Problem getUnavailableProblem() {
        return isStopping ? STOPPING : STORE_NOT_REACHED;
    }

    /** Streams in progress continue. */
    public void refuseNewStreams() {
        isStopping = true;
    }

    /**
     * Makes a unary call as the principal of {@code exchange}, on whose event loop this method and the future's
     * callbacks run. Throws {@code ApiException} if there is no valid token.
     */
    public CompletableFuture<Response> submitRequest(Exchange exchange, Request request) {
        var response = new CompletableFuture<Response>();
        UnaryCall call = new UnaryCall(exchange, accessControl.getPrincipal(exchange), request, response);
        callGate.runWhenOpen(call::scheduleStart, exchange.getEventLoop());
        exchange.addEndListener(call::cancelIfPending);
        return response;
    }

    /** Makes a call with the broker's own rights, which continues after {@code exchange} has ended. Its result is ignored. */
    public void submitDetachedRequest(Exchange exchange, Request request) {
        RoleLoop<Gateway> loop = getGatewayLoop(exchange);
        loop.execute(() -> requireNonNull(loop.getRole()).submit(Principal.ANONYMOUS, request, response -> {}));
    }

    /** Stops charging the responses that {@code exchange} has received so far, which it will not send. */
    public void releaseResponses(Exchange exchange) {
        largeResponses.releaseResponses(exchange);
    }

    private final class UnaryCall implements UnaryEnqueueScheduler.Call {
        final RoleLoop<Gateway> loop;
        private final Exchange exchange;
        private final Principal principal;
        private boolean isEnded;

        /** Null once the call has ended, when its size no longer counts against the limit on uploads. */
        private @Nullable Request request;

        /** Null once completed: an exchange retains its calls until it ends, and an SQS action can make hundreds. */
        private @Nullable CompletableFuture<Response> pendingResponse;

        /** Null until the call is submitted, and after its response. */
        private @Nullable Runnable cancellation;

        UnaryCall(Exchange exchange, Principal principal, Request request, CompletableFuture<Response> response) {
            this.request = request;
            pendingResponse = response;
            this.principal = principal;
            this.exchange = exchange;
            loop = getGatewayLoop(exchange);
        }

        void scheduleStart() {
            if (request == null) return;
            if (Enqueues.countTasks(request) == 0) start();
            else
                requireNonNull(schedulersByLoop.get(loop))
                        .submitCall(Enqueues.getFirstTask(request).getQueue(), this);
        }

        @Override
        public void start() {
            loop.runInRole(this::submitToGateway);
        }

        @Override
        public void refuse() {
            loop.runInRole(() -> {
                Gateway gateway = loop.getRole();
                if (gateway != null) gateway.countRefusal();
                respond(ENQUEUE_REFUSAL);
            });
        }

        private void submitToGateway() {
            if (request == null) return;
            Gateway gateway = loop.getRole();
            // The token was checked with the headers, which can be much older than the body.
            Problem problem = accessControl.findRevocation(principal);
            if (gateway == null || problem != null) {
                Problem refusal = problem == null ? STORE_NOT_REACHED : problem;
                exchange.reportOutcome(refusal.getCode().name());
                respond(Response.newBuilder().setProblem(refusal).build());
            } else if (Permissions.isOperatorAction(request)) {
                // The gateway writes the audit record, for which a stopping broker waits even if the client has left.
                exchange.setOutcomeListener(null);
                callGate.beginCall();
                cancellation = gateway.submit(principal, request, result -> {
                    respond(result);
                    callGate.endCall();
                });
            } else {
                cancellation =
                        gateway.submit(principal, CallAgeHeader.addElapsedTime(exchange, request), this::respond);
            }
        }

        private void respond(Response result) {
            isEnded = true;
            // A poll can wait for longer than its token is valid. Other responses must still tell what was applied.
            Problem revocation = result.hasLeaseTasks() || result.hasListEvents() || result.hasGetTask()
                    ? accessControl.findRevocation(principal)
                    : null;
            // A repeat of a request ID returns leases that the worker may already hold.
            if (revocation != null
                    && request != null
                    && request.getLeaseTasks().getRequestId().isEmpty()) {
                for (LeasedTask task : result.getLeaseTasks().getTasksList()) {
                    var release = ReleaseTaskRequest.newBuilder()
                            .setReceipt(task.getReceipt())
                            .setUndelivered(true);
                    submitDetachedRequest(
                            exchange,
                            Request.newBuilder().setReleaseTask(release).build());
                }
            }
            Response checkedResult = revocation == null
                    ? result
                    : Response.newBuilder().setProblem(revocation).build();
            // The future's callbacks may submit further calls, which must not run inside the gateway.
            loop.getEventLoop().execute(() -> {
                CompletableFuture<Response> response = pendingResponse;
                if (response == null) return;
                pendingResponse = null;
                request = null;
                cancellation = null;
                int messageBytes = checkedResult.getSerializedSize();
                if (messageBytes <= MemoryBudget.SMALL_MESSAGE_BYTES) response.complete(checkedResult);
                else largeResponses.sendResponse(exchange, messageBytes, () -> response.complete(checkedResult));
            });
        }

        void cancelIfPending() {
            request = null;
            if (isEnded || cancellation == null) return;
            isEnded = true;
            loop.execute(cancellation);
        }
    }
}
