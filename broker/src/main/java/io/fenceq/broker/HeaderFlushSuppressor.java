package io.fenceq.broker;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;

/** Sends the headers of an HTTP/1 response with its body. Armeria flushes after each, which costs two system calls. */
final class HeaderFlushSuppressor extends ChannelOutboundHandlerAdapter {
    private boolean isBodyExpected;

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The future is the caller's promise.
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        isBodyExpected = message instanceof HttpResponse response
                && !(message instanceof LastHttpContent)
                && HttpUtil.getContentLength(response, 0L) > 0;
        context.write(message, promise);
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        if (!isBodyExpected) context.flush();
    }
}
