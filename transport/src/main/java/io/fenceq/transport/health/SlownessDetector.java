package io.fenceq.transport.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.math.Quantiles;
import com.google.common.math.Stats;
import io.fenceq.transport.health.DrainPolicy.PeerState;
import io.fenceq.transport.health.DrainPolicy.Verdict;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Probes a few peers, and compares the best recent value of each {@link Signal} here with the worst there. So neither a
 * short stall nor an overload of most processes makes one slow, and a slow one keeps its work while its peers are
 * saturated. It is deterministic: time is an argument.
 */
public final class SlownessDetector {
    /** The unit in which a process counts the time that it has run. */
    static final int TICK_MILLIS = 20;

    /** A broker probes this many others, so the cost per broker does not grow with the cluster. */
    public static final int BROKER_LINK_COUNT = 4;

    static final int PERIOD_MILLIS = 500;

    // Probes cost CPU time, so they are sent at every tick only after a loss.
    private static final int TICKS_PER_PROBE = 2;
    private static final int TICKS_PER_PROBE_IN_LARGE_CLUSTER = 5;

    /** A signal has recovered once it is in this part of the range between the peers' value and the limit. */
    private static final double RECOVERED_FRACTION = 0.5;

    /** A busy process that waits longer for the network and a CPU together cannot take further work. */
    private static final double SATURATED_QUEUEING_MILLIS = 5;

    private static final double SATURATED_LOOP_UTILIZATION = 0.9;

    /** The queueing delay of a process that uses less CPU time is not caused by its load. */
    private static final double MIN_BUSY_CORES = 0.2;

    /** A process is unproductive below this share of the CPU time of its least busy peer. */
    private static final double UNPRODUCTIVE_SHARE = 0.25;

    private static final double MAX_EXPECTED_WAIT_FACTOR = 4;

    private static final Logger LOG = LoggerFactory.getLogger(SlownessDetector.class);

    /** The connections to the peers. */
    public interface Prober {
        /** Connects if necessary. The peer's {@link #createReport} arrives later at {@link #recordReply}. */
        void sendProbe(String peerName);

        /** No reply to an earlier probe arrives afterwards. */
        void disconnect(String peerName);
    }

    private record Excess(Signal signal, double value, double peerValue) {
        @Override
        public String toString() {
            return "(" + signal.getReason() + "): " + Math.round(value) + " " + signal.unit + ", against "
                    + Math.round(peerValue) + " at its peers";
        }
    }

    private final String name;
    private final String zone;
    private final int maxLinkCount;
    private final Prober prober;
    private final RandomGenerator random;
    private final Map<String, ProbedLink> linksByPeerName = new TreeMap<>();
    /** The shortest round trip so far to each peer in another zone. It outlasts a link, which a fault can end. */
    private final Map<String, Double> distanceMillisByPeerName = new HashMap<>();

    private final SignalWindow cpuWaitMillis = new SignalWindow(Stats::meanOf);
    private final SignalWindow syncMillis = new SignalWindow(Quantiles.median()::compute);
    private final SignalWindow usedCores = new SignalWindow(Stats::meanOf);
    private final SignalWindow loopUtilization = new SignalWindow(Stats::meanOf);
    private final DrainPolicy policy = new DrainPolicy();
    private List<String> peerNames = List.of();
    private Map<Signal, Double> reportedValues = Map.of();
    private @Nullable Signal drainReason;
    private double reportedCores;
    private double reportedLoopUtilization;
    private boolean isSlow;
    private boolean isSaturated;
    private boolean isPeerWaiting;
    private long tickCount;
    private int ticksPerProbe = 1;
    private long periodStartNanos;

    /** With at most {@code maxLinkCount} peers, each process sees all others, and only one of them drains at a time. */
    public SlownessDetector(String name, String zone, int maxLinkCount, Prober prober, RandomGenerator random) {
        this.name = name;
        this.zone = zone;
        this.maxLinkCount = maxLinkCount;
        this.prober = prober;
        this.random = random;
    }

    public void setPeerNames(Collection<String> names) {
        peerNames = names.stream().filter(other -> !other.equals(name)).sorted().toList();
        distanceMillisByPeerName.keySet().retainAll(names);
        for (String linkedName : List.copyOf(linksByPeerName.keySet())) {
            if (!names.contains(linkedName)) removeLink(linkedName);
        }
    }

    /** While a slow peer cannot be drained, this process returns soon after its recovery. */
    void setPeerWaiting(boolean isPeerWaiting) {
        this.isPeerWaiting = isPeerWaiting;
    }

