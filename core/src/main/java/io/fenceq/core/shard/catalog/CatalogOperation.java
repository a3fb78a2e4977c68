package io.fenceq.core.shard.catalog;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import io.fenceq.core.call.ShardCall;
import io.fenceq.core.common.Context;
import io.fenceq.core.common.Labels;
import io.fenceq.core.common.QueueChanges;
import io.fenceq.core.common.QueueDefaults;
import io.fenceq.core.common.TaskKeyGrace;
import io.fenceq.core.format.ReplayRecords;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.proto.CatalogRecord;
import io.fenceq.core.proto.ChangeRecord;
import io.fenceq.core.proto.FinishDeletion;
import io.fenceq.core.proto.GroupRecord;
import io.fenceq.core.proto.LookUpQueue;
import io.fenceq.core.proto.NamespaceRecord;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.proto.QueueDescriptor.Status;
import io.fenceq.core.proto.RateLimitRecord;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.core.shard.RequestOperation;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.row.ChangeRow;
import io.fenceq.core.shard.row.MessageRow;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.CreateQueueRequest;
import io.fenceq.protocol.v1.EndReplayRequest;
import io.fenceq.protocol.v1.EndReplayResponse;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.ListQueuesRequest;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.UpdateQueueRequest;
import org.jspecify.annotations.Nullable;

/** Reads or changes the catalog. The answer is the queue's resulting descriptor, or none if there is no such queue. */
public final class CatalogOperation extends RequestOperation {
    static final ByteString CATALOG_KEY = ByteString.copyFrom(RowKeys.forTable(RowKeys.CATALOG));
    private static final NamePage.Table<QueueDescriptor> QUEUES =
            new NamePage.Table<>(RowKeys.QUEUE_NAME, QueueDescriptor.parser(), QueueDescriptor::getName);

    /** All gateways share one page in this time, so their load on the catalog does not grow with the cluster. */
    private static final long READ_AHEAD_INTERVAL_NANOS = 8 * Context.MILLISECOND;

    private @Nullable ChangeRow change;
    private @Nullable NamePage<QueueDescriptor> page;
    private boolean isLazyCreation;

    public CatalogOperation(Shard shard, ShardCall call) {
        super(shard, call);
    }

    @Override
    public void run() {
        change = requireOwnChange();
        Request clientRequest = request.getRequest();
        switch (clientRequest.getOperationCase()) {
            case CREATE_QUEUE -> createQueue(clientRequest.getCreateQueue());
            case UPDATE_QUEUE -> updateQueue(clientRequest.getUpdateQueue());
            case DELETE_QUEUE -> beginDeletion(clientRequest.getDeleteQueue().getQueue());
            case END_REPLAY -> {
                if (clientRequest.getEndReplay().hasQueue()) endReplayOfQueue(clientRequest.getEndReplay());
                else endReplayOfCluster();
            }
            case LIST_QUEUES -> listQueues(clientRequest.getListQueues());
            default -> {
                if (request.hasLookUpQueue()) lookUpQueue(request.getLookUpQueue());
                else if (request.hasEnableLazyPartitions()) enableLazyPartitions(request.getEnableLazyPartitions());
                else finishDeletion(request.getFinishDeletion());
            }
        }
    }

    private void lookUpQueue(LookUpQueue lookUp) {
        var row = requireQueue(lookUp.getName());
        if (isWaiting() || answerIfRepeated(lookUp.getName(), row.getValue())) return;
        if (lookUp.getAdoptsSplits() && !adoptSplits(row)) return;
        QueueDescriptor queue = row.getValue();
        if (queue != null
                && lookUp.getSynchronizedVersion() == queue.getVersion()
                && request.getQueueIds(0) == queue.getQueueId()) {
            row.setValue(
                    queue.toBuilder().setSynchronizedVersion(queue.getVersion()).build());
            replyWithQueue(row.getValue());
        } else if (queue != null
                && lookUp.getIsStaleAllowed()
                // Only a commit shows that this owner has outlasted a loss that it does not know of.
                && request.getSeenHistoryIdsList().stream().allMatch(id -> id == shard.dataLoss.getHistoryId())
                && row.writeSequence <= shard.tenure.getConfirmedSequence()) {
            replyNow(ShardResponse.newBuilder().addQueues(queue));
        } else {
            replyWithQueue(queue);
        }
    }

