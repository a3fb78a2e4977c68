package io.fenceq.client;

import static java.util.Objects.requireNonNull;

import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.ServerFrame;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one stream open to one of several brokers, and batches requests into its frames. Nothing is written before the
 * broker's first frame, so a request that waited for an unreachable broker is known not to have been applied.
 */
final class BrokerConnection {
    /** The events of the current stream, other than responses. */
    interface Observer {
        /** The broker sent its first frame on a new stream. */
        default void onStreamReady() {}

        /** The stream is no longer current: {@link #onFrame} gets none of its later frames. */
        default void onStreamEnded() {}

        default void onFrame(ServerFrame frame) {}

        /** The broker refused the stream with a problem that is not retryable. */
        default void onStreamRefused(Problem problem) {}

        /** Adds fields to an outgoing frame, and returns whether it must be sent even without requests. */
        default boolean fillFrame(ClientFrame.Builder frame) {
            return false;
        }

        default void onTick() {}
    }

    static final int MAX_REQUEST_BYTES = 4 << 20;

    private static final Logger logger = LoggerFactory.getLogger(BrokerConnection.class);

    /** Silence is counted in ticks, not in time, so a pause of this process counts as one tick. */
    private static final long TICK_MILLIS = 250;

    private static final int MAX_SILENT_TICKS = 4;
    private static final int MAX_CONNECTING_TICKS = 12;

    /** A broker that has answered only with retryable problems for this long may be cut off from the store. */
    private static final int MAX_FAILING_TICKS = 20;

    /** The home address is tried after a random time of between one and two times this. */
    private static final int MIN_TICKS_BEFORE_RETURN = 20;

    private static final long RESPONSE_TIMEOUT_MILLIS = 15_000;
    private static final long INITIAL_RECONNECT_MILLIS = 20;
    private static final long MAX_RECONNECT_MILLIS = 1_000;
    private static final int MAX_FRAME_BYTES = 1 << 20;
    private static final int MAX_FRAME_REQUESTS = 1_000;

    private final ClientEnvironment environment;
    private final List<String> addresses;
    private final Observer observer;
    private final Runnable flushAction = this::flush;
    private final ArrayDeque<Exchange> unsentExchanges = new ArrayDeque<>();

    /** The current and the next stream, and earlier ones that received go_away and still owe responses. */
    private final List<BrokerStream> streams = new ArrayList<>(2);

    private @Nullable BrokerStream currentStream;
    /** Opened after go_away. The current stream carries the requests until this one has a frame or has failed. */
    private @Nullable BrokerStream nextStream;

    /** Tries the home address while another is in use. It becomes the next stream if the broker accepts it. */
    private @Nullable BrokerStream homeStream;

    private boolean isReady;
    private boolean isStarted;
    private boolean isClosed;
    private boolean isFlushScheduled;
    private boolean isOutageLogged;
    private String latestRefusal = "";
    private int addressIndex;
    /** Clients return to their first address, because a restarted broker would otherwise stay without any. */
    private int homeAddressIndex;

    private int remainingTicksBeforeReturn;
    private long lastRequestId;

    /** The number of streams opened since one last stayed ready until a tick. */
    private int connectCount;

    /** Ticks since the first retryable problem that no other response followed, or -1. */
    private int failingTickCount = -1;

    BrokerConnection(ClientEnvironment environment, ClientOptions options, Observer observer) {
        this.environment = environment;
        this.addresses = options.getAddresses();
        String preferredAddress = options.getPreferredAddress();
        this.addressIndex = preferredAddress != null
                ? addresses.indexOf(preferredAddress)
                : environment.getRandom().nextInt(addresses.size());
        this.homeAddressIndex = addressIndex;
        this.observer = observer;
    }

    /** Connects, unless already started. */
    void start() {
        if (isStarted) return;
        isStarted = true;
        openStream();
        environment.schedule(TICK_MILLIS, this::runTick);
    }

    /** Closes all streams and abandons their exchanges. */
    void close() {
        isClosed = true;
        isReady = false;
        currentStream = null;
        nextStream = null;
        homeStream = null;
        streams.forEach(BrokerStream::close);
        streams.clear();
        unsentExchanges.clear();
    }

    void send(Exchange exchange) {
        if (isClosed) return;
        start();
        unsentExchanges.add(exchange);
        scheduleFlush();
    }

    /** Sends a frame after the actions already queued, which can add to it. */
    void scheduleFlush() {
        if (isFlushScheduled || !isReady) return;
        isFlushScheduled = true;
        environment.execute(flushAction);
    }

    private void flush() {
        isFlushScheduled = false;
        BrokerStream stream = currentStream;
        if (stream == null || !isReady) return;
        long nowMillis = environment.getTimeMillis();
        do {
            ClientFrame.Builder frame = ClientFrame.newBuilder();
            addRequests(frame, stream, nowMillis);
            if (observer.fillFrame(frame) || frame.getRequestsCount() > 0) stream.send(frame.build());
        } while (!unsentExchanges.isEmpty());
    }