    /** Returns why this process should give up its work, or an empty string. */
    public String getDrainReason() {
        return drainReason == null ? "" : drainReason.getReason();
    }

    /** Returns the first name among the probed peers that are drained. */
    Optional<String> findDrainedPeer() {
        return linksByPeerName.entrySet().stream()
                .filter(entry -> Stream.ofNullable(entry.getValue().getReport()).anyMatch(HealthReport::isDrained))
                .map(Map.Entry::getKey)
                .findFirst();
    }

    public HealthReport createReport() {
        return new HealthReport(
                tickCount,
                isSlow,
                policy.isDrained(),
                isSaturated,
                reportedCores,
                reportedLoopUtilization,
                zone,
                reportedValues);
    }

    public void recordCpuWait(long nanos) {
        cpuWaitMillis.addSample((double) Math.max(0, nanos) / 1e6);
    }

    /** Both values are CPU time per unit of time, of the whole process and of the loop that serves requests. */
    void recordCpuUse(double processCores, double loopCores) {
        usedCores.addSample(processCores);
        loopUtilization.addSample(loopCores);
    }

    void recordSync(long nanos) {
        syncMillis.addSample((double) nanos / 1e6);
    }

    public void recordReply(String peerName, HealthReport report, long nowNanos) {
        ProbedLink link = linksByPeerName.get(peerName);
        if (link == null) return;
        double millis = link.getElapsedMillis(nowNanos);
        if (!zone.isEmpty() && !report.zone().isEmpty() && !zone.equals(report.zone()))
            millis -= distanceMillisByPeerName.merge(peerName, millis, Math::min);
        link.recordReply(report, tickCount, millis);
    }

    /** Forgets the peer's measurements. The next period may select it again. */
    void removeLink(String peerName) {
        if (linksByPeerName.remove(peerName) != null) prober.disconnect(peerName);
    }

    /** Returns the time from one call of {@link #sendProbes} to the next. The caller does not make up for a late call. */
    public int getProbeIntervalMillis() {
        return ticksPerProbe * TICK_MILLIS;
    }

    /** Returns whether a period has ended, which may have changed {@link #getDrainReason}. */
    public boolean sendProbes(long nowNanos) {
        boolean hasPeriodEnded = tickCount == 0 || nowNanos - periodStartNanos >= MILLISECONDS.toNanos(PERIOD_MILLIS);
        tickCount += ticksPerProbe;
        if (hasPeriodEnded) {
            periodStartNanos = nowNanos;
            updateReportedValues();
            updateDrainReason();
            replaceLinks();
        }
        linksByPeerName.forEach((peerName, link) -> {
            if (link.tryStartProbe(tickCount, nowNanos)) prober.sendProbe(peerName);
        });
        ticksPerProbe = selectTicksPerProbe();
        return hasPeriodEnded;
    }

    private int selectTicksPerProbe() {
        if (linksByPeerName.isEmpty()) return PERIOD_MILLIS / TICK_MILLIS;
        if (linksByPeerName.values().stream().anyMatch(link -> link.countRecentLosses(tickCount) > 0)) return 1;
        return peerNames.size() > maxLinkCount ? TICKS_PER_PROBE_IN_LARGE_CLUSTER : TICKS_PER_PROBE;
    }

    private void updateReportedValues() {
        List.of(cpuWaitMillis, syncMillis, usedCores, loopUtilization).forEach(SignalWindow::endPeriod);
        linksByPeerName.values().forEach(ProbedLink::endPeriod);
        reportedCores = usedCores.computeMedian();
        reportedLoopUtilization = loopUtilization.computeMedian();
        isSaturated = hasExhaustedResource() && reportedCores >= MIN_BUSY_CORES;
        // The worst link may be the one to the peer that asks.
        reportedValues = collectValues(
                SignalWindow::getPeakValue,
                link -> Math.max(link.computeMeanLossCount(tickCount), link.countRecentLosses(tickCount)),
                Math.max(0, linksByPeerName.size() - 2));
    }

    /** Batching makes the CPU time per task fall with the load, so queueing shows the limit better than utilization does. */
    private boolean hasExhaustedResource() {
        double queueingMillis = linksByPeerName.values().stream()
                .filter(link -> link.roundTripMillis.getPeakValue().isPresent())
                .mapToDouble(ProbedLink::computeQueueingMillis)
                .min()
                .orElse(0);
        return queueingMillis + cpuWaitMillis.computeMedian() > SATURATED_QUEUEING_MILLIS
                || reportedLoopUtilization > SATURATED_LOOP_UTILIZATION;
    }

