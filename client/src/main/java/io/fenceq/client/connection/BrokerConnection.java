package io.fenceq.client.connection;

import static java.util.Objects.requireNonNull;

import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.BrokerIdentity;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.ServerFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one stream open, to its {@link PreferredBroker} or else to any configured one. Nothing is written before the
 * broker's first frame, so a request that waited for an unreachable broker is known not to have been applied.
 */
public final class BrokerConnection {
    /** The events of the current stream, other than responses. */
    public interface Observer {
        /** The broker sent {@code firstFrame} on a new stream. */
        default void onStreamReady(ServerFrame firstFrame) {}

        /** The stream is no longer current: {@link #onFrame} gets none of its later frames. */
        default void onStreamEnded() {}

        /** The current stream is about to be closed, because it is silent. */
        default void onStreamSilent() {}

        default void onFrame(ServerFrame frame) {}

        /** The broker refused the stream with a problem that is not retryable. */
        default void onStreamRefused(Problem problem) {}

        /** Adds fields to an outgoing frame, and returns whether it must be sent even without requests. */
        default boolean fillFrame(ClientFrame.Builder frame) {
            return false;
        }

        default void onTick() {}

        /** Returns whether the requests of a closed stream would continue on another connection at once. */
        default boolean hasOtherReadyConnection() {
            return false;
        }
    }

    /** Silence is counted in ticks, not in time, so a pause of this process counts as one tick. */
    public static final long TICK_MILLIS = 125;

    private static final Logger logger = LoggerFactory.getLogger(BrokerConnection.class);

    private static final int MAX_SILENT_TICKS = 5;

    /** Applies if requests wait and another connection is ready. A broker then sends a frame every 200 ms. */
    private static final int MAX_SILENT_TICKS_WITH_ALTERNATIVE = 4;

    /** For this long after a silent stream, the limit is doubled, because the cause may be a slow link or an overload. */
    private static final long SILENCE_BACKOFF_MILLIS = 30_000;

    /** Workers share connections if they are thousands, and their move costs more than waiting for a garbage collection. */
    private static final int SHARED_CONNECTION_SILENCE_FACTOR = 2;

    private static final int MAX_CONNECTING_TICKS = 24;

    /** A paused broker's kernel accepts connections. After these waits for a first frame, a further address is tried. */
    private static final Set<Integer> HEDGING_TICKS = Set.of(3, 6, 12);

    /** A broker that has answered only with retryable problems for this long may be cut off from the store. */
    private static final int MAX_FAILING_TICKS = 40;
    /** The tries to leave a slow broker are random, because all of its clients learn of it at once. */
    private static final int MEAN_TICKS_BETWEEN_LEAVING_TRIES = 4;

    private final ClientEnvironment environment;
    private final Observer observer;
    private final BrokerAddresses addresses;
    private final PreferredBroker preferredBroker;
    private final RequestBatcher batcher;
    private final Runnable flushAction = this::flush;
    private final Runnable tickAction = this::runTick;
    private final BrokerStream.Listener streamListener = new StreamListener();

    /** The four streams below, and earlier ones that received go_away and still owe responses. */
    private final List<BrokerStream> streams = new ArrayList<>(2);

    private @Nullable BrokerStream currentStream;

    /** Opened after go_away. The current stream carries the requests until this one has a frame or has failed. */
    private @Nullable BrokerStream nextStream;

    /** Tries the preferred broker, or any other than a slow one. It becomes current if that broker accepts it. */
    private @Nullable BrokerStream preferredStream;

    /** Connects in parallel with a current stream that has no frame yet. The first to be accepted is kept. */
    private @Nullable BrokerStream hedgingStream;

    private boolean isReady;
    private boolean isStarted;
    private boolean isTicking;
    private boolean isClosed;
    private boolean isFlushScheduled;
    private boolean isOutageLogged;
    private String latestRefusal = "";
    private long silenceBackoffEndMillis = Long.MIN_VALUE;