    private void addRequests(ClientFrame.Builder frame, BrokerStream stream, long nowMillis) {
        int frameBytes = 0;
        while (!unsentExchanges.isEmpty() && frame.getRequestsCount() < MAX_FRAME_REQUESTS) {
            Exchange exchange = unsentExchanges.element();
            if (exchange.isAbandoned()) {
                unsentExchanges.remove();
                continue;
            }
            Request request = exchange.request.setId(++lastRequestId).build();
            int requestBytes = request.getSerializedSize();
            if (frameBytes > 0 && frameBytes + requestBytes > MAX_FRAME_BYTES) return;
            unsentExchanges.remove();
            if (requestBytes > MAX_REQUEST_BYTES) {
                // The broker would close the stream, and with it the other requests.
                String detail = "the request has " + requestBytes + " bytes; the limit is " + MAX_REQUEST_BYTES;
                exchange.onResponse(Problems.createResponse(ErrorCode.PAYLOAD_TOO_LARGE, detail), false);
                continue;
            }
            long timeoutMillis = RESPONSE_TIMEOUT_MILLIS
                    + Math.max(0, request.getLeaseTasks().getWaitMillis());
            exchange.deadlineMillis = Math.min(exchange.deadlineMillis, nowMillis + timeoutMillis);
            exchange.onSent(request);
            stream.addExchange(request.getId(), exchange);
            frame.addRequests(request);
            frameBytes += requestBytes;
        }
    }

    void handleFrame(BrokerStream stream, ServerFrame frame) {
        if (stream == homeStream) {
            if (!isAwayFromHome() || frame.getGoAway() || frame.hasProblem()) {
                closeStream(stream, "it is not needed");
                return;
            }
            addressIndex = homeAddressIndex;
            nextStream = stream;
            homeStream = null;
        }
        if (stream == nextStream) switchToNextStream();
        if (stream == currentStream && !isReady && !frame.getGoAway() && !frame.hasProblem()) {
            isReady = true;
            if (isOutageLogged) logger.info("Connected to broker {}", stream.address);
            isOutageLogged = false;
            latestRefusal = "";
            observer.onStreamReady();
            scheduleFlush();
        }
        for (int index = 0; index < frame.getResponsesCount() && !isClosed; index++) {
            Response response = frame.getResponses(index);
            Exchange exchange = stream.removeExchange(response.getId());
            if (exchange == null) continue; // It timed out.
            if (stream == currentStream)
                recordHealth(isServerFailure(response.getProblem().getCode()));
            exchange.onResponse(response, false);
        }
        if (stream == currentStream && isReady) observer.onFrame(frame);
        if (frame.hasProblem()) {
            handleRefusal(stream, frame.getProblem());
            return;
        }
        if (frame.getGoAway() && stream == currentStream) handleGoAway();
        closeIfUnused(stream);
    }

    private void handleGoAway() {
        if (nextStream != null) return;
        if (isReady && connectCount < addresses.size()) {
            addressIndex = selectNextAddressIndex();
            connectCount++;
            nextStream = createStream(addressIndex);
        } else {
            replaceCurrentStream();
        }
    }

    private void switchToNextStream() {
        BrokerStream previousStream = requireNonNull(currentStream);
        currentStream = nextStream;
        nextStream = null;
        isReady = false;
        failingTickCount = -1;
        observer.onStreamEnded();
        closeIfUnused(previousStream);
    }

    private void closeIfUnused(BrokerStream stream) {
        if (stream != currentStream && stream.getExchanges().isEmpty()) closeStream(stream, "it is stopping");
    }

    private static boolean isServerFailure(ErrorCode code) {
        return code == ErrorCode.UNAVAILABLE || code == ErrorCode.OUTCOME_UNKNOWN;
    }

    private void recordHealth(boolean isFailure) {
        failingTickCount = isFailure ? Math.max(0, failingTickCount) : -1;
    }

    private void handleRefusal(BrokerStream stream, Problem problem) {
        latestRefusal = "; " + stream.address + ": " + problem.getDetail();
        boolean isFinal = stream == currentStream && !problem.getRetryable();
        closeStream(stream, problem.getCode() + ": " + problem.getDetail());
        if (!isFinal) return;
        Response response = Response.newBuilder().setProblem(problem).build();
        removeExpired(unsentExchanges, Long.MAX_VALUE).forEach(exchange -> exchange.onResponse(response, false));
        observer.onStreamRefused(problem);
    }

