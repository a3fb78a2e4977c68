package io.fenceq.core.lease;

import static io.fenceq.core.common.Context.MILLISECOND;

import io.fenceq.core.common.Context;
import io.fenceq.core.common.Timers;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.ShardLocation;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * Finds the store groups that answer none of an owner's writes. Heartbeats prove only the path to the membership's
 * group, so without a report the owner would keep shards that it cannot serve.
 *
 * <p>It also compares the groups with each other, because a slow or failed one holds credits that the others could use.
 */
public final class StoreGroupMonitor {
    private static final long CHECK_INTERVAL_NANOS = 500 * MILLISECOND;

    /** Longer than an election, and below a call's timeout. Counting checks ignores a pause of this process. */
    private static final int SILENT_CHECKS_BEFORE_REPORT = 6;

    /** A single silent check can be a lost request. */
    private static final int SILENT_CHECKS_BEFORE_SLOW = 2;
    /** Fewer answers of other groups can come from the beginning and the end of an outage of the whole store. */
    private static final int OTHER_ANSWERS_BEFORE_FAILURE = 4;
    // A group is slow while all answers of one check took this long, and this many times as long as another group's.
    private static final long MIN_SLOW_LATENCY_NANOS = 100 * MILLISECOND;
    private static final int MIN_SLOW_FACTOR = 4;
    private static final int CHECKS_BEFORE_RECOVERY = 4;

    public interface Listener {
        /** Receives the groups that answer no write although heartbeats are answered, whenever they change. */
        void onUnreachableGroups(List<Integer> groups);

        /** Receives the slow groups whenever they change. */
        void onSlowGroups(List<Integer> groups);

        /** {@code group} answers no write although another group does. Unlike a report, this needs no heartbeats. */
        void onGroupFailed(int group);
    }

    private final Context context;
    private final StorePipelines pipelines;
    private final BooleanSupplier isViewFresh;
    private final Listener listener;
    private final List<GroupProbe> probes = new ArrayList<>();
    private final Timers.Timer checkTimer;
    private List<Integer> reportedGroups = List.of();
    private List<Integer> slowGroups = List.of();
    private int nextProbeIndex;

    public StoreGroupMonitor(
            Context context, StorePipelines pipelines, BooleanSupplier isViewFresh, Listener listener) {
        this.context = context;
        this.isViewFresh = isViewFresh;
        this.listener = listener;
        this.pipelines = pipelines;
        checkTimer = context.timers.create(this::checkGroups);
        applyLayout();
    }

    /** Monitors the groups that hold a shard in {@link Context#layout}. */
    public void applyLayout() {
        SortedMap<Integer, ShardLocation> locationsByGroup = new TreeMap<>();
        context.layout.locations().forEach(location -> locationsByGroup.putIfAbsent(location.group(), location));
        probes.removeIf(probe -> !locationsByGroup.containsKey(probe.group));
        probes.forEach(probe -> locationsByGroup.remove(probe.group));
        locationsByGroup.values().forEach(location -> probes.add(new GroupProbe(location)));
        probes.sort(Comparator.comparingInt(probe -> probe.group));
    }

    public void start() {
        checkTimer.scheduleWithin(CHECK_INTERVAL_NANOS);
    }

    private void checkGroups() {
        List<Integer> groups = new ArrayList<>();
        for (GroupProbe probe : probes) {
            probe.recordCheck();
            // Group 0 holds the membership.
            if (probe.group == 0 || probe.unreachableCheckCount < SILENT_CHECKS_BEFORE_REPORT) continue;
            groups.add(probe.group);
            // The owner loses the group's shards, so nothing else would show that the group is reachable again.
            probe.pipeline.schedule(probe);
        }
        if (!groups.equals(reportedGroups)) listener.onUnreachableGroups(groups);
        reportedGroups = groups;
        if (probes.size() > 1 || !slowGroups.isEmpty()) compareGroups();
        start();
    }