    public BrokerConnection(
            ClientEnvironment environment, ConnectionSettings settings, LongSupplier requestIds, Observer observer) {
        this.environment = environment;
        this.observer = observer;
        addresses = new BrokerAddresses(settings, environment.getRandom());
        preferredBroker = new PreferredBroker(addresses, environment.getRandom());
        batcher = new RequestBatcher(requestIds);
    }

    /** Connects to a configured address, unless the connection has had a current stream. */
    public void start() {
        if (isStarted) return;
        isStarted = true;
        openStream("");
        startTicking();
    }

    /**
     * Moves to {@code broker} once it accepts a stream; with null, to the preferred address. A connection that is not
     * started tries only that broker, and starts when it has accepted.
     */
    public void followHint(@Nullable BrokerIdentity broker) {
        if (preferredBroker.setHint(broker)) tryPreferredBroker();
        startTicking();
    }

    /** See {@link PreferredBroker#getConfiguredName}. */
    public String getConfiguredBrokerName() {
        return preferredBroker.getConfiguredName();
    }

    public boolean isReady() {
        return isReady;
    }

    public boolean isConnectedTo(BrokerIdentity broker) {
        return isReady && requireNonNull(currentStream).getIncarnation() == broker.getIncarnation();
    }

    public boolean hasRequests() {
        return !batcher.isEmpty() || streams.stream().anyMatch(BrokerStream::hasExchanges);
    }

    /** Closes all streams and abandons their exchanges. */
    public void close() {
        isClosed = true;
        isReady = false;
        currentStream = null;
        nextStream = null;
        preferredStream = null;
        hedgingStream = null;
        streams.forEach(BrokerStream::close);
        streams.clear();
        batcher.clear();
    }

    public void send(Exchange exchange) {
        if (isClosed) return;
        start();
        batcher.add(exchange);
        scheduleFlush();
    }

    public void moveUnsentRequests(BrokerConnection target) {
        batcher.removeExpired(Long.MAX_VALUE).forEach(target::send);
    }

    /** Sends a frame after the actions already queued, which can add to it. */
    public void scheduleFlush() {
        if (isFlushScheduled || !isReady) return;
        isFlushScheduled = true;
        environment.execute(flushAction);
    }

    private void flush() {
        isFlushScheduled = false;
        BrokerStream stream = currentStream;
        if (stream == null || !isReady) return;
        long nowMillis = environment.getTimeMillis();
        long delayMillis = stream.getSendDelayMillis(nowMillis);
        if (delayMillis > 0) {
            isFlushScheduled = true;
            environment.schedule(delayMillis, flushAction);
            return;
        }
        do {
            ClientFrame.Builder frame = ClientFrame.newBuilder().setWorkerTimeMillis(nowMillis);
            if (stream.isWritable()) batcher.addRequests(frame, stream, nowMillis);
            if (observer.fillFrame(frame) || frame.getRequestsCount() > 0) stream.send(frame.build(), nowMillis);
        } while (!batcher.isEmpty() && stream.isWritable());
    }

    private void handleFrame(BrokerStream stream, ServerFrame frame) {
        boolean isAccepted = !frame.getGoAway() && !frame.hasProblem();
        if (frame.hasBroker()) preferredBroker.recordIdentity(stream.address, frame.getBroker());
        if (stream == preferredStream) {
            boolean isBetter = (isUsingSlowBroker() && addresses.isConfigured(stream.address))
                    || (isUsingFallback() && preferredBroker.isReachedBy(stream));
            // A slow broker is reachable, so the next try needs no backoff.
            if (stream.isSlow()) preferredBroker.recordSuccess();
            if (!isAccepted || !isBetter || stream.isSlow()) {
                closeStream(stream, "it is not needed");
                return;
            }
            isStarted = true;
            nextStream = stream;
            preferredStream = null;
            preferredBroker.recordSuccess();
        }
        if (stream == hedgingStream && isAccepted) {
            nextStream = stream;
            hedgingStream = null;
        }
        if (stream == nextStream) switchToNextStream();
        if (stream == currentStream && !isReady && isAccepted) {
            isReady = true;
            closeHedgingStream();
            if (isOutageLogged) logger.info("Connected to broker {}", stream.address);
            isOutageLogged = false;
            latestRefusal = "";
            observer.onStreamReady(frame);
            scheduleFlush();
        }
        long nowMillis = environment.getTimeMillis();
        for (int index = 0; index < frame.getResponsesCount() && !isClosed; index++) {
            stream.deliverResponse(frame.getResponses(index), nowMillis);
        }
        if (stream == currentStream && isReady) observer.onFrame(frame);
        if (frame.hasProblem()) {
            handleRefusal(stream, frame.getProblem());
            return;
        }
        if (frame.getGoAway() && stream == currentStream) handleGoAway(stream);
        closeIfUnused(stream);
    }

