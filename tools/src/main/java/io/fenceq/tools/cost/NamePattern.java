package io.fenceq.tools.cost;

import io.fenceq.verification.workload.Workload;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** The names of a workload's queues, and the selectors of its pools. */
enum NamePattern {
    /** Each pool subscribes to the prefix of its own namespace, as in {@code bench}. */
    NAMESPACES,
    /** The same, but all queues of one namespace are created before those of the next. */
    SEQUENTIAL,
    /** All queues are in one namespace, and each pool subscribes to a longer prefix. */
    SINGLE,
    /** Each pool lists the exact names of its queues. */
    LISTS,
    /** Each queue is its own namespace, so they take all shards round-robin, in random order, as in a store of release 0.4.1. */
    FLAT,
    /** Every worker subscribes to {@code *}. */
    WILDCARD;

    String getQueueName(Workload workload, int queueIndex) {
        return getPrefix(queueIndex % workload.workers().poolCount()) + queueIndex + (this == FLAT ? ".queue" : "");
    }

    List<String> listSelectors(Workload workload, int poolIndex) {
        return switch (this) {
            case NAMESPACES, SEQUENTIAL, SINGLE, FLAT -> List.of(getPrefix(poolIndex) + "*");
            case WILDCARD -> List.of("*");
            case LISTS ->
                IntStream.iterate(
                                poolIndex,
                                index -> index < workload.queues().count(),
                                index -> index + workload.workers().poolCount())
                        .mapToObj(index -> getQueueName(workload, index))
                        .toList();
        };
    }

    private String getPrefix(int poolIndex) {
        return "cost.p" + poolIndex + (this == SINGLE ? "-" : ".");
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
