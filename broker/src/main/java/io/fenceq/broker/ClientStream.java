package io.fenceq.broker;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.linecorp.armeria.common.HttpResponseWriter;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.fenceq.core.BrokerCore;
import io.fenceq.core.access.Principal;
import io.fenceq.protocol.Link;
import io.fenceq.protocol.LinkListener;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.ServerFrame;
import io.netty.channel.EventLoop;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Connects one OpenStream call to the core, and stops reading while the core or the client is behind. It runs on the
 * connection's event loop, except for {@link CoreLink}.
 */
final class ClientStream implements Http2Call.Listener {
    /** After this much input, reading pauses until the core has processed it. */
    private static final int MAX_UNPROCESSED_BYTES = 1 << 20;

    /** Reading pauses while more output than this is waiting for the client. */
    private static final int MAX_UNSENT_BYTES = 256 << 10;

    /** The core leases no further task to a worker that is this far behind its output. */
    private static final int MAX_WRITABLE_BYTES = 2 << 20;

    /** The memory that a parsed frame or request takes beyond its encoding. */
    private static final int MESSAGE_OVERHEAD_BYTES = 128;

    private final EventLoop eventLoop;
    private final Http2Call call;
    private final HttpResponseWriter response;
    private final CoreAccess coreAccess;
    private final Principal principal;
    private final CoreAccess.HandOff handOff;
    private final CoreLink coreLink = new CoreLink();

    /** Read by the core thread. */
    private volatile boolean isWritable = true;

    private long unprocessedBytes;
    private int unansweredCount;
    private boolean isInputEnded;
    private boolean isOutputEnded;
    private @Nullable Problem finalProblem;
    private @Nullable Future<?> closeTimer;

    ClientStream(ServiceRequestContext context, Http2Call call, HttpResponseWriter response, CoreAccess coreAccess) {
        this.eventLoop = context.eventLoop().withoutContext();
        this.call = call;
        this.response = response;
        this.coreAccess = coreAccess;
        this.principal = coreAccess.accessControl.getPrincipal(context);
        this.handOff = coreAccess.getHandOff(context);
    }

    void start() {
        if (!isOutputEnded) handOff.toCore().execute(coreLink::open);
        call.setListener(this);
    }

    /** May be called on any thread. */
    void endForShutdown() {
        eventLoop.execute(() -> endInput(CoreAccess.STOPPING));
    }

    @Override
    public void onProgress() {
        updateWritability();
        try {
            while (!isInputEnded
                    && unprocessedBytes <= MAX_UNPROCESSED_BYTES
                    && call.getUnsentBytes() <= MAX_UNSENT_BYTES) {
                ClientFrame frame = call.pollFrame();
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
        if (closeTimer != null) closeTimer.cancel(false);
        response.abort();
        handOff.toCore().execute(coreLink::notifyClosed);
    }

    private void handleFrame(ClientFrame frame) {
        if (frame.getRequestsCount() > ClientLimits.MAX_ELEMENT_COUNT) {
            throw ApiException.createInvalidArgument("a frame has " + frame.getRequestsCount()
                    + " requests; the limit is " + ClientLimits.MAX_ELEMENT_COUNT);
        }
        Problem problem = coreAccess.accessControl.findRevocation(principal);
        if (problem == null) problem = UnknownFields.findAtTopLevel(frame);
        if (problem == null) problem = UnknownFields.findAtTopLevel(frame.getSubscription());
        if (problem != null) throw new ApiException(problem);

        unansweredCount += frame.getRequestsCount();
        ClientFrame validFrame = refuseUnknownFields(frame);
        handOff.toCore().execute(() -> coreLink.deliverFrame(validFrame));

        unprocessedBytes += frame.getSerializedSize() + (1L + frame.getRequestsCount()) * MESSAGE_OVERHEAD_BYTES;
        if (unprocessedBytes > MAX_UNPROCESSED_BYTES) {
            handOff.toCore().execute(() -> handOff.fromCore().execute(this::handleInputProcessed));
        }
    }

    /** Answers the requests that have unknown fields, and returns {@code frame} without them. */
    private ClientFrame refuseUnknownFields(ClientFrame frame) {
        if (frame.getRequestsList().stream().allMatch(request -> UnknownFields.findInRequest(request) == null)) {
            return frame;
        }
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

    private void handleInputProcessed() {
        unprocessedBytes = 0;
        onProgress();
    }

    private void sendFrame(ServerFrame frame) {
        if (isOutputEnded) return;
        // The core sends a frame at least every 500 ms, so this also ends an idle stream.
        Problem revocation = coreAccess.accessControl.findRevocation(principal);
        if (revocation != null) {
            finalProblem = revocation;
            endOutput();
            return;
        }
        if (frame.hasProblem()) finalProblem = frame.getProblem();
        unansweredCount -= frame.getResponsesCount();
        call.sendMessage(frame);
        updateWritability();
        if (isInputEnded && unansweredCount == 0) endOutput();
    }

    private void updateWritability() {
        if (isWritable != call.getUnsentBytes() <= MAX_WRITABLE_BYTES) isWritable = !isWritable;
    }

    /** Stops reading. The stream ends, with {@code problem} if not null, once its requests are answered. */
    private void endInput(@Nullable Problem problem) {
        if (isInputEnded) return;
        isInputEnded = true;
        finalProblem = problem;
        call.discardInput();
        // The round trip lets the core first react to the last frames, for example to an invalid subscription.
        handOff.toCore()
                .execute(() -> handOff.fromCore().execute(() -> {
                    if (unansweredCount == 0) endOutput();
                }));
    }

    private void endOutput() {
        if (isOutputEnded) return;
        isInputEnded = true;
        isOutputEnded = true;
        call.discardInput();
        handOff.toCore().execute(coreLink::notifyClosed);
        closeTimer = eventLoop.schedule(call::closeConnection, Http2Call.STALL_TIMEOUT.toNanos(), NANOSECONDS);
        if (response.tryWrite(GrpcProblems.createTrailers(finalProblem))) response.close();
    }

    /** The stream as the core sees it. Core thread only. */
    private final class CoreLink implements Link<ServerFrame> {
        private @Nullable LinkListener<ClientFrame> listener;

        void open() {
            BrokerCore core = coreAccess.getAvailableCore();
            if (core != null) {
                listener = core.acceptClient(principal, this);
                return;
            }
            Problem problem = coreAccess.getUnavailableProblem();
            handOff.fromCore().execute(() -> {
                finalProblem = problem;
                endOutput();
            });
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
            handOff.fromCore().execute(() -> sendFrame(frame));
        }

        @Override
        public boolean isWritable() {
            return isWritable;
        }

        @Override
        public void close() {
            listener = null;
            handOff.fromCore().execute(ClientStream.this::endOutput);
        }
    }
}
