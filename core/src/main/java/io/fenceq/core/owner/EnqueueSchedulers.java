package io.fenceq.core.owner;

import io.fenceq.core.common.Context;
import java.util.ArrayList;
import java.util.List;

/** One scheduler per store group, so that a slow group delays only the enqueues of its own shards. */
final class EnqueueSchedulers {
    private final Context context;
    private final List<EnqueueScheduler> schedulers = new ArrayList<>();

    EnqueueSchedulers(Context context) {
        this.context = context;
        for (int group = 0; group < context.layout.groupCount(); group++) {
            schedulers.add(new EnqueueScheduler(context, this::sumWaitingWeight));
        }
    }

    EnqueueScheduler getScheduler(int shard) {
        return schedulers.get(context.layout.getGroup(shard));
    }

    void startCatchUp() {
        schedulers.forEach(EnqueueScheduler::startCatchUp);
    }

    void startWaitingEnqueues() {
        for (EnqueueScheduler scheduler : schedulers) scheduler.startWaitingEnqueues();
    }

    /** Returns whether a backlog of {@code shard} may add to the owner's {@code pendingCount} uncommitted hand-outs. */
    boolean admitHandOut(int shard, long queueId, long readyCount, int pendingCount) {
        return getScheduler(shard).admitHandOut(queueId, readyCount, pendingCount / schedulers.size());
    }

    private int sumWaitingWeight() {
        int weight = 0;
        for (EnqueueScheduler scheduler : schedulers) weight += scheduler.getWaitingWeight();
        return weight;
    }
}
