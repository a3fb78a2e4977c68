package io.fenceq.core.gateway.directory;

import io.fenceq.core.common.LabelCopies;
import io.fenceq.core.gateway.routing.Call;
import io.fenceq.core.gateway.routing.Router;
import io.fenceq.core.proto.PartitionStatus;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.core.proto.SyncPartition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Copies a descriptor to a queue's partitions in one store group. The first partition gets the labels, and only if it is
 * outdated. The others change after its commit, so no loss leaves the store group a descriptor without its labels.
 */
final class StoreGroupSync {
    private final Router router;
    private final Call call;
    private final QueueDescriptor queue;
    private final List<Runnable> deferredSyncs = new ArrayList<>();
    private boolean areLabelsStored;

    StoreGroupSync(Router router, Call call, QueueDescriptor queue) {
        this.router = router;
        this.call = call;
        this.queue = queue;
    }

    void syncFirstPartition(int shard, SyncPartition.Builder sync, Consumer<PartitionStatus> onStatus) {
        Consumer<PartitionStatus> onStored = status -> {
            areLabelsStored = true;
            deferredSyncs.forEach(Runnable::run);
            onStatus.accept(status);
        };
        syncWithoutLabels(
                shard,
                sync,
                onStored,
                () -> sendSync(shard, sync.setQueue(queue).setStoresLabels(true), onStored));
    }

    void syncLaterPartition(int shard, SyncPartition.Builder sync, Consumer<PartitionStatus> onStatus) {
        syncWithoutLabels(shard, sync, onStatus, () -> {
            if (areLabelsStored) sendSync(shard, sync, onStatus);
            else deferredSyncs.add(() -> sendSync(shard, sync, onStatus));
        });
    }

    private void syncWithoutLabels(
            int shard, SyncPartition.Builder sync, Consumer<PartitionStatus> onStatus, Runnable onAwaitsLabels) {
        sendSync(shard, sync.clone().setRequiresLabels(LabelCopies.areRequired(queue)), status -> {
            if (status.getAwaitsLabels()) onAwaitsLabels.run();
            else onStatus.accept(status);
        });
    }

    private void sendSync(int shard, SyncPartition.Builder sync, Consumer<PartitionStatus> onStatus) {
        router.send(
                call,
                ShardRequest.newBuilder().setShard(shard).setSyncPartition(sync),
                response -> onStatus.accept(response.getPartitionStatus()));
    }
}
