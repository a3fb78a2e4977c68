package io.fenceq.broker.grpc;

import com.google.common.collect.Iterables;
import io.fenceq.broker.call.GatewayAccess;
import io.fenceq.broker.codec.UnknownFields;
import io.fenceq.broker.config.ClientLimits;
import io.fenceq.broker.http.Exchange;
import io.fenceq.broker.problem.ApiException;
import io.fenceq.broker.runtime.RoleLoop;
import io.fenceq.core.access.Principal;
import io.fenceq.core.gateway.Gateway;
import io.fenceq.protocol.Link;
import io.fenceq.protocol.LinkListener;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.ServerFrame;
import io.grpc.Status;
import io.netty.channel.EventLoop;
import org.jspecify.annotations.Nullable;

/** Connects one OpenStream call to the gateway on its event loop, and stops reading while the client is behind. */
final class GrpcStream implements GrpcCall.Listener {
    /** Reading pauses while more output than this is waiting for the client. */
    private static final int MAX_UNSENT_BYTES = 256 << 10;

    /** The gateway leases no further task to a worker that is this far behind its output. */
    private static final int MAX_WRITABLE_BYTES = 2 << 20;

    private final EventLoop eventLoop;
    private final GrpcCall call;
    private final GatewayAccess gatewayAccess;
    private final Principal principal;
    private final RoleLoop<Gateway> gatewayLoop;
    private final GatewayLink gatewayLink = new GatewayLink();

    private int unansweredCount;
    private boolean isInputEnded;
    private boolean isOutputEnded;
    private @Nullable Problem finalProblem;

    GrpcStream(Exchange exchange, GrpcCall call, GatewayAccess gatewayAccess) {
        this.eventLoop = exchange.getEventLoop();
        this.call = call;
        this.gatewayAccess = gatewayAccess;
        this.principal = gatewayAccess.accessControl.getPrincipal(exchange);
        this.gatewayLoop = gatewayAccess.getGatewayLoop(exchange);
    }

    void start() {
        call.start(this);
        if (!isOutputEnded) gatewayLoop.runInRole(gatewayLink::open);
    }

    /** May be called on any thread. */
    void endForShutdown() {
        eventLoop.execute(() -> endInput(GatewayAccess.STOPPING));
    }

    @Override
    public void onProgress() {
        try {
            while (!isInputEnded && call.getUnsentBytes() <= MAX_UNSENT_BYTES) {
                ClientFrame frame = call.pollMessage(ClientFrame.getDefaultInstance());
                if (frame == null) break;
                handleFrame(frame);
            }
            if (call.isInputExhausted()) endInput(null);
        } catch (ApiException e) {
            endInput(e.getProblem());
        }
    }

    @Override
    public void onClosed() {
        isInputEnded = true;
        isOutputEnded = true;
        gatewayLoop.execute(gatewayLink::notifyClosed);
    }

    private void handleFrame(ClientFrame frame) {
        if (frame.getRequestsCount() > ClientLimits.MAX_ELEMENT_COUNT) {
            throw ApiException.createInvalidArgument("a frame has " + frame.getRequestsCount()
                    + " requests; the limit is " + ClientLimits.MAX_ELEMENT_COUNT);
        }
        Problem problem = gatewayAccess.accessControl.findRevocation(principal);
        if (problem == null) problem = UnknownFields.findAtTopLevel(frame);
        if (problem == null) problem = UnknownFields.findAtTopLevel(frame.getSubscription());
        if (problem != null) throw new ApiException(problem);

        unansweredCount += frame.getRequestsCount();
        ClientFrame validFrame = refuseUnknownFields(frame);
        gatewayLoop.runInRole(() -> gatewayLink.deliverFrame(validFrame));
    }

    /** Answers the requests that have unknown fields, and returns {@code frame} without them. */
    private ClientFrame refuseUnknownFields(ClientFrame frame) {
        if (Iterables.all(frame.getRequestsList(), request -> UnknownFields.findInRequest(request) == null))
            return frame;
        ClientFrame.Builder accepted = frame.toBuilder().clearRequests();
        ServerFrame.Builder refusals = ServerFrame.newBuilder();
        for (Request request : frame.getRequestsList()) {
            Problem problem = UnknownFields.findInRequest(request);
            if (problem == null) accepted.addRequests(request);
            else
                refusals.addResponses(
                        Response.newBuilder().setId(request.getId()).setProblem(problem));
        }
        sendFrame(refusals.build());
        return accepted.build();
    }

    private void sendFrame(ServerFrame frame) {
        if (isOutputEnded) return;
        // The gateway sends a frame at least every 500 ms, so this also ends an idle stream.
        Problem revocation = gatewayAccess.accessControl.findRevocation(principal);
        if (revocation != null) {
            finalProblem = revocation;
            endOutput();
            return;
        }
        if (frame.hasProblem()) finalProblem = frame.getProblem();
        unansweredCount -= frame.getResponsesCount();
        call.sendMessage(frame);
        if (isInputEnded && unansweredCount == 0) endOutput();
    }

    /** Stops reading. The stream ends, with {@code problem} if not null, once its requests are answered. */
    private void endInput(@Nullable Problem problem) {
        if (isInputEnded) return;
        isInputEnded = true;
        finalProblem = problem;
        call.discardInput();
        // The gateway first reacts to the last frames, for example to an invalid subscription.
        gatewayLoop.executeAfterFlush(() -> {
            if (unansweredCount == 0) endOutput();
        });
    }

    private void endOutput() {
        if (isOutputEnded) return;
        isInputEnded = true;
        isOutputEnded = true;
        call.discardInput();
        gatewayLoop.execute(gatewayLink::notifyClosed);
        if (finalProblem == null) call.sendStatus(Status.OK);
        else call.sendProblem(finalProblem);
    }

    /** The stream as the gateway sees it. */
    private final class GatewayLink implements Link<ServerFrame> {
        private @Nullable LinkListener<ClientFrame> listener;

        void open() {
            Gateway gateway = gatewayAccess.getAvailableGateway(gatewayLoop);
            if (gateway != null) {
                listener = gateway.acceptClient(principal, this);
                return;
            }
            finalProblem = gatewayAccess.getUnavailableProblem();
            endOutput();
        }

        void deliverFrame(ClientFrame frame) {
            if (listener != null) listener.onFrame(frame);
        }

        void notifyClosed() {
            LinkListener<ClientFrame> receiver = listener;
            listener = null;
            if (receiver != null) receiver.onClosed();
        }

        @Override
        public void send(ServerFrame frame) {
            sendFrame(frame);
        }

        @Override
        public boolean isWritable() {
            return call.getUnsentBytes() <= MAX_WRITABLE_BYTES;
        }

        @Override
        public void limitInputWindow(int maxBytes) {
            call.limitInputWindow(maxBytes);
        }

        @Override
        public void close() {
            listener = null;
            endOutput();
        }
    }
}
