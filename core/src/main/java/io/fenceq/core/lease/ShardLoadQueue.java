package io.fenceq.core.lease;

import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntSupplier;

/**
 * Starts the loads of one store group's acquired shards as their reads fit into its pipeline, and the most urgent first. Loads that all
 * start at once also end together, so every shard would wait for the whole takeover. See journal/faults-near-capacity.md.
 */
final class ShardLoadQueue extends RequestPipeline.Source<ReadOperation, ReadResult> {
    /** A turn starts a further load for this many other sources, so that a backlog of their reads does not starve the loads. */
    private static final int SOURCES_PER_LOAD = 16;

    /** Urgencies change, but a sort for each start would take minutes with the most shards. */
    private static final int LOADS_PER_SORTED_START = 32;

    private record Load(IntSupplier urgency, Runnable start) {}

    private final RequestPipeline<ReadOperation, ReadResult> pipeline;
    private final List<Load> loads = new ArrayList<>();
    private int startsUntilSort;

    ShardLoadQueue(RequestPipeline<ReadOperation, ReadResult> pipeline) {
        this.pipeline = pipeline;
    }

    void addLoad(IntSupplier urgency, Runnable start) {
        loads.add(new Load(urgency, start));
        startsUntilSort = 0;
        pipeline.schedule(this);
    }

    /** Adds no operation itself: the started shards' readers are the pipeline's next sources. */
    @Override
    boolean collectOperations(RequestPipeline.Request<ReadOperation, ReadResult> request) {
        for (int count = 1 + pipeline.countSources() / SOURCES_PER_LOAD; count > 0 && !loads.isEmpty(); count--)
            startMostUrgentLoad();
        return !loads.isEmpty();
    }

    private void startMostUrgentLoad() {
        if (startsUntilSort-- == 0) {
            loads.sort(Comparator.comparingInt(load -> load.urgency().getAsInt()));
            startsUntilSort = loads.size() / LOADS_PER_SORTED_START;
        }
        loads.remove(loads.size() - 1).start().run();
    }
}
