package io.fenceq.core.shard.request;

import static io.fenceq.core.common.Context.SECOND;

import com.google.protobuf.ByteString;
import io.fenceq.core.call.ShardCall;
import io.fenceq.core.common.GroupSplits;
import io.fenceq.core.common.Paging;
import io.fenceq.core.common.StepKey;
import io.fenceq.core.format.HistoryRows;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.KeyProbe;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.proto.ScheduledPartition;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.core.shard.RequestOperation;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.TaskViews;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.core.shard.split.Split;
import io.fenceq.protocol.Partitioning;
import io.fenceq.protocol.v1.OrderingKeyMatch;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.SearchTasksRequest;
import io.fenceq.protocol.v1.SearchTasksResponse;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.store.ReadResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Looks one text up as a task key in each of a shard's queues, and as an ordering key in each of its groups. It first
 * probes the store directly, so that only the rows that exist enter the cache. It visits one page of
 * partitions at a time.
 */
final class SearchOperation extends RequestOperation {
    private static final int PROBE_BYTES_PER_PARTITION = 512;

    /** After this time the result is truncated. It is below the time that a request may wait for reads. */
    private static final long MAX_SEARCH_NANOS = 2 * SECOND;

    /** With fewer partitions visited, the cause is a slow store, and the search fails instead. */
    private static final int MIN_PARTITIONS_BEFORE_TRUNCATION = 2_048;

    private record TaskMatch(
            long queueId, ByteString taskRow, @Nullable StepKey stepKey) {}

    private final List<TaskMatch> taskMatches = new ArrayList<>();
    private final List<OrderingKeyMatch> keyMatches = new ArrayList<>();
    private final List<KeyProbe> keyProbes = new ArrayList<>();
    private final Set<Long> probedGroupIds = new HashSet<>();
    /** The groups in which the key is paused or has an unfinished task, so it cannot be taken for finished. */
    private final Set<String> groupsWithKeyRow = new HashSet<>();

    private final SearchTasksRequest search = request.getRequest().getSearchTasks();
    private final @Nullable StepKey searchedStep = StepKey.parse(search.getText());

    // The partitions that remain are either listed, or those of the store from a key on.
    private final ArrayDeque<Long> remainingQueueIds = new ArrayDeque<>();
    private byte @Nullable [] nextScanKey;
    private int visitedCount;

    SearchOperation(Shard shard, ShardCall call) {
        super(shard, call);
        if (request.hasKeyProbe()) return;
        if (shard.computeOtherTotals().getPartitionCount() == 0) {
            for (QueuePartition partition : shard.getPartitions()) remainingQueueIds.add(partition.getQueueId());
        } else if (request.getQueueIdsCount() > 0) {
            remainingQueueIds.addAll(request.getQueueIdsList());
        } else {
            nextScanKey = RowKeys.forTable(RowKeys.PARTITION);
        }
    }

    @Override
    public void run() {
        int pageSize = shard.context.options.maxPageRows();
        int partitionCount = nextScanKey == null ? Math.min(pageSize, remainingQueueIds.size()) : pageSize;
        if (!requireMemory((long) PROBE_BYTES_PER_PARTITION * partitionCount)) return;
        if (request.hasKeyProbe()) {
            probeGroup(request.getKeyProbe().getGroupId(), request.getKeyProbe().getMatch());
            if (isWaiting()) return;
        }
        while (hasRemainingPartitions() && !isOutOfTime()) {
            if (nextScanKey == null) probeListedPartitions(pageSize);
            else probeStoredPartitions(nextScanKey, pageSize);
            if (isWaiting()) return;
        }
        SearchTasksResponse.Builder result =
                SearchTasksResponse.newBuilder().addAllOrderingKeys(keyMatches).setTruncated(hasRemainingPartitions());
        for (TaskMatch match : taskMatches) {
            TaskRow task = requireTask(match.taskRow());
            QueuePartition partition = requirePartition(match.queueId());
            if (!isWaiting()
                    && partition.exists()
                    && task.exists()
                    && (match.stepKey() == null || task.hasStep(match.stepKey()))) {
                result.addTasks(TaskViews.createStatus(this, task, partition, search.getText(), match.stepKey()));
            }
        }
        if (isWaiting()) return;
        replyAfterCommit(ShardResponse.newBuilder()
                .setResponse(Response.newBuilder().setSearchTasks(result))
                .addAllKeyProbes(keyProbes)
                .addAllScheduledPartitions(request.hasKeyProbe() ? List.of() : findScheduledPartitions()));
    }

    private List<ScheduledPartition> findScheduledPartitions() {
        Stream<ScheduledPartition> loaded = shard.getPartitions().stream()
                .filter(partition -> partition.countTasks(TaskState.SCHEDULED) > 0
                        && isSearchedPartition(
                                partition.getQueueName(),
                                partition.getIndex(),
                                partition.getPartitionCount(),
                                partition.getDescriptor().getGroup().getEarlierPartitionCountsList()))
                .map(partition ->
                        createScheduledPartition(partition.getQueueId(), createKeyMatch(partition.getDescriptor())));
        Stream<ScheduledPartition> evicted = shard.partitions
                .evicted
                .listQueuesWithScheduledTasks()
                .filter(queue -> isSearchedPartition(
                        queue.name,
                        queue.getPartitionIndex(shard.getId()),
                        queue.partitionCount,
                        queue.earlierPartitionCounts))
                .map(queue -> createScheduledPartition(queue.queueId, createKeyMatch(queue.groupName, queue.name)));
        return Stream.concat(loaded, evicted).filter(this::needsScan).toList();
    }

