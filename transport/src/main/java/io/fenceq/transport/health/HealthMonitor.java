package io.fenceq.transport.health;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import io.fenceq.transport.Connection;
import io.fenceq.transport.ConnectionListener;
import io.fenceq.transport.Endpoint;
import io.fenceq.transport.EventLoops;
import io.fenceq.transport.Frames;
import io.fenceq.transport.Handshake;
import io.fenceq.transport.Purpose;
import io.fenceq.transport.TransportSecurity;
import io.fenceq.transport.TransportServer;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a {@link SlownessDetector} on its own thread and connections. The public methods may be called on any thread. */
@SuppressWarnings("FutureReturnValueIgnored") // The ticks end with the event loop.
public final class HealthMonitor implements AutoCloseable {
    private static final int EXPECTED_REPORT_BYTES = 64;
    private static final int MAX_SYNC_SAMPLES_PER_TICK = 8;

    /** The monitored process. The monitor's thread calls these methods. */
    public interface Subject {
        long getClusterId();

        /** Returns host:port of the processes to compare this one with, by name. */
        Map<String, String> getPeerAddresses();

        /** Returns the loop that serves requests, or null while that loop may block on I/O. */
        @Nullable
        EventLoop getWorkLoop();

        /** Returns all loops that serve requests. The busiest one decides whether the process is saturated. */
        default List<EventLoop> listRequestLoops() {
            return Stream.ofNullable(getWorkLoop()).toList();
        }

        /** Returns whether a slow process, probed or not, keeps its work because too many others are drained. */
        default boolean isPeerWaiting() {
            return false;
        }

        /** {@code reason} is empty after a recovery. */
        default void onDrainReasonChanged(String reason) {}
    }

    private final EventLoop eventLoop = EventLoops.createEventLoop("fenceq-health");
    private final String name;
    private final TransportSecurity security;
    private final Probes probes = new Probes();
    private final SlownessDetector detector;
    private final CpuWaitMeter cpuWaitMeter;
    private final CpuUseMeter cpuUseMeter;
    private final BiMap<String, Connection> connectionsByPeerName = HashBiMap.create();
    private final Queue<Long> pendingSyncNanos = new ArrayBlockingQueue<>(MAX_SYNC_SAMPLES_PER_TICK);
    private Map<String, String> addressesByPeerName = Map.of();
    private long clusterId;
    private volatile String drainReason = "";
    private volatile String drainedName = "";

    /** Answers probes, but sends none and is never drained until {@link #startProbing}. */
    public HealthMonitor(String name, String zone, int maxLinkCount, TransportSecurity security) {
        this.name = name;
        this.security = security;
        detector = new SlownessDetector(name, zone, maxLinkCount, probes, new SplittableRandom());
        cpuWaitMeter = new CpuWaitMeter(detector);
        cpuUseMeter = new CpuUseMeter(detector);
    }

    public void startProbing(Subject subject) {
        scheduleTick(subject, 0);
    }

    /** Takes over a connection of {@link Purpose#HEALTH_PROBE}. */
    public TransportServer.Assignment acceptConnection() {
        return new TransportServer.Assignment(eventLoop, probes);
    }

    /** Returns why this process should give up its work, or an empty string. */
    public String getDrainReason() {
        return drainReason;
    }

    /** Returns the name of this process or of a probed peer if it is drained, or else an empty string. */
    public String getDrainedName() {
        return drainedName;
    }

    /** Records the duration of an fsync. It waits for the next tick, because a wake-up would delay the caller. */
    public void recordSync(long nanos) {
        pendingSyncNanos.offer(nanos);
    }

    /** Call it before the subject's work loop stops. */
    @Override
    public void close() {
        EventLoops.stopEventLoop(eventLoop);
    }

    private void scheduleTick(Subject subject, long delayMillis) {
        long dueNanos = System.nanoTime() + MILLISECONDS.toNanos(delayMillis);
        eventLoop.schedule(() -> runTick(subject, dueNanos), delayMillis, MILLISECONDS);
    }

    private void runTick(Subject subject, long dueNanos) {
        if (drainReason.isEmpty()) cpuWaitMeter.takeSample(System.nanoTime() - dueNanos, subject.getWorkLoop());
        for (Long nanos; (nanos = pendingSyncNanos.poll()) != null; ) detector.recordSync(nanos);
        if (detector.sendProbes(System.nanoTime())) startPeriod(subject);
        scheduleTick(subject, detector.getProbeIntervalMillis());
    }

    private void startPeriod(Subject subject) {
        cpuUseMeter.takeSample(subject.listRequestLoops());
        clusterId = subject.getClusterId();
        addressesByPeerName = subject.getPeerAddresses();
        detector.setPeerNames(addressesByPeerName.keySet());
        String reason = detector.getDrainReason();
        detector.setPeerWaiting(subject.isPeerWaiting());
        drainedName = reason.isEmpty() ? detector.findDrainedPeer().orElse("") : name;
        if (!reason.equals(drainReason)) {
            drainReason = reason;
            subject.onDrainReasonChanged(reason);
        } else if (!reason.isEmpty()) {
            cpuWaitMeter.runLoadTest();
        }
    }

    /** A probe is an empty frame, and its reply a {@link HealthReport}. */
    private final class Probes implements SlownessDetector.Prober, ConnectionListener {
        @Override
        public void sendProbe(String peerName) {
            Connection connection = connectionsByPeerName.computeIfAbsent(
                    peerName,
                    absentName -> Connection.connect(
                            eventLoop,
                            security,
                            new Endpoint(peerName, requireNonNull(addressesByPeerName.get(peerName))),
                            new Handshake(Purpose.HEALTH_PROBE, 0, clusterId, name),
                            this));
            connection.send(Frames.allocateFrame(0));
        }

        @Override
        public void disconnect(String peerName) {
            Connection connection = connectionsByPeerName.remove(peerName);
            if (connection != null) connection.close();
        }

        @Override
        public void onFrame(Connection connection, ByteBuf frame) {
            String peerName = connectionsByPeerName.inverse().get(connection);
            if (peerName != null) detector.recordReply(peerName, HealthReport.decode(frame), System.nanoTime());
            else connection.send(detector.createReport().encode(Frames.allocateFrame(EXPECTED_REPORT_BYTES)));
        }

        @Override
        public void onClose(Connection connection, String reason) {
            String peerName = connectionsByPeerName.inverse().get(connection);
            if (peerName != null) detector.removeLink(peerName);
        }
    }
}
