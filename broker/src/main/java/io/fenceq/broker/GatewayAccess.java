package io.fenceq.broker;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.fenceq.core.access.Principal;
import io.fenceq.core.gateway.Gateway;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes calls to the gateway that runs on their connection's event loop. */
final class GatewayAccess {
    static final Problem STORE_NOT_REACHED =
            Problems.create(ErrorCode.UNAVAILABLE, "the broker has not reached the store yet");
    static final Problem STOPPING = Problems.create(ErrorCode.UNAVAILABLE, "the broker is stopping");

    final AccessControl accessControl;

    private final Map<EventLoop, RoleLoop<Gateway>> gatewayLoopsByEventLoop;
    private volatile boolean isStopping;

    GatewayAccess(List<RoleLoop<Gateway>> gatewayLoops, AccessControl accessControl) {
        this.accessControl = accessControl;
        gatewayLoopsByEventLoop = Maps.uniqueIndex(gatewayLoops, RoleLoop::getEventLoop);
    }

    RoleLoop<Gateway> getGatewayLoop(ServiceRequestContext context) {
        return requireNonNull(gatewayLoopsByEventLoop.get(context.eventLoop().withoutContext()));
    }

    /** Returns the gateway for a new stream, or null with {@link #getUnavailableProblem} as the reason. */
    @Nullable
    Gateway getAvailableGateway(RoleLoop<Gateway> loop) {
        return isStopping ? null : loop.getRole();
    }

    Problem getUnavailableProblem() {
        return isStopping ? STOPPING : STORE_NOT_REACHED;
    }

    /** Streams in progress continue. */
    void refuseNewStreams() {
        isStopping = true;
    }

    /**
     * Makes a unary call as the principal of {@code context}, on whose event loop this method and the future's
     * callbacks run. Throws {@link ApiException} if there is no valid token.
     */
    CompletableFuture<Response> submitRequest(ServiceRequestContext context, Request request) {
        Principal principal = accessControl.getPrincipal(context);
        Channel channel = requireNonNull(context.log().partial().channel());
        UnaryCall call = new UnaryCall(getGatewayLoop(context), channel, principal);
        call.loop.runInRole(() -> call.submitToGateway(request));

        // Armeria ends the requests of a closed HTTP/1 connection a second late, in which they could lease tasks.
        ChannelFutureListener onClose = closed -> call.cancelIfPending();
        channel.closeFuture().addListener(onClose);
        var unused = context.log().whenComplete().thenRun(() -> {
            channel.closeFuture().removeListener(onClose);
            call.cancelIfPending();
        });
        return call.response;
    }

    private final class UnaryCall {
        final RoleLoop<Gateway> loop;
        final CompletableFuture<Response> response = new CompletableFuture<>();
        private final Channel channel;
        private final Principal principal;
        private boolean isEnded;

        /** Null until the call is submitted. */
        private @Nullable Runnable cancellation;

        UnaryCall(RoleLoop<Gateway> loop, Channel channel, Principal principal) {
            this.channel = channel;
            this.principal = principal;
            this.loop = loop;
        }

        void submitToGateway(Request request) {
            Gateway gateway = loop.getRole();
            if (gateway == null) {
                respond(Response.newBuilder().setProblem(STORE_NOT_REACHED).build());
            } else {
                cancellation = gateway.submit(principal, request, this::respond);
            }
        }

        private void respond(Response result) {
            isEnded = true;
            // A poll can wait for longer than its token is valid. Other responses must still tell what was applied.
            Problem revocation = result.hasLeaseTasks() ? accessControl.findRevocation(principal) : null;
            Response checkedResult = revocation == null
                    ? result
                    : Response.newBuilder().setProblem(revocation).build();
            // The future's callbacks may submit further calls, which must not run inside the gateway.
            loop.getEventLoop().execute(() -> {
                FlushDeferral.deferFlushes(channel);
                response.complete(checkedResult);
            });
        }

        void cancelIfPending() {
            if (isEnded || cancellation == null) return;
            isEnded = true;
            loop.execute(cancellation);
        }
    }
}
