package io.fenceq.core.shard.row;

import static com.google.common.base.Preconditions.checkState;

import io.fenceq.core.proto.KeyRecord;
import io.fenceq.core.proto.PriorityCount;
import io.fenceq.protocol.wire.FieldWriter;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** How many successors of one ordering key have each priority above 0. */
final class SuccessorPriorities {
    private static final int MAX_BYTES_PER_PRIORITY = 16;

    private final NavigableMap<Integer, Long> countsByPriority = new TreeMap<>();

    SuccessorPriorities(List<PriorityCount> counts) {
        for (PriorityCount count : counts) countsByPriority.put(count.getPriority(), count.getTaskCount());
    }

    int getMaxPriority() {
        return countsByPriority.isEmpty() ? 0 : countsByPriority.lastKey();
    }

    void addCount(int priority, int delta) {
        long count = countsByPriority.merge(priority, (long) delta, Long::sum);
        checkState(count >= 0, "priority=%s has a negative count of successors", priority);
        if (count == 0) countsByPriority.remove(priority);
    }

    int estimateEncodedBytes() {
        return countsByPriority.size() * MAX_BYTES_PER_PRIORITY;
    }

    void writeTo(FieldWriter output) {
        countsByPriority.forEach((priority, count) -> output.writeMessage(
                KeyRecord.SUCCESSOR_PRIORITIES_FIELD_NUMBER,
                PriorityCount.newBuilder()
                        .setPriority(priority)
                        .setTaskCount(count)
                        .build()));
    }
}
