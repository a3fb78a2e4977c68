package io.fenceq.client.producer;

import io.fenceq.client.producer.KeyOrder.PendingEnqueue;
import io.fenceq.client.producer.KeyOrder.TaskPosition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Selects the calls of one ordering key that may be sent next. */
final class EnqueueBatches {
    private static final int MAX_BATCH_TASKS = 1_000;
    private static final int MAX_BATCH_BYTES = 2 << 20;

    private EnqueueBatches() {}

    /** Returns, for each ordering group, the leading {@code positions} that no sent or failed task can precede. */
    static Collection<List<TaskPosition>> findUnblockedPositions(List<TaskPosition> positions, OrderingGroups groups) {
        Map<String, List<TaskPosition>> unblockedByGroup = new LinkedHashMap<>();
        Set<String> seenGroups = new HashSet<>();
        Set<String> blockedGroups = new HashSet<>();
        boolean hasUnknownGroup = false;
        for (TaskPosition position : positions) {
            String knownGroup = groups.findGroup(position.getQueue());
            // No group name contains a space.
            String group = knownGroup != null ? knownGroup : " " + position.getQueue();
            hasUnknownGroup |= knownGroup == null;
            seenGroups.add(group);
            if (hasUnknownGroup && seenGroups.size() > 1) break;
            if (position.isSent || position.isFailed() || position.hasPendingResume()) blockedGroups.add(group);
            if (blockedGroups.contains(group)) continue;
            unblockedByGroup.computeIfAbsent(group, unused -> new ArrayList<>()).add(position);
        }
        return unblockedByGroup.values();
    }

    /** Returns the calls of one request for the first of {@code positions}, which are unblocked and of one group. */
    static List<PendingEnqueue> selectCalls(List<TaskPosition> positions) {
        List<PendingEnqueue> batch = new ArrayList<>();
        int batchBytes = 0;
        for (TaskPosition position : positions) {
            PendingEnqueue call = position.calls.element();
            if (call.atomicBatch != null) return batch.isEmpty() ? List.copyOf(call.atomicBatch) : batch;
            batchBytes += call.task.getSerializedSize();
            if (position.mustBeSentAlone || batch.size() == MAX_BATCH_TASKS || batchBytes > MAX_BATCH_BYTES)
                return batch.isEmpty() ? List.of(call) : batch;
            batch.add(call);
        }
        return batch;
    }

    /** Returns false for an atomic {@code batch} of which a part has failed, or whose tasks are not the first of {@code positions}. */
    static boolean isSendable(List<PendingEnqueue> batch, List<TaskPosition> positions) {
        if (batch.get(0).atomicBatch == null) return true;
        if (batch.stream().anyMatch(call -> call.state != PendingEnqueue.State.WAITING)) return false;
        List<TaskPosition> batchPositions =
                batch.stream().map(PendingEnqueue::getPosition).distinct().toList();
        return batchPositions.equals(positions.subList(0, Math.min(positions.size(), batchPositions.size())));
    }
}
