package io.fenceq.client.connection;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import io.fenceq.protocol.Link;
import io.fenceq.protocol.LinkListener;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.FenceqGrpc;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.ServerFrame;
import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Headers;
import io.grpc.netty.shaded.io.netty.handler.ssl.NotSslRecordException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Base64;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One OpenStream call: gRPC's headers, messages and trailers on a stream of a {@link BrokerChannel}. */
final class GrpcLink implements Link<ClientFrame>, Http2StreamListener {
    private static final Logger logger = LoggerFactory.getLogger(GrpcLink.class);

    private static final String PATH = "/" + FenceqGrpc.SERVICE_NAME + "/OpenStream";
    private static final String CONTENT_TYPE = "application/grpc";

    /** Each message follows a compression flag, which is 0, and its length in 4 bytes. */
    private static final int PREFIX_BYTES = 5;

    private static final int MAX_MESSAGE_BYTES = 256 << 20;

    private final int streamId;

    private final BrokerChannel channel;
    private final LinkListener<ServerFrame> listener;
    private @Nullable Http2Headers unsentHeaders;
    private ByteString unsentData = ByteString.EMPTY;
    private long sendWindowChangeBytes;
    private int receivedBytesSinceUpdate;

    /** The prefix of the next message, of which {@link #filledBytes} have arrived while {@link #message} is null. */
    private long prefix;

    private byte @Nullable [] message;
    private int filledBytes;
    private boolean wasAccepted;
    private boolean needsWritableCall = true;

    /** The listener gets no further call. */
    private boolean isClosed;

    private boolean isOutputEnded;

    private GrpcLink(BrokerChannel channel, Http2Headers headers, LinkListener<ServerFrame> listener) {
        this.channel = channel;
        this.listener = listener;
        unsentHeaders = headers;
        streamId = channel.addLink(this);
    }

    static GrpcLink open(BrokerChannel channel, ChannelSecurity security, LinkListener<ServerFrame> listener) {
        Http2Headers headers = new DefaultHttp2Headers(/* validate= */ false)
                .method("POST")
                .scheme(security.tlsContext() == null ? "http" : "https")
                .authority(channel.address)
                .path(PATH)
                .add("content-type", CONTENT_TYPE)
                .add("te", "trailers");
        security.headerSupplier().get().forEach(headers::add);
        var link = new GrpcLink(channel, headers, listener);
        link.writeFrames();
        return link;
    }