    /** A split changes only its group's row, which any number of queues then copy. Returns false if the operation must wait. */
    private boolean adoptSplits(MessageRow<QueueDescriptor> row) {
        QueueDescriptor queue = row.getValue();
        if (queue == null || queue.getStatus() != Status.ACTIVE) return true;
        var groupRow = requireGroup(queue.getGroup().getName());
        if (isWaiting()) return false;
        GroupRecord group = requireNonNull(groupRow.getValue());
        if (group.getPartitionCount() > queue.getGroup().getPartitionCount()) {
            QueueDescriptor next = createNextVersion(queue)
                    .setGroup(group.toBuilder().clearQueueCount())
                    .build();
            row.setValue(next);
            shard.listener.onQueueCreated(next);
        }
        return true;
    }

    private void createQueue(CreateQueueRequest creation) {
        var queueRow = requireQueue(creation.getQueue());
        var groupRow = requireGroup(creation.getOrderingGroup());
        var namespaceRow = requireNamespace(creation.getQueue());
        var catalogRow = requireMessage(CATALOG_KEY, CatalogRecord.parser());
        if (isWaiting() || answerIfRepeated(creation.getQueue(), queueRow.getValue())) return;
        QueueDescriptor existing = queueRow.getValue();
        GroupRecord group = groupRow.getValue();
        String conflict = existing == null ? null : findDifference(existing, creation);
        if (group != null
                && creation.hasPartitionCount()
                && creation.getPartitionCount() != group.getPartitionCount()
                // A split does not make an application's unchanged declaration fail.
                && !group.getEarlierPartitionCountsList().contains(creation.getPartitionCount())) {
            conflict = "orderingGroup=" + group.getName() + " has partitionCount=" + group.getPartitionCount()
                    + ", not " + creation.getPartitionCount();
        }
        if (conflict != null) {
            failAfterCommit(ErrorCode.QUEUE_CONFLICT, "queue=" + creation.getQueue() + " conflicts: " + conflict);
            return;
        }
        if (existing == null) {
            if (!changeRateLimit("", creation.getSettings().getRateLimit())) return;
            var catalog = requireNonNullElse(catalogRow.getValue(), CatalogRecord.getDefaultInstance()).toBuilder();

            catalog.setLastQueueId(catalog.getLastQueueId() + 1);
            if (group == null) group = createGroup(creation, namespaceRow, catalog);
            catalogRow.setValue(catalog.build());
            groupRow.setValue(
                    group.toBuilder().setQueueCount(group.getQueueCount() + 1).build());
            queueRow.setValue(QueueDescriptor.newBuilder()
                    .setQueueId(catalog.getLastQueueId())
                    .setName(creation.getQueue())
                    .setGroup(group.toBuilder().clearQueueCount())
                    .setVersion(1)
                    .setIsCreatedDuringReplay(ReplayRecords.mayBeRunning(catalog))
                    .setSettings(QueueDefaults.SETTINGS.toBuilder().mergeFrom(creation.getSettings()))
                    .putAllLabels(creation.getLabelsMap())
                    .build());
            shard.listener.onQueueCreated(requireNonNull(queueRow.getValue()));
            isLazyCreation = group.getPartitionCount() > 1
                    && group.getQueueCount() >= shard.context.options.getMaxIdlePartitions();
        } else if (existing.getStatus() == Status.DELETING) {
            // Not the outcome yet: the gateway finishes the deletion, and then repeats the creation.
            change = null;
        }
        replyWithQueue(queueRow.getValue());
    }

    private GroupRecord createGroup(
            CreateQueueRequest creation, MessageRow<NamespaceRecord> namespaceRow, CatalogRecord.Builder catalog) {
        GroupRecord.Builder group = GroupRecord.newBuilder()
                .setGroupId(catalog.getLastQueueId())
                .setName(creation.getOrderingGroup())
                .setPartitionCount(creation.hasPartitionCount() ? creation.getPartitionCount() : 1)
                .setHasFilteredKeys(true)
                .setTaskIdFloor(catalog.getMaxDeletedTaskId());
        var namespace = requireNonNullElse(namespaceRow.getValue(), NamespaceRecord.getDefaultInstance()).toBuilder();
        GroupPlacement.placeGroup(group, namespace, catalog, shard.context.layout.getShardCount());
        namespaceRow.setValue(namespace.build());
        return group.build();
    }

