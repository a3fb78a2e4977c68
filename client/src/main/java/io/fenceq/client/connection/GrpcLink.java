package io.fenceq.client.connection;

import com.google.common.base.Throwables;
import io.fenceq.protocol.Link;
import io.fenceq.protocol.LinkListener;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.FenceqGrpc;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.ServerFrame;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.netty.shaded.io.netty.handler.ssl.NotSslRecordException;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One OpenStream call. The channel's executor is the environment's thread. */
final class GrpcLink extends ClientCall.Listener<ServerFrame> implements Link<ClientFrame> {
    private static final Logger logger = LoggerFactory.getLogger(GrpcLink.class);

    /** Beyond this, requests wait in their connection, where they can still expire unsent. */
    private static final int MAX_UNSENT_BYTES = 1 << 20;

    private final BrokerChannel channel;
    private final ClientCall<ClientFrame, ServerFrame> call;

    private final LinkListener<ServerFrame> listener;
    private boolean wasAccepted;
    private boolean isClosed;

    private GrpcLink(BrokerChannel channel, LinkListener<ServerFrame> listener) {
        this.channel = channel;
        this.call = channel.grpcChannel.newCall(
                FenceqGrpc.getOpenStreamMethod(), CallOptions.DEFAULT.withOnReadyThreshold(MAX_UNSENT_BYTES));

        this.listener = listener;
    }

    static GrpcLink open(BrokerChannel channel, Metadata headers, LinkListener<ServerFrame> listener) {
        FrameLogFilter.install();
        var link = new GrpcLink(channel, listener);
        channel.addStream(listener);
        link.call.start(link, headers);
        link.call.request(Integer.MAX_VALUE);
        return link;
    }

    @Override
    public void send(ClientFrame frame) {
        if (!isClosed) call.sendMessage(frame);
    }

    @Override
    public boolean isWritable() {
        return call.isReady();
    }

    @Override
    public void onReady() {
        if (!isClosed) listener.onWritable();
    }

    @Override
    public void close() {
        if (isClosed) return;
        isClosed = true;
        call.halfClose();
        channel.removeStream(listener, /* hasCallEnded= */ false);
    }

    @Override
    public void onMessage(ServerFrame frame) {
        wasAccepted = true;
        // Behind a load balancer, only a new connection can reach another broker.
        if (frame.getGoAway() || frame.getSlow()) channel.retire();
        if (!isClosed) listener.onFrame(frame);
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
        channel.removeStream(listener, /* hasCallEnded= */ true);
        if (isClosed) return;
        logger.debug("The stream to {} ended: {}", channel.grpcChannel.authority(), status);
        Problem problem = findProblem(status, trailers);
        if (problem != null)
            listener.onFrame(ServerFrame.newBuilder().setProblem(problem).build());
        if (isClosed) return;
        isClosed = true;
        listener.onClosed();
    }

    private @Nullable Problem findProblem(Status status, Metadata trailers) {
        if (status.getCause() instanceof SSLException failure) {
            // The message of NotSslRecordException may quote the input.
            String reason = failure instanceof NotSslRecordException
                    ? "the broker does not use TLS"
                    : Throwables.getRootCause(failure).getMessage();
            return Problems.create(ErrorCode.UNAVAILABLE, "TLS failed: " + reason);
        }
        Problem problem = trailers.get(Problems.TRAILER);
        // The token that opened this stream has ended. The next stream may present its successor.
        return wasAccepted && problem != null && problem.getCode() == ErrorCode.UNAUTHENTICATED ? null : problem;
    }
}