    /** {@code lossRank} selects one of the links' loss counts, in ascending order. */
    private Map<Signal, Double> collectValues(
            Function<SignalWindow, Optional<Double>> getValue,
            Function<ProbedLink, Double> getLossCount,
            int lossRank) {
        Map<Signal, Double> values = new EnumMap<>(Signal.class);
        getValue.apply(cpuWaitMillis).ifPresent(value -> values.put(Signal.CPU_STARVATION, value));
        getValue.apply(syncMillis).ifPresent(value -> values.put(Signal.SLOW_DISK, value));
        // A fault of this machine affects all of its links, and a fault of a peer only one.
        linksByPeerName.values().stream()
                .flatMap(link -> getValue.apply(link.roundTripMillis).stream())
                .min(Double::compare)
                .ifPresent(value -> values.put(Signal.NETWORK_DELAY, value));
        List<Double> lossCounts =
                linksByPeerName.values().stream().map(getLossCount).sorted().toList();
        if (!lossCounts.isEmpty()) values.put(Signal.PACKET_LOSS, lossCounts.get(lossRank));
        return values;
    }

    private void updateDrainReason() {
        Map<Signal, Double> values = collectValues(
                SignalWindow::getSustainedValue,
                link -> link.countRecentLosses(tickCount),
                (linksByPeerName.size() - 1) / 2);
        // One link does not show which of its ends is at fault.
        if (streamReports().count() < 2) values.keySet().removeAll(List.of(Signal.NETWORK_DELAY, Signal.PACKET_LOSS));
        // A near peer counts from the first period of its link.
        for (ProbedLink link : linksByPeerName.values()) {
            link.roundTripMillis
                    .getPeakValue()
                    .ifPresent(millis ->
                            values.computeIfPresent(Signal.NETWORK_DELAY, (signal, value) -> Math.min(value, millis)));
        }
        double ownWaitMillis = values.getOrDefault(Signal.CPU_STARVATION, 0.0);
        values.computeIfPresent(Signal.NETWORK_DELAY, (signal, value) -> value - ownWaitMillis);
        Excess excess = findExcess(values, 1);
        Excess remainingExcess = findExcess(values, RECOVERED_FRACTION);
        if (remainingExcess != null && policy.isRecovering()) LOG.info("{} is still slow {}", name, remainingExcess);
        Verdict verdict = remainingExcess == null ? Verdict.RECOVERED : Verdict.MARGINAL;
        if (excess != null) verdict = isUnproductive() ? Verdict.SLOW_AND_UNPRODUCTIVE : Verdict.SLOW;
        policy.endPeriod(verdict, getPeerState(), arePeersSaturated(excess));
        boolean wasSlow = isSlow;
        isSlow = excess != null;
        if (!wasSlow && isWaitingForCapacity())
            LOG.info("{} keeps its work because its peers are saturated {}", name, excess);
        // A symptom can pass its limit before its cause does.
        if (policy.isDrained()
                && excess != null
                && (drainReason == null || excess.signal().compareTo(drainReason) < 0)) {
            drainReason = excess.signal();
            LOG.warn("{} is slow {}", name, excess);
        } else if (!policy.isDrained() && drainReason != null) {
            drainReason = null;
            LOG.info("{} no longer counts as slow", name);
        }
    }

    private boolean isUnproductive() {
        double peerCores = streamWorkingReports()
                .mapToDouble(HealthReport::usedCores)
                .min()
                .orElse(0);
        return usedCores.getPeakValue().orElse(0.0) < UNPRODUCTIVE_SHARE * peerCores;
    }

    /**
     * One of two peers is enough, because each would get half of this process's work. That work can itself cause waits for a
     * CPU, which would move with it, so for those the peers are judged with their share of it. The waits lower this process's
     * utilization, so its work counts as at least that of the peer.
     */
    private boolean arePeersSaturated(@Nullable Excess excess) {
        long peerCount = streamWorkingReports().count();
        boolean mayBeOverloaded = excess != null && excess.signal() == Signal.CPU_STARVATION && !policy.isDrained();
        double addedShare = mayBeOverloaded ? 1 / (double) peerCount : 0;
        long saturatedCount = streamWorkingReports()
                .filter(report -> report.isSaturated()
                        || report.loopUtilization()
                                        + addedShare * Math.max(reportedLoopUtilization, report.loopUtilization())
                                > SATURATED_LOOP_UTILIZATION)
                .count();
        return saturatedCount > 0 && 2 * saturatedCount >= peerCount;
    }

