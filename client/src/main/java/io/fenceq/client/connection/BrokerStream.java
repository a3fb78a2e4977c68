package io.fenceq.client.connection;

import io.fenceq.protocol.Link;
import io.fenceq.protocol.LinkListener;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.ServerFrame;
import java.util.LinkedHashMap;
import java.util.Map;

/** One OpenStream call and the requests that await its responses. */
final class BrokerStream implements LinkListener<ServerFrame> {
    /** The stream's connection. */
    interface Listener {
        void onFrame(BrokerStream stream, ServerFrame frame);

        void onWritable();

        void onClosed(BrokerStream stream);
    }

    final String address;
    final StreamHistory history = new StreamHistory();

    private final Listener listener;
    private final ClientEnvironment environment;
    private final Link<ClientFrame> link;
    private final Map<Long, Exchange> exchangesById = new LinkedHashMap<>();
    private final FramePacer pacer = new FramePacer();
    private final ResponseTimer responseTimer = new ResponseTimer();
    private boolean hasReceivedFrame;
    private boolean hasIncompleteFrame;
    private boolean hasTaskSinceLastTick;
    private long incarnation;
    private boolean isSlow;
    private int silentTickCount;

    /** Ticks since the first retryable problem that no other response followed, or -1. */
    private int failingTickCount = -1;

    BrokerStream(Listener listener, ClientEnvironment environment, String address) {
        this.listener = listener;
        this.environment = environment;
        this.address = address;
        this.link = environment.connect(address, this);
    }

    /** A handshake does not show that a broker serves the stream, so bytes count only after the first frame. */
    @Override
    public void onBytesReceived() {
        hasIncompleteFrame = true;
        if (hasReceivedFrame) silentTickCount = 0;
    }

    @Override
    public void onWritable() {
        listener.onWritable();
    }

    @Override
    public void onFrame(ServerFrame frame) {
        silentTickCount = 0;
        hasReceivedFrame = true;
        hasIncompleteFrame = false;
        hasTaskSinceLastTick |= frame.getTasksCount() > 0;
        if (frame.hasBroker()) incarnation = frame.getBroker().getIncarnation();
        if (frame.hasHistoryId()) history.recordId(frame.getHistoryId(), environment.getTimeMillis());
        if (frame.hasSlow()) isSlow = frame.getSlow();
        listener.onFrame(this, frame);
    }

    @Override
    public void onClosed() {
        listener.onClosed(this);
    }

    /** A stream without unanswered requests is never delayed, so a serial caller loses nothing. */
    long getSendDelayMillis(long nowMillis) {
        return hasExchanges() ? pacer.getDelayMillis(nowMillis) : 0;
    }

    boolean isWritable() {
        return link.isWritable();
    }

    void send(ClientFrame frame, long nowMillis) {
        pacer.recordFrame(nowMillis);
        link.send(frame);
    }

    void addExchange(long requestId, Exchange exchange) {
        exchangesById.put(requestId, exchange);
    }

    boolean hasExchanges() {
        return !exchangesById.isEmpty();
    }

    void deliverResponse(Response response, long nowMillis) {
        responseTimer.recordResponse(response.getId());
        Exchange exchange = exchangesById.remove(response.getId());
        if (exchange == null) return; // It has timed out.
        if (response.hasEnqueueTask() || response.hasEnqueueTasks())
            pacer.recordEnqueueLatency(nowMillis, nowMillis - exchange.sentMillis);
        finishExchange(exchange, response);
    }

    /** See {@link ResponseTimer#countTick}. */
    boolean countUnansweredTick(long tickMillis, long nowMillis) {
        boolean isReceiving = hasIncompleteFrame || hasTaskSinceLastTick;
        hasTaskSinceLastTick = false;
        return responseTimer.countTick(exchangesById, isReceiving ? 0 : tickMillis, nowMillis);
    }

    void expireExchanges(long nowMillis) {
        for (Exchange exchange : Exchange.removeExpired(exchangesById.values(), nowMillis)) {
            String detail = "broker " + address + " did not respond in time";
            finishExchange(exchange, Problems.createResponse(ErrorCode.OUTCOME_UNKNOWN, detail));
        }
    }

    void failExchanges(String reason) {
        Response response = Problems.createResponse(
                ErrorCode.OUTCOME_UNKNOWN, "no response from broker " + address + ": " + reason);
        Exchange.removeExpired(exchangesById.values(), Long.MAX_VALUE)
                .forEach(exchange -> exchange.onResponse(response, true));
    }

    private void finishExchange(Exchange exchange, Response response) {
        ErrorCode code = response.getProblem().getCode();
        boolean isFailure = code == ErrorCode.UNAVAILABLE || code == ErrorCode.OUTCOME_UNKNOWN;
        failingTickCount = isFailure ? Math.max(0, failingTickCount) : -1;
        exchange.onResponse(response, false);
    }

    /** Returns whether the broker advises its clients to use another. */
    boolean isSlow() {
        return isSlow;
    }

    /** Returns 0 unless the broker has identified itself. */
    long getIncarnation() {
        return incarnation;
    }

    /** Returns the number of ticks, including this one, for which the broker has served no request; or -1. */
    int countFailingTick() {
        return failingTickCount < 0 ? -1 : ++failingTickCount;
    }

    /** Returns the number of ticks since the last received byte, including this one. */
    int countSilentTick() {
        return ++silentTickCount;
    }

    int getSilentTickCount() {
        return silentTickCount;
    }

    void close() {
        link.close();
    }
}