    private void handleGoAway(BrokerStream stream) {
        if (nextStream != null) return;
        if (isReady && addresses.hasUntriedAddress()) {
            nextStream = createStream(addresses.takeNextAddress(stream.address));
        } else {
            replaceCurrentStream(stream.address);
        }
    }

    private void switchToNextStream() {
        BrokerStream previousStream = currentStream;
        currentStream = nextStream;
        nextStream = null;
        isReady = false;
        observer.onStreamEnded();
        if (previousStream != null) closeIfUnused(previousStream);
    }

    private void closeIfUnused(BrokerStream stream) {
        if (stream != currentStream && !stream.hasExchanges()) closeStream(stream, "it is stopping");
    }

    private void handleRefusal(BrokerStream stream, Problem problem) {
        latestRefusal = "; " + stream.address + ": " + problem.getDetail();
        boolean isFinal = stream == currentStream && !problem.getRetryable();
        closeStream(stream, problem.getCode() + ": " + problem.getDetail());
        if (!isFinal) return;
        Response response = Response.newBuilder().setProblem(problem).build();
        batcher.removeExpired(Long.MAX_VALUE).forEach(exchange -> exchange.onResponse(response, false));
        observer.onStreamRefused(problem);
    }

    private void closeStream(BrokerStream stream, String reason) {
        if (!streams.remove(stream)) return;
        stream.close();
        if (stream == preferredStream) preferredStream = null;
        if (stream == hedgingStream) hedgingStream = null;
        if (nextStream != null && (stream == nextStream || stream == currentStream)) switchToNextStream();
        if (stream == currentStream) {
            if (!isOutageLogged) logger.warn("No connection to broker {}: {}; reconnecting", stream.address, reason);
            isOutageLogged = true;
            replaceCurrentStream(stream.address);
        }
        stream.failExchanges(reason);
    }

    /** Tries each other address at once, and then backs off. */
    private void replaceCurrentStream(String failedAddress) {
        currentStream = null;
        isReady = false;
        if (addresses.hasUntriedAddress()) {
            openStream(failedAddress);
        } else {
            environment.schedule(addresses.drawReconnectDelayMillis(), () -> openStream(failedAddress));
        }
        observer.onStreamEnded();
    }

    private void openStream(String failedAddress) {
        if (!isClosed && currentStream == null) currentStream = createStream(addresses.takeNextAddress(failedAddress));
    }

    private BrokerStream createStream(String address) {
        var stream = new BrokerStream(streamListener, environment, address);
        streams.add(stream);
        return stream;
    }

    private void startTicking() {
        if (!isTicking) environment.scheduleTick(tickAction);
        isTicking = true;
    }

    private void runTick() {
        if (isClosed) return;
        environment.scheduleTick(tickAction);
        if (isReady && nextStream == null) addresses.recordStableStream();
        long nowMillis = environment.getTimeMillis();
        for (BrokerStream stream : List.copyOf(streams)) checkStream(stream, nowMillis);
        for (Exchange exchange : batcher.removeExpired(nowMillis)) {
            String detail = isReady
                    ? "the connection was busy with earlier requests until the deadline"
                    : "no broker was reachable at " + addresses + latestRefusal;
            exchange.onResponse(Problems.createResponse(ErrorCode.UNAVAILABLE, detail), false);
        }
        if (isClosed) return;
        hedgeConnectingStream();
        tryLeavingSlowBroker();
        tryPreferredBroker();
        observer.onTick();
    }