    /** Returns the first signal that is further than {@code fraction} of the range from the peers' value to the limit. */
    private @Nullable Excess findExcess(Map<Signal, Double> values, double fraction) {
        for (Map.Entry<Signal, Double> entry : values.entrySet()) {
            Signal signal = entry.getKey();
            List<Double> peerValues = streamReports()
                    .map(HealthReport::valuesBySignal)
                    .filter(reported -> reported.containsKey(signal))
                    .map(reported -> getComparableValue(reported, signal))
                    .sorted()
                    .toList();
            if (peerValues.isEmpty()) continue;
            // The upper median: more than half of the peers are at least this fast. Losses are so rare that
            // any peer that has them too shows a general fault.
            double peerValue =
                    peerValues.get(signal == Signal.PACKET_LOSS ? peerValues.size() - 1 : peerValues.size() / 2);
            if (signal == Signal.CPU_STARVATION) peerValue *= computeExpectedWaitFactor();
            if (entry.getValue() - peerValue > fraction * (signal.computeLimit(peerValue) - peerValue))
                return new Excess(signal, entry.getValue(), peerValue);
        }
        return null;
    }

    /** On equally contended CPUs, a fair scheduler makes the process with more work wait disproportionately longer. */
    private double computeExpectedWaitFactor() {
        double peerCores =
                streamReports().mapToDouble(HealthReport::usedCores).max().orElse(0);
        return reportedCores > peerCores
                ? Math.min(MAX_EXPECTED_WAIT_FACTOR, Math.pow(reportedCores / peerCores, 2))
                : 1;
    }

    /** A peer's wait for a CPU is part of the round trips to it. */
    private static double getComparableValue(Map<Signal, Double> reported, Signal signal) {
        double waitMillis = signal == Signal.NETWORK_DELAY ? reported.getOrDefault(Signal.CPU_STARVATION, 0.0) : 0;
        return reported.getOrDefault(signal, 0.0) + waitMillis;
    }

    private PeerState getPeerState() {
        if (peerNames.size() > maxLinkCount) return isPeerWaiting ? PeerState.SLOW : PeerState.HEALTHY;
        return findDrainedPeer()
                .map(peerName -> peerName.compareTo(name) < 0 ? PeerState.DRAINED_WITH_PRIORITY : PeerState.DRAINED)
                .orElse(
                        isPeerWaiting || streamReports().anyMatch(HealthReport::isSlow)
                                ? PeerState.SLOW
                                : PeerState.HEALTHY);
    }

    private Stream<HealthReport> streamReports() {
        return linksByPeerName.values().stream().map(ProbedLink::getReport).filter(Objects::nonNull);
    }

    private Stream<HealthReport> streamWorkingReports() {
        return streamReports().filter(report -> !report.isDrained());
    }

    private void replaceLinks() {
        new TreeMap<>(linksByPeerName).forEach((peerName, link) -> {
            if (link.hasTimedOut(tickCount)) removeLink(peerName);
        });
        List<String> unlinkedNames = new ArrayList<>(peerNames);
        unlinkedNames.removeAll(linksByPeerName.keySet());
        if (linksByPeerName.size() == maxLinkCount && !unlinkedNames.isEmpty()) {
            if (isWaitingForCapacity()) removeOldestLink();
            else removeUnsuitableLinks(Math.min(maxLinkCount / 2, unlinkedNames.size()));
        }
        while (linksByPeerName.size() < maxLinkCount && !unlinkedNames.isEmpty())
            linksByPeerName.put(unlinkedNames.remove(random.nextInt(unlinkedNames.size())), new ProbedLink(tickCount));
    }

    private boolean isWaitingForCapacity() {
        return isSlow && !policy.isDrained() && !policy.havePeersCapacity();
    }

    /** Renews the sample of peers without bias. A search for idle peers would drain much of an overloaded cluster. */
    private void removeOldestLink() {
        linksByPeerName.entrySet().stream()
                .filter(entry -> entry.getValue().hasFullLossWindow(tickCount))
                .min(Comparator.comparingLong(entry -> entry.getValue().firstTick))
                .ifPresent(entry -> removeLink(entry.getKey()));
    }

    /**
     * Slow peers would hide a fault of this machine, and peers in other regions would make it look slow. The oldest links
     * stay, because only they have full windows, unless their peers are drained.
     */
    private void removeUnsuitableLinks(int maxCount) {
        linksByPeerName.entrySet().stream()
                .filter(entry -> entry.getValue().isPeerSlowOrDistant())
                .sorted(Map.Entry.comparingByValue(Comparator.comparing(ProbedLink::isPeerDrained)
                        .thenComparingLong(link -> link.firstTick)
                        .reversed()))
                .limit(maxCount)
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::removeLink);
    }
}
