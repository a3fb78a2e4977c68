package io.fenceq.broker;

import static java.util.Objects.requireNonNull;

import com.linecorp.armeria.server.ServiceRequestContext;
import io.fenceq.core.BrokerCore;
import io.fenceq.core.access.Principal;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Connects the event loops of client connections to the core thread. */
final class CoreAccess {
    static final Problem STORE_NOT_REACHED =
            Problems.create(ErrorCode.UNAVAILABLE, "the broker has not reached the store yet");
    static final Problem STOPPING = Problems.create(ErrorCode.UNAVAILABLE, "the broker is stopping");

    /** {@code toCore} is for use on one client event loop, and {@code fromCore} on the core thread. */
    record HandOff(Executor toCore, Executor fromCore) {}

    final AccessControl accessControl;

    private final CoreLoop coreLoop;
    private final Map<EventExecutor, HandOff> handOffsByEventLoop = new HashMap<>();
    private volatile boolean isStopping;

    CoreAccess(CoreLoop coreLoop, EventLoopGroup clientLoops, AccessControl accessControl) {
        this.accessControl = accessControl;
        this.coreLoop = coreLoop;
        for (EventExecutor clientLoop : clientLoops) {
            handOffsByEventLoop.put(
                    clientLoop,
                    new HandOff(
                            new TaskBatcher((EventLoop) clientLoop, coreLoop),
                            new TaskBatcher(coreLoop.getEventLoop(), clientLoop)));
        }
    }

    HandOff getHandOff(ServiceRequestContext context) {
        return requireNonNull(handOffsByEventLoop.get(context.eventLoop().withoutContext()));
    }

    /** Returns the core, or null with {@link #getUnavailableProblem} as the reason. Core thread only. */
    @Nullable
    BrokerCore getAvailableCore() {
        return isStopping ? null : coreLoop.getCore();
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
        UnaryCall call = new UnaryCall(getHandOff(context), principal);
        call.handOff.toCore().execute(() -> call.submitInCore(request));

        // Armeria ends the requests of a closed HTTP/1 connection a second late, in which they could lease tasks.
        Channel channel = requireNonNull(context.log().partial().channel());
        ChannelFutureListener onClose = closed -> call.cancelIfPending();
        channel.closeFuture().addListener(onClose);
        var unused = context.log().whenComplete().thenRun(() -> {
            channel.closeFuture().removeListener(onClose);
            call.cancelIfPending();
        });
        return call.response;
    }

    private final class UnaryCall {
        final HandOff handOff;
        final CompletableFuture<Response> response = new CompletableFuture<>();
        private final Principal principal;
        private boolean isCancelled;

        /** Core thread only; null once the core has answered. */
        private @Nullable Runnable cancellation;

        UnaryCall(HandOff handOff, Principal principal) {
            this.principal = principal;
            this.handOff = handOff;
        }

        void submitInCore(Request request) {
            BrokerCore core = coreLoop.getCore();
            if (core == null) {
                respondInCore(
                        Response.newBuilder().setProblem(STORE_NOT_REACHED).build());
            } else {
                cancellation = core.submit(principal, request, this::respondInCore);
            }
        }

        private void respondInCore(Response result) {
            cancellation = null;
            // A poll can wait for longer than its token is valid. Other responses must still tell what was applied.
            Problem revocation = result.hasLeaseTasks() ? accessControl.findRevocation(principal) : null;
            Response checkedResult = revocation == null
                    ? result
                    : Response.newBuilder().setProblem(revocation).build();
            handOff.fromCore().execute(() -> response.complete(checkedResult));
        }

        void cancelIfPending() {
            if (response.isDone() || isCancelled) return;
            isCancelled = true;
            handOff.toCore().execute(() -> {
                if (cancellation != null) cancellation.run();
            });
        }
    }
}
