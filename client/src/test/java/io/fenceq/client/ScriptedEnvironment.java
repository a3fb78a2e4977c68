package io.fenceq.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.fenceq.client.connection.ClientEnvironment;
import io.fenceq.protocol.Link;
import io.fenceq.protocol.LinkListener;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.ServerFrame;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** A manual clock and brokers that answer only as the test says. They send heartbeats unless they are silenced. */
final class ScriptedEnvironment implements ClientEnvironment {
    private static final long HEARTBEAT_MILLIS = 400;

    private record Event(long timeMillis, long sequence, Runnable action) {}

    final List<ScriptedStream> streams = new ArrayList<>();
    boolean isRefusingConnections;
    boolean areNewStreamsSilent;
    boolean sharesConnections;

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::timeMillis).thenComparingLong(Event::sequence));
    private final RandomGenerator random = new SplittableRandom(1);
    private long nowMillis;
    private long eventCount;

    @Override
    public long getTimeNanos() {
        return nowMillis * 1_000_000;
    }

    @Override
    public boolean sharesConnections() {
        return sharesConnections;
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public void execute(Runnable action) {
        schedule(0, action);
    }

    @Override
    public void schedule(long delayMillis, Runnable action) {
        events.add(new Event(nowMillis + delayMillis, eventCount++, action));
    }

    @Override
    public Link<ClientFrame> connect(String address, LinkListener<ServerFrame> listener) {
        var stream = new ScriptedStream(address, listener);
        stream.isSilent = areNewStreamsSilent;
        streams.add(stream);
        execute(isRefusingConnections ? listener::onClosed : stream::sendHeartbeats);
        return stream;
    }

    /** Runs what is due, and returns the newest stream. */
    ScriptedStream getStream() {
        advance(0);
        return streams.get(streams.size() - 1);
    }

    void advance(long durationMillis) {
        long endMillis = nowMillis + durationMillis;
        while (!events.isEmpty() && events.peek().timeMillis() <= endMillis) {
            Event event = events.remove();
            nowMillis = Math.max(nowMillis, event.timeMillis());
            event.action().run();
        }
        nowMillis = endMillis;
    }

    /** Moves the clock without running anything, like a pause of the client's process. */
    void pause(long durationMillis) {
        nowMillis += durationMillis;
    }

    final class ScriptedStream implements Link<ClientFrame> {
        final String address;
        final List<ClientFrame> frames = new ArrayList<>();
        boolean isClosed;
        boolean isSilent;

        final LinkListener<ServerFrame> listener;
        private boolean isWritable = true;
        private final List<Request> requests = new ArrayList<>();

        ScriptedStream(String address, LinkListener<ServerFrame> listener) {
            this.address = address;
            this.listener = listener;
        }

        @Override
        public void send(ClientFrame frame) {
            assertFalse(isClosed);
            frames.add(frame);
            requests.addAll(frame.getRequestsList());
        }

        @Override
        public void close() {
            isClosed = true;
        }

        @Override
        public boolean isWritable() {
            return isWritable;
        }

        void setWritable(boolean isWritable) {
            this.isWritable = isWritable;
            listener.onWritable();
        }

        private void sendHeartbeats() {
            if (isClosed) return;
            if (!isSilent) listener.onFrame(ServerFrame.getDefaultInstance());
            schedule(HEARTBEAT_MILLIS, this::sendHeartbeats);
        }

        List<Request> takeRequests() {
            advance(0);
            List<Request> taken = List.copyOf(requests);
            requests.clear();
            return taken;
        }

        /** Returns the only request received since the last call. */
        Request takeRequest() {
            List<Request> taken = takeRequests();
            assertEquals(1, taken.size(), taken::toString);
            return taken.get(0);
        }

        int countCredits() {
            advance(0);
            return frames.stream().mapToInt(ClientFrame::getCredits).sum();
        }

        void deliver(ServerFrame.Builder frame) {
            assertFalse(isClosed);
            listener.onFrame(frame.build());
            advance(0);
        }

        void respond(Request request, Response.Builder response) {
            deliver(ServerFrame.newBuilder().addResponses(response.setId(request.getId())));
        }

        void accept(Request request) {
            respond(request, SuccessResponses.create(request));
        }

        void refuse(Request request, ErrorCode code) {
            respond(request, Problems.createResponse(code, "scripted").toBuilder());
        }

        void disconnect() {
            isClosed = true;
            listener.onClosed();
            advance(0);
        }
    }
}