    @Override
    public void send(ClientFrame frame) {
        if (isClosed) return;
        int messageBytes = frame.getSerializedSize();
        byte[] bytes = new byte[PREFIX_BYTES + messageBytes];
        ByteBuffer.wrap(bytes).putInt(1, messageBytes);
        try {
            frame.writeTo(CodedOutputStream.newInstance(bytes, PREFIX_BYTES, messageBytes));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        unsentData = unsentData.concat(UnsafeByteOperations.unsafeWrap(bytes));
        writeFrames();
    }

    @Override
    public boolean isWritable() {
        boolean isWritable = unsentData.size() < BrokerSocket.MAX_UNSENT_BYTES && channel.isWritable();
        needsWritableCall |= !isWritable;
        return isWritable;
    }

    @Override
    public void close() {
        if (isClosed) return;
        isClosed = true;
        writeFrames();
        channel.recordClosedLink();
    }

    @Override
    public boolean isClosed() {
        return isClosed;
    }

    @Override
    public void addSendWindow(int byteCount) {
        sendWindowChangeBytes += byteCount;
    }

    private void writeFrames() {
        while (writeNextFrame()) {}
    }

    /** Returns false if there is no further output, or flow control allows none. */
    @Override
    public boolean writeNextFrame() {
        if (isOutputEnded || !channel.isConnected()) return false;
        if (unsentHeaders != null) {
            channel.writeHeaders(streamId, unsentHeaders);
            unsentHeaders = null;
            return true;
        }
        int byteCount = Math.min(unsentData.size(), channel.getMaxDataBytes(sendWindowChangeBytes));
        isOutputEnded = isClosed && byteCount == unsentData.size();
        if (byteCount == 0 && !isOutputEnded) return false;
        ByteString data = unsentData.substring(0, byteCount);
        unsentData = unsentData.substring(byteCount);
        sendWindowChangeBytes -= byteCount;
        channel.writeData(streamId, data, isOutputEnded);
        return true;
    }

    @Override
    public void notifyIfWritable() {
        if (isClosed || !needsWritableCall || !isWritable()) return;
        needsWritableCall = false;
        listener.onWritable();
    }

    @Override
    public void notifyBytesReceived() {
        if (!isClosed) listener.onBytesReceived();
    }

    /** {@code frameBytes} is the size of {@code data} and its padding. */
    @Override
    public void handleData(ByteBuf data, int frameBytes, boolean isLast) {
        receivedBytesSinceUpdate = channel.updateReceiveWindow(streamId, receivedBytesSinceUpdate + frameBytes);
        try {
            while (data.isReadable() && !isClosed) readMessage(data);
            if (isLast) endCall("it has no trailers", null, !isOutputEnded);
        } catch (InvalidProtocolBufferException e) {
            endCall(e.getMessage(), null, /* needsReset= */ true);
        }
    }

    private void readMessage(ByteBuf data) throws InvalidProtocolBufferException {
        byte[] bytes = message;
        if (bytes == null) {
            prefix = prefix << Byte.SIZE | data.readUnsignedByte();
            if (++filledBytes < PREFIX_BYTES) return;
            if (prefix > MAX_MESSAGE_BYTES)
                throw new InvalidProtocolBufferException(
                        "a message is compressed or exceeds " + MAX_MESSAGE_BYTES + " bytes");
            bytes = new byte[(int) prefix];
            prefix = 0;
            filledBytes = 0;
        }
        int byteCount = Math.min(data.readableBytes(), bytes.length - filledBytes);
        data.readBytes(bytes, filledBytes, byteCount);
        filledBytes += byteCount;
        if (filledBytes < bytes.length) {
            message = bytes;
            return;
        }
        message = null;
        filledBytes = 0;
        ServerFrame frame = ServerFrame.parseFrom(bytes);
        wasAccepted = true;
        // Behind a load balancer, only a new connection can reach another broker.
        if (frame.getGoAway() || frame.getSlow()) channel.retire();
        listener.onFrame(frame);
    }

    @Override
    public void handleHeaders(Http2Headers headers, boolean isLast) {
        if (isLast) {
            endCall("grpc-status " + headers.get("grpc-status"), findProblem(headers), !isOutputEnded);
        } else if (!String.valueOf(headers.get("content-type")).startsWith(CONTENT_TYPE)) {
            endCall("the response with the status " + headers.status() + " is not gRPC", null, /* needsReset= */ true);
        }
    }

    @Override
    public void handleReset(long errorCode) {
        endCall("it was reset with the HTTP/2 error " + errorCode, null, /* needsReset= */ false);
    }

    /** The connection has ended. */
    @Override
    public void handleFailure(Throwable cause) {
        Problem problem = null;
        for (Throwable failure : Throwables.getCausalChain(cause)) {
            if (problem != null || !(failure instanceof SSLException)) continue;
            // The message of NotSslRecordException may quote the input.
            String reason = failure instanceof NotSslRecordException
                    ? "the broker does not use TLS"
                    : Throwables.getRootCause(failure).getMessage();
            problem = Problems.create(ErrorCode.UNAVAILABLE, "TLS failed: " + reason);
        }
        endCall(problem == null ? cause.toString() : problem.getDetail(), problem, /* needsReset= */ false);
    }

    private @Nullable Problem findProblem(Http2Headers trailers) {
        CharSequence encoded = trailers.get(Problems.TRAILER.name());
        if (encoded == null) return null;
        try {
            Problem problem = Problem.parseFrom(Base64.getDecoder().decode(encoded.toString()));
            // The token that opened this stream has ended. The next stream may present its successor.
            return wasAccepted && problem.getCode() == ErrorCode.UNAUTHENTICATED ? null : problem;
        } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
            return null;
        }
    }

    private void endCall(@Nullable String reason, @Nullable Problem problem, boolean needsReset) {
        isOutputEnded = true;
        unsentData = ByteString.EMPTY;
        channel.removeLink(streamId, needsReset);
        if (isClosed) return;
        logger.debug("The stream to {} ended: {}", channel.address, reason);
        if (problem != null)
            listener.onFrame(ServerFrame.newBuilder().setProblem(problem).build());
        if (isClosed) return;
        isClosed = true;
        listener.onClosed();
    }
}
