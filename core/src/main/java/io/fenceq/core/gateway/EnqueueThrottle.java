package io.fenceq.core.gateway;

import io.fenceq.core.proto.ShardRequest;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.protocol.Enqueues;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Refuses at the gateway the enqueues that an overloaded owner would refuse, which spares its core thread. Once the owner
 * has refused an enqueue of a partition, each task of that partition needs a permit, and the owner's answers return permits. The
 * owner thus receives about a tenth more than it accepts, and alone decides the rate.
 */
final class EnqueueThrottle {
    private static final double PERMITS_PER_ACCEPTED_TASK = 1.05;
    private static final double PERMITS_PER_REFUSED_TASK = 0.5;

    // The rate rises faster once the owner has stopped refusing.
    private static final int CHECKS_BEFORE_RECOVERY = 5;
    private static final double PERMITS_PER_TASK_IN_RECOVERY = 1.5;

    private static final int CHECKS_WITHOUT_REFUSAL_BEFORE_END = 5;

    /** Batches and samples are sent with too few permits. */
    private static final int MAX_PERMIT_DEBT = 1_000;

    private static final class ThrottledPartition {
        double permits;
        int checkCountSinceOwnerRefusal;
        int checkCountSinceRefusal;
    }

    private record PartitionId(long queueId, int shard) {}

    private final Map<PartitionId, ThrottledPartition> partitionsById = new HashMap<>();

    /** Returns whether {@code request} may be sent. A sample always may, so that the owner can estimate the demand. */
    boolean tryAcquire(ShardRequest request) {
        ThrottledPartition partition = findPartition(request);
        if (partition == null) return true;
        if (partition.permits <= 0 && !Enqueues.isSampled(request.getRequest())) {
            partition.checkCountSinceRefusal = 0;
            return false;
        }
        partition.permits = Math.max(-MAX_PERMIT_DEBT, partition.permits - request.getQueueIdsCount());
        return true;
    }

    void recordResponse(ShardRequest request, ShardResponse response) {
        boolean isRefused = response.getIsQueueThrottled();
        if (isRefused) partitionsById.computeIfAbsent(getPartitionId(request), id -> new ThrottledPartition());
        ThrottledPartition partition = findPartition(request);
        if (partition == null) return;
        double permitsPerTask = PERMITS_PER_ACCEPTED_TASK;
        if (isRefused) {
            partition.checkCountSinceOwnerRefusal = 0;
            partition.checkCountSinceRefusal = 0;
            permitsPerTask = PERMITS_PER_REFUSED_TASK;
        } else if (partition.checkCountSinceOwnerRefusal >= CHECKS_BEFORE_RECOVERY) {
            permitsPerTask = PERMITS_PER_TASK_IN_RECOVERY;
        }
        partition.permits += permitsPerTask * request.getQueueIdsCount();
    }

    /** Call every 100 ms. Each partition gets one permit, because it may have no enqueue in flight that could earn one. */
    void runCheck() {
        partitionsById.values().removeIf(partition -> {
            partition.permits++;
            partition.checkCountSinceOwnerRefusal++;
            return ++partition.checkCountSinceRefusal > CHECKS_WITHOUT_REFUSAL_BEFORE_END;
        });
    }

    private @Nullable ThrottledPartition findPartition(ShardRequest request) {
        if (partitionsById.isEmpty() || Enqueues.countTasks(request.getRequest()) == 0) return null;
        return partitionsById.get(getPartitionId(request));
    }

    private static PartitionId getPartitionId(ShardRequest request) {
        return new PartitionId(request.getQueueIds(0), request.getShard());
    }
}
