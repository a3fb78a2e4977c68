package io.fenceq.core.shard.request;

import io.fenceq.core.call.ShardCall;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.core.shard.RequestOperation;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.catalog.CatalogOperation;
import io.fenceq.core.shard.catalog.DenialOperation;
import io.fenceq.core.shard.catalog.GroupAccessOperation;
import io.fenceq.core.shard.catalog.GroupOperation;
import io.fenceq.core.shard.catalog.LabelMigrationOperation;
import io.fenceq.core.shard.catalog.PermitOperation;
import io.fenceq.core.shard.catalog.RateLimitOperation;
import io.fenceq.core.shard.catalog.ReplayEndOperation;

/** Maps each kind of request to its operation. */
public final class RequestOperations {
    private RequestOperations() {}

    /** Starts a request on an open shard, which answers it. */
    public static void startRequest(Shard shard, ShardCall call) {
        createOperation(shard, call).start();
    }

    private static RequestOperation createOperation(Shard shard, ShardCall call) {
        if (call.isEnqueue()) return new EnqueueOperation(shard, call);
        if (call.receipt != null) return new ReceiptOperation(shard, call);
        ShardRequest request = call.request;
        if (request.hasSyncPartition()) return new SyncPartitionOperation(shard, call);
        if (request.hasAdoptSplit()) return new AdoptSplitOperation(shard, call);
        if (request.hasRecordDenial()) return new DenialOperation(shard, call);
        if (request.hasCheckGroupOfQueue()) return new GroupAccessOperation(shard, call);
        if (request.getScanTasks().getIsCountOnly()) return new CountPartitionsOperation(shard, call);
        if (request.hasScanTasks()) return new ScanTasksOperation(shard, call);
        if (request.hasFinishLabelMigration()) return new LabelMigrationOperation(shard, call);
        if (request.hasEndedReplayId()) return new ReplayEndOperation(shard, call);
        if (request.hasSyncFeed() || request.hasReadFeed()) return new FeedOperation(shard, call);
        if (request.hasListSharedLimits()) return new ListSharedLimitsOperation(shard, call);
        if (request.hasLeaseLimitNotice()) return new LeaseLimitNoticeOperation(shard, call);
        if (request.hasRequestPermits()) return new PermitOperation(shard, call);
        return switch (request.getRequest().getOperationCase()) {
            case SEARCH_TASKS -> new SearchOperation(shard, call);
            case LIST_KEY_HISTORY -> new ListKeyHistoryOperation(shard, call);
            case GET_TASK -> new GetTaskOperation(shard, call);
            case GET_TASK_PAYLOAD -> new GetPayloadOperation(shard, call);
            case SEND_SIGNAL -> new SignalOperation(shard, call);
            case REPAIR_TASK -> new RepairOperation(shard, call);
            case GET_ORDERING_KEY, UPDATE_ORDERING_KEY -> new OrderingKeyOperation(shard, call);
            case SET_RATE_LIMIT, GET_RATE_LIMIT, DELETE_RATE_LIMIT, LIST_RATE_LIMITS ->
                new RateLimitOperation(shard, call);
            case GET_GROUP, UPDATE_GROUP -> new GroupOperation(shard, call);
            default -> new CatalogOperation(shard, call);
        };
    }
}