    /** An operator's pause, limit or priority does not make an application's unchanged declaration fail. */
    private static @Nullable String findDifference(QueueDescriptor existing, CreateQueueRequest creation) {
        if (!existing.getGroup().getName().equals(creation.getOrderingGroup())) {
            return "it exists with orderingGroup=" + existing.getGroup().getName() + ", not "
                    + creation.getOrderingGroup();
        }
        QueueSettings current = existing.getSettings();
        QueueSettings requested = QueueDefaults.SETTINGS.toBuilder()
                .setPaused(current.getPaused())
                .setSharedDelayMillis(current.getSharedDelayMillis())
                .setMaxDispatchPerSecond(current.getMaxDispatchPerSecond())
                .setRateLimit(current.getRateLimit())
                .setPriority(current.getPriority())
                .setMaxLeased(current.getMaxLeased())
                .mergeFrom(creation.getSettings())
                .build();
        return QueueSettings.getDescriptor().getFields().stream()
                .filter(field -> !current.getField(field).equals(requested.getField(field)))
                .map(field -> "it exists with " + field.getJsonName() + "=" + current.getField(field) + ", not "
                        + requested.getField(field))
                .findFirst()
                .orElse(null);
    }

    private void enableLazyPartitions(QueueDescriptor expected) {
        var row = requireQueue(expected.getName());
        if (isWaiting()) return;
        if (expected.equals(row.getValue()))
            row.setValue(expected.toBuilder().setHasLazyPartitions(true).build());
        replyWithQueue(row.getValue());
    }

    private void updateQueue(UpdateQueueRequest update) {
        var row = requireQueue(update.getQueue());
        if (isWaiting() || answerIfRepeated(update.getQueue(), row.getValue())) return;
        QueueDescriptor queue = row.getValue();
        if (queue != null) {
            boolean endsReplay = queue.getAwaitsReplay() && update.getSettings().hasPaused();
            var catalogRow = endsReplay ? requireMessage(CATALOG_KEY, CatalogRecord.parser()) : null;
            if (isWaiting()) return;
            QueueDescriptor.Builder next = createNextVersion(queue).mergeSettings(update.getSettings());
            if (update.getSettings().hasPaused()) next.clearAwaitsReplay().clearIsCreatedDuringReplay();
            update.getRemovedLabelsList().forEach(next::removeLabels);
            next.putAllLabels(update.getLabelsMap());
            String excess = Labels.findExcess(next.getLabelsMap());
            if (excess != null) {
                failAfterCommit(ErrorCode.INVALID_ARGUMENT, excess);
                return;
            }
            if (!changeRateLimit(
                    queue.getSettings().getRateLimit(), next.getSettings().getRateLimit())) return;
            QueueChanges.countChanges(queue.getSettings(), next);
            TaskKeyGrace.recordRetention(queue.getSettings(), next);
            if (queue.getLabelsCount() > 0) next.setHadLabels(next.getLabelsCount() == 0);
            row.setValue(next.build());
            if (catalogRow != null) {
                CatalogRecord.Builder catalog = requireNonNull(catalogRow.getValue()).toBuilder();
                ReplayRecords.removeAwaitedQueue(catalog, queue);
                catalogRow.setValue(catalog.build());
            }
        }
        replyWithQueue(row.getValue());
    }

    private void endReplayOfQueue(EndReplayRequest ending) {
        var row = requireQueue(ending.getQueue());
        if (isWaiting()) return;
        QueueDescriptor queue = row.getValue();
        if (queue == null
                || !ReplayRecords.hasRestoredSettings(queue, ending)
                || ReplayRecords.isSkippedAsUndecided(queue, ending)) {
            replyWithQueue(queue);
            return;
        }
        // The request can come from the file of another backup, which must not end an operator's pause.
        boolean isFileDecisive =
                ending.hasPaused() && (!queue.hasWasPausedInBackup() || queue.getWasPausedOnlyByRestore());
        boolean wasPaused = isFileDecisive ? ending.getPaused() : queue.getWasPausedInBackup();
        var update = UpdateQueueRequest.newBuilder().setQueue(queue.getName());
        update.getSettingsBuilder().setPaused(wasPaused && queue.getSettings().getPaused());
        updateQueue(update.build());
    }

