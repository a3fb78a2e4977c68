package io.fenceq.transport.health;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Detectors on a virtual clock, with modelled networks, disks and CPUs. A machine's name is its index. */
final class ModelledCluster {
    private static final double RETRANSMISSION_MILLIS = 205;

    private record Event(double millis, long id, Runnable action) {}

    final List<Machine> machines;
    double sameZoneRoundTripMillis = 0.4;
    double crossZoneRoundTripMillis;
    int maxDrainedCount;

    private final SplittableRandom random;
    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingDouble(Event::millis).thenComparingLong(Event::id));
    private double nowMillis;
    private long eventCount;

    /** The machines do not know their zones. */
    ModelledCluster(int machineCount, long seed) {
        this(Collections.nCopies(machineCount, ""), seed);
    }

    ModelledCluster(List<String> zoneNames, long seed) {
        random = new SplittableRandom(seed);
        List<String> names =
                IntStream.range(0, zoneNames.size()).mapToObj(Integer::toString).toList();
        machines = names.stream()
                .map(name -> new Machine(name, zoneNames.get(Integer.parseInt(name)), names))
                .toList();
    }

    void runSeconds(double seconds) {
        double endMillis = nowMillis + 1_000 * seconds;
        while (events.element().millis() <= endMillis) {
            Event event = events.remove();
            nowMillis = event.millis();
            event.action().run();
        }
        nowMillis = endMillis;
    }

    List<String> listDrainReasons() {
        return machines.stream()
                .map(machine -> machine.detector.getDrainReason())
                .toList();
    }

    int countDrains() {
        return machines.stream().mapToInt(machine -> machine.drainCount).sum();
    }

    private void schedule(double delayMillis, Runnable action) {
        events.add(new Event(nowMillis + delayMillis, eventCount++, action));
    }

    private static long toNanos(double millis) {
        return (long) (millis * 1e6);
    }

    final class Machine implements SlownessDetector.Prober {
        int zone;
        double delayMillis;
        double lossRate;
        double syncMillis = 1;
        double cpuWaitMillis = 0.1;
        /** The mean of an exponentially distributed delay of each sent packet. */
        double queueingMillis;

        double usedCores = 2;
        double loopUtilization = 0.3;

        final SlownessDetector detector;
        private final Map<String, Object> connectionsByPeerName = new HashMap<>();
        private double pauseEndMillis;
        int drainCount;

        private Machine(String name, String zoneName, List<String> names) {
            zone = zoneName.hashCode();
            detector = new SlownessDetector(name, zoneName, SlownessDetector.BROKER_LINK_COUNT, this, random.split());
            detector.setPeerNames(names);
            schedule(random.nextDouble(500), this::scheduleTick);
        }

        boolean isDrained() {
            return detector.createReport().isDrained();
        }

        void pause(double millis) {
            pauseEndMillis = nowMillis + millis;
        }

        void repair() {
            delayMillis = 0;
            lossRate = 0;
            syncMillis = 1;
            cpuWaitMillis = 0.1;
        }

        void injectFault(Signal signal) {
            switch (signal) {
                case CPU_STARVATION -> cpuWaitMillis = 40;
                case SLOW_DISK -> syncMillis = 50;
                case NETWORK_DELAY -> delayMillis = 20;
                case PACKET_LOSS -> lossRate = 0.05;
            }
        }

        @Override
        public void sendProbe(String peerName) {
            Machine peer = machines.get(Integer.parseInt(peerName));
            Object connection = connectionsByPeerName.computeIfAbsent(peerName, name -> new Object());
            sendPacket(peer, () -> {
                HealthReport report = peer.detector.createReport();
                peer.sendPacket(this, () -> {
                    if (connection.equals(connectionsByPeerName.get(peerName)))
                        detector.recordReply(peerName, report, toNanos(nowMillis));
                });
            });
        }

        @Override
        public void disconnect(String peerName) {
            connectionsByPeerName.remove(peerName);
        }

        private void sendPacket(Machine receiver, Runnable onArrival) {
            double millis = (zone == receiver.zone ? sameZoneRoundTripMillis : crossZoneRoundTripMillis) / 2;
            for (double timeout = RETRANSMISSION_MILLIS; random.nextDouble() < lossRate; timeout *= 2)
                millis += timeout;
            if (queueingMillis > 0) millis -= queueingMillis * StrictMath.log(1 - random.nextDouble());
            receiver.runAfter(millis + delayMillis, onArrival);
        }

        private void runAfter(double millis, Runnable action) {
            schedule(
                    millis,
                    () -> schedule(
                            Math.max(0, pauseEndMillis - nowMillis) + cpuWaitMillis * random.nextDouble(2), action));
        }

        private void scheduleTick() {
            double dueMillis = nowMillis + detector.getProbeIntervalMillis();
            runAfter(detector.getProbeIntervalMillis(), () -> {
                boolean wasDrained = isDrained();
                detector.recordCpuUse(usedCores, loopUtilization);
                detector.recordCpuWait(toNanos(nowMillis - dueMillis));
                detector.recordSync(toNanos(syncMillis * random.nextDouble(0.8, 1.2)));
                detector.sendProbes(toNanos(nowMillis));
                if (!wasDrained && isDrained()) {
                    drainCount++;
                    long drainedCount = listDrainReasons().stream()
                            .filter(reason -> !reason.isEmpty())
                            .count();
                    maxDrainedCount = Math.max(maxDrainedCount, (int) drainedCount);
                }
                scheduleTick();
            });
        }
    }
}
