package io.fenceq.broker.connection;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.fenceq.broker.access.AccessControl;
import io.fenceq.broker.call.CallGate;
import io.fenceq.broker.call.GatewayAccess;
import io.fenceq.broker.http.ClientConnection;
import io.fenceq.broker.http.ConnectionBudget;
import io.fenceq.broker.http.Exchange;
import io.fenceq.broker.runtime.RoleLoop;
import io.fenceq.broker.runtime.StoreQueueingMeter;
import io.fenceq.core.common.MemoryBudget;
import io.fenceq.core.gateway.Gateway;
import io.fenceq.protocol.v1.Request;
import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** One SQS action can make hundreds of calls with large responses. */
class AnsweredCallMemoryTest {
    private final CountDownLatch answer = new CountDownLatch(1);

    @Test
    @Timeout(60)
    void openExchangeRetainsNoResponse() throws Exception {
        var eventLoop = new DefaultEventLoop();
        try {
            var channel = new EmbeddedChannel(/* register= */ false, /* hasDisconnect= */ false) {
                @Override
                protected boolean isCompatible(EventLoop loop) {
                    return true;
                }

                @Override
                public void runPendingTasks() {}
            };
            eventLoop.register(channel).sync();
            var exchange = new CompletableFuture<Exchange>();
            WeakReference<?> response = eventLoop
                    .submit(() -> {
                        var connection = new ClientConnection(
                                channel,
                                /* isTls= */ false,
                                new MemoryBudget(1 << 20),
                                ConnectionBudget.createBudgets(8 << 20, 1));
                        channel.pipeline()
                                .addLast(new Http1Handler(connection, exchange::complete))
                                .fireChannelRead(new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/"));
                        return submitRequest(exchange.join());
                    })
                    .get();
            answer.await();
            assertFalse(eventLoop.submit(() -> exchange.join().isEnded()).get());
            System.gc();

            assertNull(response.get());
        } finally {
            eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
        }
    }

    private WeakReference<?> submitRequest(Exchange exchange) {
        var callGate = new CallGate(() -> false);
        callGate.open();
        var loop = new RoleLoop<Gateway>(exchange.getEventLoop(), new StoreQueueingMeter(), Assertions::fail);
        var access = new GatewayAccess(
                List.of(loop), new AccessControl(null), callGate, Duration.ZERO, new MemoryBudget(1 << 20));
        var response = access.submitRequest(exchange, Request.getDefaultInstance());
        var unused = response.thenRun(answer::countDown);
        return new WeakReference<>(response);
    }
}