    private void endReplayOfCluster() {
        var row = requireMessage(CATALOG_KEY, CatalogRecord.parser());
        if (isWaiting()) return;
        CatalogRecord stored = row.getValue();
        if (stored != null) {
            CatalogRecord.Builder catalog = stored.toBuilder();
            ReplayRecords.endReplay(catalog);
            row.setValue(catalog.build());
        }
        replyAfterCommit(ShardResponse.newBuilder()
                .setEndedReplayId(stored == null ? 0 : stored.getReplayId())
                .setResponse(Response.newBuilder().setEndReplay(EndReplayResponse.getDefaultInstance())));
    }

    /** A copy of a deletion that has begun succeeds once its queue is gone, unless its refusal has been recorded. */
    private void beginDeletion(String name) {
        var row = requireQueue(name);
        if (isWaiting() || answerIfRefused()) return;
        QueueDescriptor queue = row.getValue();
        ChangeRecord outcome = change == null ? null : change.getOutcome();
        // The gateway's look-up, which every copy repeats, finds either the recorded queue or none.
        if (queue == null || queue.getQueueId() != request.getQueueIds(0)) {
            if (outcome == null) failAfterCommit(ErrorCode.QUEUE_NOT_FOUND, "queue=" + name + " does not exist");
            else replyWithQueue(queue);
        } else if (request.getIsDeletionRefused()) {
            Problem.Builder refusal = Problems.create(
                            ErrorCode.QUEUE_CONFLICT, "queue=" + name + " has unfinished or dead-lettered tasks")
                    .toBuilder()
                    .setQueueId(queue.getQueueId());
            recordChange(requireNonNull(change), ChangeRecord.newBuilder().setProblem(refusal));
            replyAfterCommit(Response.newBuilder().setProblem(refusal));
        } else {
            if (outcome == null && queue.getStatus() == Status.ACTIVE)
                row.setValue(createNextVersion(queue).setStatus(Status.DELETING).build());
            replyWithQueue(row.getValue());
        }
    }

    private void finishDeletion(FinishDeletion deletion) {
        QueueDescriptor expected = deletion.getQueue();
        var queueRow = requireQueue(expected.getName());
        var groupRow = requireGroup(expected.getGroup().getName());
        var namespaceRow = requireNamespace(expected.getName());
        var catalogRow = requireMessage(CATALOG_KEY, CatalogRecord.parser());
        if (isWaiting()) return;
        if (!expected.equals(queueRow.getValue())) {
            replyWithQueue(queueRow.getValue());
        } else if (deletion.getIsEmpty()) {
            if (!changeRateLimit(expected.getSettings().getRateLimit(), "")) return;
            GroupRecord group = requireNonNull(groupRow.getValue());
            long queueCount = group.getQueueCount() - 1;
            groupRow.setValue(
                    queueCount == 0
                            ? null
                            : group.toBuilder().setQueueCount(queueCount).build());
            queueRow.setValue(null);
            CatalogRecord.Builder catalog = requireNonNull(catalogRow.getValue()).toBuilder();
            catalog.setMaxDeletedTaskId(Math.max(catalog.getMaxDeletedTaskId(), deletion.getMaxTaskId()));
            if (expected.getQueueId() == group.getGroupId())
                namespaceRow.setValue(GroupPlacement.removeGroup(group, namespaceRow.getValue(), catalog));
            if (expected.getAwaitsReplay()) ReplayRecords.removeAwaitedQueue(catalog, expected);
            if (!catalog.build().equals(catalogRow.getValue())) catalogRow.setValue(catalog.build());
            replyWithQueue(null);
        } else {
            queueRow.setValue(
                    createNextVersion(expected).setStatus(Status.ACTIVE).build());
            replyWithQueue(queueRow.getValue());
        }
    }

