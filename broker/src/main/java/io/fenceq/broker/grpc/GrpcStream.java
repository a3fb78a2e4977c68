package io.fenceq.broker.grpc;

import com.google.common.collect.Iterables;
import io.fenceq.broker.call.GatewayAccess;
import io.fenceq.broker.codec.UnknownFields;
import io.fenceq.broker.config.ClientLimits;
import io.fenceq.broker.http.Exchange;
import io.fenceq.broker.problem.ApiException;
import io.fenceq.broker.runtime.RoleLoop;
import io.fenceq.core.access.Principal;
import io.fenceq.core.gateway.ClientListener;
import io.fenceq.core.gateway.Gateway;
import io.fenceq.core.gateway.request.SplitFrame;
import io.fenceq.protocol.Link;
import io.fenceq.protocol.LinkListener;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.ServerFrame;
import io.fenceq.protocol.wire.FieldReader;
import io.fenceq.protocol.wire.FieldWriter;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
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
                SplitFrame frame = call.pollDecoded(GrpcStream::splitFrame);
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

    private static SplitFrame splitFrame(byte[] bytes, int offset, int length) {
        return SplitFrame.split(bytes, offset, length, GrpcStream::parseFrame);
    }

    private static ClientFrame parseFrame(byte[] bytes, int offset, int length) {
        return GrpcMessageBuffer.parseMessage(ClientFrame.getDefaultInstance(), bytes, offset, length);
    }

    private void handleFrame(SplitFrame frame) {
        if (frame.countRequests() > ClientLimits.MAX_ELEMENT_COUNT) {
            throw ApiException.createInvalidArgument("a frame has " + frame.countRequests() + " requests; the limit is "
                    + ClientLimits.MAX_ELEMENT_COUNT);
        }
        Problem problem = gatewayAccess.accessControl.findRevocation(principal);
        if (problem == null) problem = UnknownFields.findAtTopLevel(frame.remainder);
        if (problem == null) problem = UnknownFields.findAtTopLevel(frame.remainder.getSubscription());
        if (problem != null) throw new ApiException(problem);

        unansweredCount += frame.countRequests();
        SplitFrame validFrame = refuseUnknownFields(frame);
        gatewayLoop.runInRole(() -> gatewayLink.deliverFrame(validFrame));
    }

    /** Answers the requests that have unknown fields, and returns {@code frame} without them. */
    private SplitFrame refuseUnknownFields(SplitFrame splitFrame) {
        if (splitFrame.remainder.getRequestsCount() == 0
                || Iterables.all(
                        splitFrame.remainder.getRequestsList(),
                        request -> UnknownFields.findInRequest(request) == null)) return splitFrame;
        ClientFrame frame = splitFrame.toMessage();
        ClientFrame.Builder accepted = frame.toBuilder().clearRequests();
        ServerFrame.Builder refusals = ServerFrame.newBuilder();
        for (Request request : frame.getRequestsList()) {
            Problem problem = UnknownFields.findInRequest(request);
            if (problem == null) accepted.addRequests(request);
            else
                refusals.addResponses(
                        Response.newBuilder().setId(request.getId()).setProblem(problem));
        }
        sendFrame(refusals.build(), Unpooled.EMPTY_BUFFER, refusals.getResponsesCount());
        return SplitFrame.of(accepted.build());
    }

    private void sendFrame(ServerFrame frame, ByteBuf fields, int responseCount) {
        if (isOutputEnded) return;
        // The gateway sends a frame at least every 500 ms, so this also ends an idle stream.
        Problem revocation = gatewayAccess.accessControl.findRevocation(principal);
        if (revocation != null) {
            finalProblem = revocation;
            endOutput();
            return;
        }
        if (frame.hasProblem()) finalProblem = frame.getProblem();
        unansweredCount -= responseCount;
        call.sendMessage(frame, fields);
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
        private @Nullable ClientListener listener;

        void open() {
            Gateway gateway = gatewayAccess.getAvailableGateway(gatewayLoop);
            if (gateway != null) {
                listener = gateway.acceptClient(principal, this);
                return;
            }
            finalProblem = gatewayAccess.getUnavailableProblem();
            endOutput();
        }

        void deliverFrame(SplitFrame frame) {
            if (listener != null) listener.onSplitFrame(frame);
        }

        void notifyClosed() {
            LinkListener<ClientFrame> receiver = listener;
            listener = null;
            if (receiver != null) receiver.onClosed();
        }

        @Override
        public void send(ServerFrame frame) {
            sendFrame(frame, Unpooled.EMPTY_BUFFER, frame.getResponsesCount());
        }

        @Override
        public void sendWithFields(ServerFrame frame, FieldWriter fields, long estimatedBytes) {
            int responseCount = frame.getResponsesCount();
            for (var input = new FieldReader(fields.getArray(), 0, fields.size());
                    input.hasRemaining();
                    input.skipValue()) {
                if (input.readFieldNumber() == ServerFrame.RESPONSES_FIELD_NUMBER) responseCount++;
            }
            sendFrame(frame, Unpooled.wrappedBuffer(fields.getArray(), 0, fields.size()), responseCount);
        }

        @Override
        public boolean isWritable() {
            return call.getUnsentBytes() <= MAX_WRITABLE_BYTES;
        }

        @Override
        public long getConnectionId() {
            return call.getConnectionId();
        }

        @Override
        public void limitInputWindow(int maxBytes) {
            call.limitInputWindow(maxBytes);
        }

        @Override
        public void setInputSuspended(boolean isSuspended) {
            call.setInputSuspended(isSuspended);
        }

        @Override
        public void close() {
            listener = null;
            endOutput();
        }
    }
}
