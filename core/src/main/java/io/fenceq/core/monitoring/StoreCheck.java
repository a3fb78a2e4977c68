package io.fenceq.core.monitoring;

import static io.fenceq.core.common.Context.SECOND;

import io.fenceq.core.common.Context;
import io.fenceq.core.common.Timers;
import io.fenceq.core.proto.OwnerReport;
import io.fenceq.core.shard.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Finds out which shards can serve, with one read and one commit in each store group. Holding a shard's lease does not prove it. */
final class StoreCheck {
    /** Longer than an election of the store's leader. */
    static final int TIMEOUT_SECONDS = 2;

    private final Context context;
    private final Supplier<List<Shard>> listOpenShards;
    private final Timers.Timer timeoutTimer;
    // A group gets no further check while it is here, however long the store is down.
    private final Set<Integer> pendingGroups = new TreeSet<>();
    private final List<Consumer<OwnerReport>> callbacks = new ArrayList<>();

    StoreCheck(Context context, Supplier<List<Shard>> listOpenShards) {
        this.context = context;
        this.listOpenShards = listOpenShards;
        timeoutTimer = context.timers.create(this::publishResult);
    }

    /** Passes on a report that has only the fields of this check. Concurrent requests share one check. */
    void requestCheck(Consumer<OwnerReport> callback) {
        callbacks.add(callback);
        if (callbacks.size() > 1) return;
        for (Shard shard : listOpenShards.get()) {
            int group = context.layout.getGroup(shard.getId());
            if (!pendingGroups.add(group)) continue;
            shard.checkStore(() -> {
                pendingGroups.remove(group);
                if (pendingGroups.isEmpty()) publishResult();
            });
        }
        timeoutTimer.scheduleWithin(pendingGroups.isEmpty() ? 0 : TIMEOUT_SECONDS * SECOND);
    }

    private void publishResult() {
        timeoutTimer.cancel();
        List<Integer> groupsOfServingShards = listOpenShards.get().stream()
                .map(shard -> context.layout.getGroup(shard.getId()))
                .filter(group -> !pendingGroups.contains(group))
                .toList();
        OwnerReport result = OwnerReport.newBuilder()
                .setServingShardCount(groupsOfServingShards.size())
                .addAllCommittingGroups(new TreeSet<>(groupsOfServingShards))
                .addAllStalledGroups(pendingGroups)
                .build();
        List<Consumer<OwnerReport>> finishedCallbacks = List.copyOf(callbacks);
        callbacks.clear();
        for (Consumer<OwnerReport> callback : finishedCallbacks) callback.accept(result);
    }
}