    private void listQueues(ListQueuesRequest listing) {
        if (page == null)
            page = new NamePage<>(QUEUES, listing.getPrefix(), listing.getPageToken(), listing.getPageSize());
        if (!page.requireRows(this)) return;
        replyAfterCommit(ShardResponse.newBuilder()
                .addAllQueues(page.getValues())
                .setNextPageDelayNanos(request.getIsReadAhead() ? reserveReadAheadTurn() : 0)
                .setHasMore(!page.getNextPageToken().isEmpty()));
    }

    /** Returns the time until that turn. */
    private long reserveReadAheadTurn() {
        long nowNanos = shard.context.getNanos();
        shard.resources.lastReadAheadTurnNanos =
                Math.max(shard.resources.lastReadAheadTurnNanos, nowNanos) + READ_AHEAD_INTERVAL_NANOS;
        return shard.resources.lastReadAheadTurnNanos - nowNanos;
    }

    private static QueueDescriptor.Builder createNextVersion(QueueDescriptor queue) {
        return queue.toBuilder().setVersion(queue.getVersion() + 1).clearHasLazyPartitions();
    }

    /**
     * Moves a queue between the counts of two shared rate limits; the empty name is none. Returns false, and changes no
     * count, if the operation must wait or has been refused.
     */
    private boolean changeRateLimit(String oldName, String newName) {
        if (oldName.equals(newName)) return true;
        var oldRow = RateLimitOperation.requireRateLimit(this, oldName);
        var newRow = RateLimitOperation.requireRateLimit(this, newName);
        if (isWaiting()) return false;
        if (!newName.isEmpty() && newRow.getValue() == null) {
            Problem problem = RateLimitOperation.createNotFound(newName);
            failAfterCommit(problem.getCode(), problem.getDetail());
            return false;
        }
        addQueueCount(oldRow, -1);
        addQueueCount(newRow, 1);
        return true;
    }

    private static void addQueueCount(MessageRow<RateLimitRecord> row, int addedCount) {
        RateLimitRecord limit = row.getValue();
        if (limit != null)
            row.setValue(limit.toBuilder()
                    .setQueueCount(limit.getQueueCount() + addedCount)
                    .build());
    }

    private MessageRow<QueueDescriptor> requireQueue(String name) {
        return requireMessage(RowKeys.forName(RowKeys.QUEUE_NAME, name), QueueDescriptor.parser());
    }

    private MessageRow<GroupRecord> requireGroup(String name) {
        return requireMessage(RowKeys.forName(RowKeys.GROUP_NAME, name), GroupRecord.parser());
    }

    private MessageRow<NamespaceRecord> requireNamespace(String queueName) {
        return requireMessage(GroupPlacement.getNamespaceKey(queueName), NamespaceRecord.parser());
    }

    /** Answers a copy of a step that has run, without changing anything. Returns false for the first copy. */
    private boolean answerIfRepeated(String name, @Nullable QueueDescriptor queue) {
        ChangeRecord outcome = change == null ? null : change.getOutcome();
        if (outcome == null) return false;
        if (answerIfRefused()) return true;
        Request clientRequest = request.getRequest();
        if (queue != null && queue.getQueueId() == outcome.getQueueId()) {
            replyWithQueue(queue);
        } else {
            failAfterCommit(
                    clientRequest.hasCreateQueue() ? ErrorCode.QUEUE_CONFLICT : ErrorCode.QUEUE_NOT_FOUND,
                    "queue=" + name + (outcome.getQueueId() == 0 ? " did not exist at" : " was deleted after")
                            + " an earlier try of this request");
        }
        return true;
    }

    private void recordOutcome(ChangeRecord.Builder outcome) {
        if (change != null && change.getOutcome() == null) recordChange(change, outcome);
    }

    private void replyWithQueue(@Nullable QueueDescriptor queue) {
        QueueDescriptor found = requireNonNullElse(queue, QueueDescriptor.getDefaultInstance());
        recordOutcome(ChangeRecord.newBuilder()
                .setQueueId(found.getQueueId())
                .setPartitionCount(found.getGroup().getPartitionCount()));
        ShardResponse.Builder response = ShardResponse.newBuilder().setIsLazyCreation(isLazyCreation);
        if (change != null)
            response.setFirstPartitionCount(requireNonNull(change.getOutcome()).getPartitionCount());
        replyAfterCommit(queue == null ? response : response.addQueues(queue));
    }
}