    private void hedgeConnectingStream() {
        BrokerStream stream = currentStream;
        if (stream == null || isReady || !HEDGING_TICKS.contains(stream.getSilentTickCount())) return;
        if (!addresses.hasUntriedAddress()) return;
        closeHedgingStream();
        hedgingStream = createStream(addresses.takeNextAddress(stream.address));
    }

    private void closeHedgingStream() {
        if (hedgingStream != null) closeStream(hedgingStream, "it is not needed");
    }

    private void tryPreferredBroker() {
        if (preferredStream == null && isUsingFallback() && preferredBroker.countTickUntilTry()) {
            preferredStream = createStream(preferredBroker.getAddress());
        }
    }

    private void tryLeavingSlowBroker() {
        if (preferredStream != null || !isUsingSlowBroker()) return;
        String address = addresses.drawOtherAddress(requireNonNull(currentStream).address);
        if (address != null && environment.getRandom().nextInt(MEAN_TICKS_BETWEEN_LEAVING_TRIES) == 0)
            preferredStream = createStream(address);
    }

    private boolean isUsingSlowBroker() {
        return isReady && nextStream == null && requireNonNull(currentStream).isSlow();
    }

    private boolean isUsingFallback() {
        if (!isReady) return !isStarted || preferredBroker.hasHint();
        return nextStream == null && !preferredBroker.isReachedBy(requireNonNull(currentStream));
    }

    private int getMaxSilentTicks(BrokerStream stream, long nowMillis) {
        int factor = nowMillis < silenceBackoffEndMillis ? 2 : 1;
        if (environment.sharesConnections()) factor *= SHARED_CONNECTION_SILENCE_FACTOR;
        if (factor > 1) return factor * MAX_SILENT_TICKS;
        return stream.hasExchanges() && observer.hasOtherReadyConnection()
                ? MAX_SILENT_TICKS_WITH_ALTERNATIVE
                : MAX_SILENT_TICKS;
    }

    private void checkStream(BrokerStream stream, long nowMillis) {
        boolean isLosingRequests = stream.countUnansweredTick(TICK_MILLIS, nowMillis);
        stream.expireExchanges(nowMillis);
        boolean isConnecting = (stream == currentStream && !isReady)
                || stream == nextStream
                || stream == preferredStream
                || stream == hedgingStream;
        int maxSilentTicks = isConnecting ? MAX_CONNECTING_TICKS : getMaxSilentTicks(stream, nowMillis);
        boolean hasAlternative = addresses.hasAlternatives() || !stream.address.equals(addresses.getPreferredAddress());
        if (stream.countSilentTick() > maxSilentTicks) {
            silenceBackoffEndMillis = nowMillis + SILENCE_BACKOFF_MILLIS;
            if (stream == currentStream) observer.onStreamSilent();
            closeStream(stream, "it sent nothing for " + maxSilentTicks * TICK_MILLIS + " ms");
        } else if (isLosingRequests
                || (stream == currentStream && hasAlternative && stream.countFailingTick() > MAX_FAILING_TICKS)) {
            closeStream(stream, "it served no request for " + MAX_FAILING_TICKS * TICK_MILLIS + " ms");
            // This broker accepts streams, so a return to it would succeed while it still serves nothing.
            addresses.stopPreferring(stream.address);
        }
    }

    private final class StreamListener implements BrokerStream.Listener {
        @Override
        public void onFrame(BrokerStream stream, ServerFrame frame) {
            handleFrame(stream, frame);
        }

        @Override
        public void onWritable() {
            scheduleFlush();
        }

        @Override
        public void onClosed(BrokerStream stream) {
            closeStream(stream, "the connection failed or was closed");
        }
    }
}