    private void compareGroups() {
        long bestLatencyNanos = probes.stream()
                .mapToLong(probe -> probe.latencyNanos)
                .filter(latencyNanos -> latencyNanos > 0)
                .min()
                .orElse(Long.MAX_VALUE);
        boolean hasAnyAnswered = probes.stream().anyMatch(probe -> probe.hasAnswered);
        List<Integer> groups = new ArrayList<>();
        for (GroupProbe probe : probes) {
            boolean isSlow = probe.latencyNanos > MIN_SLOW_LATENCY_NANOS
                    && probe.latencyNanos / MIN_SLOW_FACTOR > bestLatencyNanos;
            probe.remainingSlowChecks = isSlow ? CHECKS_BEFORE_RECOVERY : Math.max(0, probe.remainingSlowChecks - 1);
            if (probe.remainingSlowChecks > 0) groups.add(probe.group);
            if (probe.silentCheckCount > 0 && hasAnyAnswered) probe.otherAnswerCount++;
            if (probe.silentCheckCount >= SILENT_CHECKS_BEFORE_REPORT
                    && probe.otherAnswerCount >= OTHER_ANSWERS_BEFORE_FAILURE) listener.onGroupFailed(probe.group);
        }
        if (!groups.equals(slowGroups)) listener.onSlowGroups(groups);
        slowGroups = groups;
        if (probes.stream()
                .anyMatch(probe -> probe.silentCheckCount > 0 || probe.latencyNanos > MIN_SLOW_LATENCY_NANOS))
            probeNextGroup();
    }

    /** Gives the comparison a current latency of one group, which may be idle. */
    private void probeNextGroup() {
        for (int count = 0; count < probes.size(); count++) {
            nextProbeIndex = (nextProbeIndex + 1) % probes.size();
            GroupProbe probe = probes.get(nextProbeIndex);
            if (probe.silentCheckCount > 0) continue;
            probe.pipeline.schedule(probe);
            return;
        }
    }

    /** Sends an acquisition whose condition never holds. */
    private final class GroupProbe extends RequestPipeline.Source<WriteOperation, WriteResult>
            implements RequestPipeline.ResultHandler<WriteResult> {
        final RequestPipeline<WriteOperation, WriteResult> pipeline;
        final int slot;
        final int group;
        private final RequestPipeline<ReadOperation, ReadResult> readPipeline;
        boolean hasAnswered;
        // Since the last answer: the checks at which a write was overdue, those of them at which heartbeats were
        // answered,
        // and those at which another group had answered.
        int silentCheckCount;
        int unreachableCheckCount;
        int otherAnswerCount;
        /** Of the last check with an answer. It is 0 before the first, and {@code Long.MAX_VALUE} while the group is silent. */
        long latencyNanos;

        int remainingSlowChecks;
        /** A lost probe must be repeated, or an idle group would stay silent. */
        private boolean isUnanswered;

        GroupProbe(ShardLocation location) {
            group = location.group();
            slot = location.slot();
            pipeline = pipelines.getWritePipeline(group);
            readPipeline = pipelines.getReadPipeline(group);
        }

        void recordCheck() {
            long writeLatencyNanos = pipeline.pollMinLatencyNanos();
            hasAnswered = writeLatencyNanos > 0;
            if (hasAnswered) {
                latencyNanos = Math.max(writeLatencyNanos, readPipeline.pollMinLatencyNanos());
                silentCheckCount = 0;
                unreachableCheckCount = 0;
                otherAnswerCount = 0;
            } else if (pipeline.isOverdue()) {
                if (++silentCheckCount >= SILENT_CHECKS_BEFORE_SLOW) latencyNanos = Long.MAX_VALUE;
                if (isViewFresh.getAsBoolean()) unreachableCheckCount++;
                if (isUnanswered) pipeline.schedule(this);
            }
        }

        @Override
        boolean collectOperations(RequestPipeline.Request<WriteOperation, WriteResult> request) {
            long owner = context.createRandomId();
            isUnanswered = true;
            request.add(new WriteOperation.AcquireLease(slot, owner, Long.MAX_VALUE - 1, context.nodeName, 0), 0, this);
            return false;
        }

        @Override
        public void onResult(WriteResult result) {
            isUnanswered = false;
        }

        @Override
        public void onOverdue() {}
    }
}
