package io.fenceq.broker.connection;

import io.fenceq.broker.http.ClientConnection;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/** The first handler of each pipeline. It charges the connection, and what each read leaves in the later handlers. */
final class InputMeter extends ChannelInboundHandlerAdapter {
    private final ClientConnection connection;

    InputMeter(ClientConnection connection) {
        this.connection = connection;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        connection.chargeOverhead();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        connection.addUndecodedBytes(((ByteBuf) message).readableBytes());
        context.fireChannelRead(message);
        connection.chargeOverhead();
    }
}
