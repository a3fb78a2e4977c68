package io.fenceq.client.worker;

import com.google.common.collect.Iterables;
import io.fenceq.protocol.v1.BrokerIdentity;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.WorkerHint;
import java.util.ArrayList;
import java.util.List;

/** A worker's subscriptions: one at each hinted broker, or a single one. They share its slots equally. */
final class WorkerStreams implements WorkerStream.Group {
    /** A hint names at most 32 brokers. The rest is for stopping streams whose handlers still run. */
    private static final int MAX_STREAMS = 64;

    private static final int MAX_ENDED_SESSIONS = 32;

    private final WorkerContext context;
    private final WorkerStream.Session session;
    private final Runnable onAllRemoved;
    private final List<WorkerStream> streams = new ArrayList<>(1);
    private final List<Long> endedSessionIds = new ArrayList<>(0);
    private long endedSessionCount;
    private long lastRequestId;
    private int unusedCredits;

    WorkerStreams(WorkerContext context, WorkerStream.Session session, Runnable onAllRemoved) {
        this.context = context;
        this.session = session;
        this.onAllRemoved = onAllRemoved;
        streams.add(new WorkerStream(context, session, this));
    }

    void start() {
        streams.forEach(stream -> stream.connection.start());
    }

    void stop() {
        for (WorkerStream stream : List.copyOf(streams)) {
            stream.stop();
            removeIfFinished(stream);
        }
    }

    void close() {
        streams.forEach(stream -> stream.connection.close());
    }

    @Override
    public int getUnusedCredits() {
        return unusedCredits;
    }

    @Override
    public void addUnusedCredits(int delta) {
        unusedCredits += delta;
    }

    @Override
    public long createRequestId() {
        return ++lastRequestId;
    }

    /** Keeps the streams at hinted brokers, and moves, adds or stops streams so that each of those brokers has one. */
    @Override
    public void followHint(WorkerHint hint) {
        List<BrokerIdentity> brokers = new ArrayList<>(hint.getBrokersList());
        if (!brokers.stream().allMatch(context.settings().connection()::allowsHint)) brokers.clear();
        boolean needsUnhintedStream = brokers.isEmpty();
        List<WorkerStream> spareStreams = new ArrayList<>(streams);
        spareStreams.removeIf(stream -> stream.isStopping() || brokers.remove(stream.getHintedBroker()));
        for (WorkerStream stream : spareStreams) {
            if (!brokers.isEmpty()) {
                BrokerIdentity broker = brokers.stream()
                        .filter(stream.connection::isConnectedTo)
                        .findFirst()
                        .orElse(brokers.get(0));
                brokers.remove(broker);
                stream.followHint(broker);
            } else if (needsUnhintedStream) {
                needsUnhintedStream = false;
                stream.followHint(null);
            } else {
                stream.stop();
            }
        }
        for (BrokerIdentity broker : brokers) {
            if (streams.size() == MAX_STREAMS) break;
            var stream = new WorkerStream(context, session, this);
            streams.add(stream);
            stream.followHint(broker);
        }
        // The hinted addresses may be unreachable, so one stream must also use the configured ones.
        List<WorkerStream> activeStreams =
                streams.stream().filter(stream -> !stream.isStopping()).toList();
        if (activeStreams.stream().noneMatch(WorkerStream::hasConnected))
            activeStreams.get(0).connection.start();
        distributeSlots();
    }

    @Override
    public void distributeSlots() {
        List<WorkerStream> availableStreams =
                streams.stream().filter(WorkerStream::isAvailable).toList();
        for (WorkerStream stream : streams) {
            int index = availableStreams.indexOf(stream);
            stream.setSlotCount(index < 0 ? 0 : (context.settings().concurrency() + index) / availableStreams.size());
        }
    }

    /**
     * The first active stream takes over the notices of the removed ones, whose hand-outs may have been lost. Returns
     * the new value of {@code reportedCount}.
     */
    @Override
    public long addEndedSessions(WorkerStream stream, ClientFrame.Builder frame, long reportedCount) {
        if (reportedCount == endedSessionCount
                || stream != Iterables.find(streams, other -> other.hasConnected() && !other.isStopping(), null))
            return reportedCount;
        int size = endedSessionIds.size();
        frame.addAllEndedSessionIds(
                endedSessionIds.subList((int) Math.max(0, size - endedSessionCount + reportedCount), size));
        return endedSessionCount;
    }

    @Override
    public void removeIfFinished(WorkerStream stream) {
        if (!stream.isFinished() || !streams.remove(stream)) return;
        stream.connection.close();
        if (stream.hasConnected()) {
            endedSessionIds.add(stream.sessionId);
            if (++endedSessionCount > MAX_ENDED_SESSIONS) endedSessionIds.remove(0);
            streams.forEach(remaining -> remaining.connection.scheduleFlush());
        }
        if (streams.isEmpty()) onAllRemoved.run();
    }
}
