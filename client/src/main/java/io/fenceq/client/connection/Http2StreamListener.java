package io.fenceq.client.connection;

import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Headers;

/** What an HTTP/2 connection requires of each of its streams. */
interface Http2StreamListener {
    boolean isClosed();

    /** Returns whether the stream has written a frame. */
    boolean writeNextFrame();

    void addSendWindow(int byteCount);

    void notifyIfWritable();

    void notifyBytesReceived();

    void handleData(ByteBuf data, int frameBytes, boolean isLast);

    void handleHeaders(Http2Headers headers, boolean isLast);

    void handleReset(long errorCode);

    void handleFailure(Throwable cause);
}