    private boolean needsScan(ScheduledPartition partition) {
        return !groupsWithKeyRow.contains(partition.getMatch().getOrderingGroup());
    }

    private boolean isSearchedPartition(
            String queue, int index, int partitionCount, List<Integer> earlierPartitionCounts) {
        return isSearchedQueue(queue)
                && GroupSplits.listLineage(
                                Partitioning.getPartition(search.getText(), partitionCount), earlierPartitionCounts)
                        .contains(index);
    }

    private ScheduledPartition createScheduledPartition(long queueId, OrderingKeyMatch match) {
        return ScheduledPartition.newBuilder()
                .setShard(shard.getId())
                .setQueueId(queueId)
                .setMatch(match)
                .build();
    }

    private boolean isSearchedQueue(String queue) {
        return queue.startsWith(search.getPrefix()) && (!search.hasQueue() || queue.equals(search.getQueue()));
    }

    private static OrderingKeyMatch createKeyMatch(QueueDescriptor queue) {
        return createKeyMatch(queue.getGroup().getName(), queue.getName());
    }

    private static OrderingKeyMatch createKeyMatch(String orderingGroup, String queue) {
        return OrderingKeyMatch.newBuilder()
                .setOrderingGroup(orderingGroup)
                .setQueue(queue)
                .build();
    }

    private boolean isOutOfTime() {
        return visitedCount >= MIN_PARTITIONS_BEFORE_TRUNCATION
                && shard.context.getNanos() - startNanos >= MAX_SEARCH_NANOS;
    }

    private boolean hasRemainingPartitions() {
        return nextScanKey != null || !remainingQueueIds.isEmpty();
    }

    private void probeListedPartitions(int pageSize) {
        List<QueuePartition> partitions = remainingQueueIds.stream()
                .limit(pageSize)
                .map(this::requirePartition)
                .toList();
        if (isWaiting()) return;
        for (QueuePartition partition : partitions) {
            remainingQueueIds.remove();
            if (partition.exists()) probeQueue(partition.getDescriptor());
        }
    }

    private void probeStoredPartitions(byte[] fromKey, int pageSize) {
        beginWait();
        shard.reader.scanRows(fromKey, RowKeys.forTable(RowKeys.PARTITION + 1), pageSize, page -> {
            for (ReadResult.Row row : page.rows()) {
                if (row.key()[row.key().length - 1] == RowKeys.DESCRIPTOR_SUFFIX) {
                    probeQueue(RowValues.parseValue(QueueDescriptor.parser(), row.value()));
                }
            }
            nextScanKey = RowKeys.getNextPageKey(page);
            endWait();
        });
    }

    private void probeQueue(QueueDescriptor queue) {
        visitedCount++;
        if (searchedStep != null
                && isSearchedQueue(searchedStep.queue())
                && searchedStep.originQueue().equals(queue.getName())) {
            probeTask(queue.getQueueId(), searchedStep.originTaskKey(), searchedStep);
        }
        if (!isSearchedQueue(queue.getName())) return;
        probeTask(queue.getQueueId(), search.getText(), null);
        probeGroup(queue.getGroup().getGroupId(), createKeyMatch(queue));
    }

    private void probeGroup(long groupId, OrderingKeyMatch match) {
        if (!probedGroupIds.add(groupId)) return;
        probeOrderingKey(groupId, match.getOrderingGroup(), () -> addMatch(keyMatches, match));
        Split split = shard.splits.findSplit(groupId);
        if (split == null) return;
        for (int laterShard : split.listLaterShards(search.getTextBytes().toByteArray()))
            keyProbes.add(KeyProbe.newBuilder()
                    .setShard(laterShard)
                    .setGroupId(groupId)
                    .setMatch(match)
                    .build());
    }

    /** The commit that deletes a key's row adds to its history, so the history is read second. */
    private void probeOrderingKey(long groupId, String groupName, Runnable onPresent) {
        ByteString keyRow = shard.resources.rowKeys.forOrderingKey(groupId, search.getText());
        probeRow(keyRow, isPresent -> {
            if (isPresent) {
                // In an ancestor partition, the row may exist only for a scheduled task's reservation.
                if (shard.splits.findSplit(groupId) == null) groupsWithKeyRow.add(groupName);
                onPresent.run();
            } else {
                probeHistory(keyRow, onPresent);
            }
        });
    }

    private void probeHistory(ByteString keyRow, Runnable onPresent) {
        beginWait();
        byte[] newestKey = HistoryRows.createTimeBound(keyRow, HistoryRows.MAX_TIME_MILLIS);
        shard.reader.scanRows(newestKey, HistoryRows.createTimeBound(keyRow, 0), 1, page -> {
            if (!page.rows().isEmpty()) onPresent.run();
            endWait();
        });
    }

    private void probeTask(long queueId, String taskKey, @Nullable StepKey stepKey) {
        ByteString taskRow = shard.resources.rowKeys.forTask(queueId, taskKey);
        probeRow(taskRow, isPresent -> {
            if (isPresent) addMatch(taskMatches, new TaskMatch(queueId, taskRow, stepKey));
        });
    }

    private void probeRow(ByteString key, Consumer<Boolean> onResult) {
        beginWait();
        shard.combinedTasks.probeRow(key, isPresent -> {
            onResult.accept(isPresent);
            endWait();
        });
    }

    /** Keeps one match beyond the limit, which tells the gateway that the result is truncated. */
    private static <T> void addMatch(List<T> matches, T match) {
        if (matches.size() <= Paging.MAX_SEARCH_MATCHES) matches.add(match);
    }
}