    void closeStream(BrokerStream stream, String reason) {
        if (!streams.remove(stream)) return;
        stream.close();
        if (stream == homeStream) homeStream = null;
        if (nextStream != null && (stream == nextStream || stream == currentStream)) switchToNextStream();
        if (stream == currentStream) {
            if (!isOutageLogged) logger.warn("No connection to broker {}: {}; reconnecting", stream.address, reason);
            isOutageLogged = true;
            replaceCurrentStream();
        }
        Response response = Problems.createResponse(
                ErrorCode.OUTCOME_UNKNOWN, "no response from broker " + stream.address + ": " + reason);
        removeExpired(stream.getExchanges(), Long.MAX_VALUE).forEach(exchange -> exchange.onResponse(response, true));
    }

    /** Tries each other address at once, and then backs off. */
    private void replaceCurrentStream() {
        currentStream = null;
        isReady = false;
        failingTickCount = -1;
        addressIndex = selectNextAddressIndex();
        int roundCount = connectCount / addresses.size();
        if (roundCount == 0) {
            openStream();
        } else {
            environment.schedule(
                    RetryPolicy.computeBackoffMillis(
                            environment.getRandom(), INITIAL_RECONNECT_MILLIS, MAX_RECONNECT_MILLIS, roundCount - 1),
                    this::openStream);
        }
        observer.onStreamEnded();
    }

    /** The first choice is random, so that the clients of a stopped broker spread over all others. */
    private int selectNextAddressIndex() {
        boolean isRandom = connectCount == 0 && addresses.size() > 1;
        int step = isRandom ? environment.getRandom().nextInt(1, addresses.size()) : 1;
        return (addressIndex + step) % addresses.size();
    }

    private void openStream() {
        if (isClosed) return;
        connectCount++;
        currentStream = createStream(addressIndex);
    }

    private BrokerStream createStream(int index) {
        var stream = new BrokerStream(this, environment, addresses.get(index));
        streams.add(stream);
        return stream;
    }

    private void runTick() {
        if (isClosed) return;
        environment.schedule(TICK_MILLIS, this::runTick);
        if (isReady && nextStream == null) connectCount = 0;
        long nowMillis = environment.getTimeMillis();
        for (BrokerStream stream : List.copyOf(streams)) checkStream(stream, nowMillis);
        for (Exchange exchange : removeExpired(unsentExchanges, nowMillis)) {
            String detail = "no broker was reachable at " + String.join(",", addresses) + latestRefusal;
            exchange.onResponse(Problems.createResponse(ErrorCode.UNAVAILABLE, detail), false);
        }
        if (isClosed) return;
        if (isAwayFromHome() && homeStream == null) countTickBeforeReturn();
        observer.onTick();
    }

    private boolean isAwayFromHome() {
        return isReady && nextStream == null && addressIndex != homeAddressIndex;
    }

    private void countTickBeforeReturn() {
        if (remainingTicksBeforeReturn == 0) {
            remainingTicksBeforeReturn =
                    environment.getRandom().nextInt(MIN_TICKS_BEFORE_RETURN, 2 * MIN_TICKS_BEFORE_RETURN);
        } else if (--remainingTicksBeforeReturn == 0) {
            homeStream = createStream(homeAddressIndex);
        }
    }

    private void checkStream(BrokerStream stream, long nowMillis) {
        for (Exchange exchange : removeExpired(stream.getExchanges(), nowMillis)) {
            if (stream == currentStream) recordHealth(true);
            String detail = "broker " + stream.address + " did not respond in time";
            exchange.onResponse(Problems.createResponse(ErrorCode.OUTCOME_UNKNOWN, detail), false);
        }
        boolean isCurrent = stream == currentStream;
        int maxSilentTicks = (isCurrent && !isReady) || stream == nextStream ? MAX_CONNECTING_TICKS : MAX_SILENT_TICKS;
        if (stream.countSilentTick() > maxSilentTicks) {
            closeStream(stream, "it sent nothing for " + maxSilentTicks * TICK_MILLIS + " ms");
        } else if (isCurrent
                && addresses.size() > 1
                && failingTickCount >= 0
                && ++failingTickCount > MAX_FAILING_TICKS) {
            closeStream(stream, "it served no request for " + MAX_FAILING_TICKS * TICK_MILLIS + " ms");
            // This broker accepts streams, so a return to it would succeed while it still serves nothing.
            if (stream.address.equals(addresses.get(homeAddressIndex))) homeAddressIndex = addressIndex;
        }
    }

    private static List<Exchange> removeExpired(Collection<Exchange> exchanges, long nowMillis) {
        if (exchanges.isEmpty()) return List.of();
        Predicate<Exchange> isExpired = exchange -> exchange.deadlineMillis <= nowMillis;
        List<Exchange> expired = exchanges.stream().filter(isExpired).toList();
        if (!expired.isEmpty()) exchanges.removeIf(isExpired);
        return expired;
    }
}
