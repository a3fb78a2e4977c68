package io.fenceq.broker.connection;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.fenceq.broker.http.CallerClass;
import io.fenceq.broker.http.ClientConnection;
import io.fenceq.broker.http.ConnectionBudget;
import io.fenceq.broker.http.Exchange;
import io.fenceq.broker.http.HttpResponses;
import io.fenceq.broker.problem.ApiException;
import io.fenceq.core.common.MemoryBudget;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The server's end of a connection, without a socket and on a virtual clock. */
public final class TestConnection {
    static final int MAX_BODY_BYTES = 100;
    static final int BUFFER_BUDGET_BYTES = 8 << 20;

    public final EmbeddedChannel channel = new EmbeddedChannel();
    final MemoryBudget inputBudget = new MemoryBudget(1 << 20);
    final Map<CallerClass, ConnectionBudget> budgets = ConnectionBudget.createBudgets(BUFFER_BUDGET_BYTES, 1);

    /** Services that need no token. The callers of all other paths are authenticated. */
    final Map<String, Consumer<Exchange>> publicServicesByPath = new HashMap<>();

    public final List<Exchange> exchanges = new ArrayList<>();

    /** The paths /echo, /refuse, /fail and /stream do as they say. Others are left for the test to answer. */
    public TestConnection() {
        channel.freezeTime();
        var connection = new ClientConnection(channel, /* isTls= */ false, inputBudget, budgets);
        channel.pipeline()
                .addLast(
                        new InputMeter(connection),
                        new ReadThrottle(connection, new ReadThrottle.Schedule()),
                        new ProtocolDetector(connection, this::serveExchange),
                        FailureHandler.INSTANCE);
    }

    public void sendText(String text) {
        channel.writeInbound(Unpooled.copiedBuffer(text, UTF_8));
    }

    public ByteBuf readOutput() {
        channel.runPendingTasks();
        ByteBuf output = Unpooled.buffer();
        for (ByteBuf part; (part = channel.readOutbound()) != null; part.release()) output.writeBytes(part);
        return output;
    }

    long getHeldBytes(CallerClass callerClass) {
        return budgets.get(callerClass).getUsedBytes();
    }

    public void advanceTime(Duration duration) {
        for (long second = 0; second < duration.toSeconds(); second++) {
            channel.advanceTimeBy(1, SECONDS);
            channel.runPendingTasks();
        }
    }

    private void serveExchange(Exchange exchange) {
        exchanges.add(exchange);
        publicServicesByPath
                .getOrDefault(exchange.path, this::serveAuthenticated)
                .accept(exchange);
    }

    private void serveAuthenticated(Exchange exchange) {
        exchange.setCallerClass(CallerClass.AUTHENTICATED);
        switch (exchange.path) {
            case "/echo" ->
                exchange.readBody(
                        MAX_BODY_BYTES, body -> exchange.sendResponse(HttpResponses.createJsonResponse(body)));
            case "/refuse" -> throw ApiException.createInvalidArgument("refused");
            case "/fail" -> throw new IllegalStateException("SECRET");
            case "/stream" -> exchange.disableTimeout();
            default -> exchange.readBody(MAX_BODY_BYTES, body -> {});
        }
    }
}
