package io.fenceq.broker.call;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fenceq.broker.config.ClientLimits;
import io.fenceq.broker.http.Exchange;
import io.fenceq.core.common.MemoryBudget;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Problem;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Charges each large response of a unary call to the budget for unread output, until it is written. */
final class LargeResponses {
    private static final long ENCODING_RETRY_MILLIS = 5;

    /** JSON can be six times as long as its payload, and is copied once while it is encoded. */
    private static final int MAX_ENCODING_FACTOR = 12;

    private static final Problem OVER_BUDGET =
            Problems.create(ErrorCode.OUTCOME_UNKNOWN, "the broker holds too many large responses");

    private final MemoryBudget outputBudget;
    /** The responses that are encoded or being encoded. The others wait for their turn. */
    private final MemoryBudget encodedBudget;

    private final Map<Exchange, List<Transmission>> transmissionsByExchange = new ConcurrentHashMap<>();

    LargeResponses(MemoryBudget outputBudget) {
        this.outputBudget = outputBudget;
        encodedBudget = new MemoryBudget(outputBudget.getLimitBytes());
    }

    /** Runs {@code encoder} unless the call ends first. Call it on the event loop of {@code exchange}. */
    void sendResponse(Exchange exchange, int messageBytes, Runnable encoder) {
        var transmission = new Transmission(exchange, messageBytes);
        transmissionsByExchange
                .computeIfAbsent(exchange, key -> new ArrayList<>(1))
                .add(transmission);
        exchange.addEndListener(() -> releaseResponses(exchange));
        transmission.encodeWithinBudget(encoder);
    }

    /** An encoder that still waits for its turn never runs. */
    void releaseResponses(Exchange exchange) {
        List<Transmission> transmissions = transmissionsByExchange.remove(exchange);
        if (transmissions != null) transmissions.forEach(Transmission::releaseBytes);
    }

    private final class Transmission {
        private final Exchange exchange;
        private long byteCount;
        private boolean isEncoded;
        private boolean isEnded;
        private @Nullable Future<?> timer;

        Transmission(Exchange exchange, int messageBytes) {
            this.exchange = exchange;
            addBytes(messageBytes);
        }

        void encodeWithinBudget(Runnable encoder) {
            if (isEnded) return;
            long encodingBytes = MAX_ENCODING_FACTOR * byteCount;
            if (!encodedBudget.tryAddBytes(encodingBytes)) {
                timer = exchange.getEventLoop()
                        .schedule(() -> encodeWithinBudget(encoder), ENCODING_RETRY_MILLIS, MILLISECONDS);
                return;
            }
            isEncoded = true;
            encodedBudget.addBytes(byteCount);
            long timeoutMillis = ClientLimits.OVERLOAD_TIMEOUT.toMillis();
            timer = exchange.getEventLoop()
                    .scheduleWithFixedDelay(this::closeIfOverBudget, timeoutMillis, timeoutMillis, MILLISECONDS);
            encoder.run();
            // The response bytes of a gRPC call are 0, and its encoding is as large as the message.
            addBytes(Math.max(byteCount, exchange.getResponseBytes()));
            encodedBudget.addBytes(-encodingBytes);
        }

        void releaseBytes() {
            addBytes(-byteCount);
            isEnded = true;
            if (timer != null) timer.cancel(false);
        }

        private void addBytes(long delta) {
            if (isEnded) return;
            byteCount += delta;
            outputBudget.addBytes(delta);
            if (isEncoded) encodedBudget.addBytes(delta);
        }

        private void closeIfOverBudget() {
            if (!outputBudget.isExceeded()) return;
            if (exchange.isAnswered()) exchange.connection.abort();
            else exchange.sendProblem(OVER_BUDGET);
        }
    }
}
