package io.fenceq.core.shard.request;

import io.fenceq.core.proto.ShardRequest;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.core.shard.RequestOperation;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.catalog.CatalogOperation;
import io.fenceq.core.shard.catalog.GroupAccessOperation;
import io.fenceq.core.shard.catalog.LabelMigrationOperation;
import io.fenceq.core.shard.catalog.PermitOperation;
import io.fenceq.core.shard.catalog.RateLimitOperation;
import java.util.function.Consumer;

/** Maps each kind of request to its operation. */
public final class RequestOperations {
    private RequestOperations() {}

    /** Starts a request on an open shard, and calls {@code responder} once. */
    public static void startRequest(Shard shard, ShardRequest request, Consumer<ShardResponse.Builder> responder) {
        createOperation(shard, request, responder).start();
    }

    private static RequestOperation createOperation(
            Shard shard, ShardRequest request, Consumer<ShardResponse.Builder> responder) {
        if (request.hasSyncPartition()) return new SyncPartitionOperation(shard, request, responder);
        if (request.hasCheckGroupOfQueue()) return new GroupAccessOperation(shard, request, responder);
        if (request.getScanTasks().getIsCountOnly()) return new CountPartitionsOperation(shard, request, responder);
        if (request.hasScanTasks()) return new ScanTasksOperation(shard, request, responder);
        if (request.hasFinishLabelMigration()) return new LabelMigrationOperation(shard, request, responder);
        if (request.hasRequestPermits()) return new PermitOperation(shard, request, responder);
        return switch (request.getRequest().getOperationCase()) {
            case ENQUEUE_TASK, ENQUEUE_TASKS -> new EnqueueOperation(shard, request, responder);
            case COMPLETE_TASK, FAIL_TASK, RELEASE_TASK, EXTEND_LEASE ->
                new ReceiptOperation(shard, request, responder);
            case SEARCH_TASKS -> new SearchOperation(shard, request, responder);
            case LIST_KEY_HISTORY -> new ListKeyHistoryOperation(shard, request, responder);
            case GET_TASK -> new GetTaskOperation(shard, request, responder);
            case GET_TASK_PAYLOAD -> new GetPayloadOperation(shard, request, responder);
            case REPAIR_TASK -> new RepairOperation(shard, request, responder);
            case GET_ORDERING_KEY, UPDATE_ORDERING_KEY -> new OrderingKeyOperation(shard, request, responder);
            case SET_RATE_LIMIT, GET_RATE_LIMIT, DELETE_RATE_LIMIT, LIST_RATE_LIMITS ->
                new RateLimitOperation(shard, request, responder);
            default -> new CatalogOperation(shard, request, responder);
        };
    }
}
