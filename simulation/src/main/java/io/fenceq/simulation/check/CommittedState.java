package io.fenceq.simulation.check;

import static io.fenceq.simulation.check.Violation.checkInvariant;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.fenceq.core.common.Context;
import io.fenceq.core.common.GroupSplits;
import io.fenceq.core.common.Receipt;
import io.fenceq.core.common.StepKey;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.TaskRecords;
import io.fenceq.core.proto.ChangeRecord;
import io.fenceq.core.proto.Continuation;
import io.fenceq.core.proto.GroupRecord;
import io.fenceq.core.proto.HistoryRecord;
import io.fenceq.core.proto.KeyRecord;
import io.fenceq.core.proto.PartitionRecord;
import io.fenceq.core.proto.PartitionTotals;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.proto.RateLimitRecord;
import io.fenceq.core.proto.TaskBody;
import io.fenceq.core.proto.TaskRecord;
import io.fenceq.protocol.v1.CompleteTaskRequest;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.NextStep;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.TaskEvent;
import io.fenceq.store.ArchivedKeys;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Mutations;
import io.fenceq.store.WriteOperation;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the store has committed, decoded from the mutations of each commit. */
public final class CommittedState {
    private static final Set<Byte> UNDECODED_EXPIRING_TABLES = Set.of(
            RowKeys.DEDUPLICATION,
            RowKeys.BUCKET,
            RowKeys.LEASE_LEDGER,
            RowKeys.SHARED_LEASE_LEDGER,
            RowKeys.RETIRED_COUNT,
            RowKeys.RETIRED_HASHES,
            RowKeys.KEY_SUMMARY);

    final List<CommittedShard> shards;
    final CommittedFeeds feeds = new CommittedFeeds();
    final Map<String, QueueDescriptor> queuesByName = new TreeMap<>();

    final Map<String, RateLimitRecord> rateLimitsByName = new TreeMap<>();

    /** Every group that ever existed, with its latest row. */
    final Map<Long, GroupRecord> groupsById = new TreeMap<>();

    /** Every queue that ever existed, with its first descriptor. */
    final Map<Long, QueueDescriptor> queuesById = new TreeMap<>();

    /** The enqueues that brokers have received. A simulation uses each task key with one queue name and ordering key. */
    private final Map<String, EnqueueTaskRequest> requestsByTaskKey = new LinkedHashMap<>();

    private final Map<String, List<CommittedTask>> tasksByTaskKey = new HashMap<>();
    private final ListMultimap<Long, NextStep> requestedStepsByLeaseSecret = ArrayListMultimap.create();
    private final RowKeys rowKeys = new RowKeys();
    private final IntFunction<LeaseRecord> leasesByShard;

    CommittedState(IntFunction<LeaseRecord> leasesByShard, int shardCount) {
        this.leasesByShard = leasesByShard;
        this.shards =
                IntStream.range(0, shardCount).mapToObj(CommittedShard::new).toList();
    }

    /** Returns the tasks that have had {@code taskKey}, or the first task key of that step, oldest first. */
    public List<CommittedTask> getTasks(String taskKey) {
        StepKey stepKey = StepKey.parse(taskKey);
        return tasksByTaskKey.getOrDefault(stepKey == null ? taskKey : stepKey.originTaskKey(), List.of());
    }

    /** Returns the tasks that are unfinished or dead-lettered. */
    public List<CommittedTask> getLiveTasks() {
        return shards.stream().flatMap(shard -> shard.liveTasks.stream()).toList();
    }

    public boolean isDrained() {
        for (CommittedShard shard : shards) {
            if (!shard.liveTasks.isEmpty()) return false;
        }
        return true;
    }

    public List<QueueDescriptor> getQueues() {
        return List.copyOf(queuesByName.values());
    }

    /** Returns whether a change of {@code queue} has reached the catalog but not every partition. */
    public boolean hasOutdatedPartition(QueueDescriptor queue) {
        return shards.stream()
                .map(shard -> shard.partitionsByQueueId.get(queue.getQueueId()))
                .anyMatch(partition -> partition != null && partition.queue().getVersion() < queue.getVersion());
    }

    public int countTasks() {
        return tasksByTaskKey.size();
    }

    /** A queue that is created again can give a task key its old ID, but then in another shard. */
    @Nullable
    CommittedTask findTask(String taskKey, int partition, long taskId) {
        return getTasks(taskKey).stream()
                .filter(task -> (taskId == 0 ? task.request.hasScheduleAt() : task.taskIds.contains(taskId))
                        && getShard(task.queue, partition).id == task.shard.id)
                .reduce((earlier, later) -> later)
                .orElse(null);
    }

    CommittedTask getHandedOutTask(LeasedTask handOut) {
        Receipt receipt = requireNonNull(Receipt.parse(handOut.getReceipt()));
        CommittedShard shard = shards.get(receipt.shard());
        // A task that is redriven twice within one commit had an ID between two committed ones, which no row shows.
        CommittedTask redriven = shard.tasksByRow.get(receipt.taskRow().toRowKey(RowKeys.TASK));
        if (redriven != null
                && redriven.getFirstTaskId() < handOut.getTaskId()
                && handOut.getTaskId() < redriven.record.getTaskId()) {
            shard.tasksById.putIfAbsent(handOut.getTaskId(), redriven);
        }
        CommittedTask task = shard.tasksById.get(handOut.getTaskId());
        checkInvariant(task != null, "taskKey=%s was handed out before its commit", handOut.getTaskKey());
        return requireNonNull(task);
    }

    long getTenureEpoch(int shard) {
        return leasesByShard.apply(shard).tenureEpoch();
    }

    boolean hasQueue(QueueDescriptor queue) {
        QueueDescriptor current = queuesByName.get(queue.getName());
        return current != null && current.getQueueId() == queue.getQueueId();
    }

    /** Returns the catalog's row of the group of {@code queue}, which may have a later split. */
    public GroupRecord getGroup(QueueDescriptor queue) {
        return groupsById.getOrDefault(queue.getGroup().getGroupId(), queue.getGroup());
    }

    boolean isSplit(QueueDescriptor queue) {
        return GroupSplits.countSplits(getGroup(queue)) > 0;
    }

    int getPartitionIndex(CommittedTask task) {
        return GroupSplits.getPartitionIndex(task.queue.getGroup(), task.shard.id, shards.size());
    }

    CommittedShard getShard(QueueDescriptor queue, int partition) {
        return shards.get((queue.getGroup().getFirstShard() + partition) % shards.size());
    }

    /** A simulation uses one body for each receipt and next queue. */
    void recordNextStep(CompleteTaskRequest request) {
        requestedStepsByLeaseSecret.put(
                requireNonNull(Receipt.parse(request.getReceipt())).secret(), request.getNextStep());
    }

    void addKnownQueuesAndEnqueues(CommittedState previous) {
        queuesById.putAll(previous.queuesById);
        requestsByTaskKey.putAll(previous.requestsByTaskKey);
    }

    void recordEnqueue(EnqueueTaskRequest request) {
        requestsByTaskKey.putIfAbsent(request.getTaskKey(), request);
    }

    static List<EnqueueTaskRequest> getEnqueues(Request request) {
        return request.hasEnqueueTask()
                ? List.of(request.getEnqueueTask())
                : request.getEnqueueTasks().getTasksList();
    }

    AppliedCommit applyCommit(WriteOperation.Commit commit) {
        CommittedShard shard = shards.get(commit.shard());
        shard.commitCount++;
        feeds.applyCommit(commit);
        var applied = new AppliedCommit(
                shard,
                leasesByShard.apply(shard.id),
                new ArrayList<>(),
                new ArrayList<>(),
                shard.maxTaskId,
                new TreeMap<>(shard.partitionsByQueueId));
        shard.combinedRows.expandCommit(shard, commit.mutations(), new Mutations.Visitor() {
            @Override
            public void put(byte[] key, byte[] value, long expiresAtMillis) {
                if (key[0] == RowKeys.TASK) {
                    applied.changes()
                            .add(putTask(
                                    shard, ByteString.copyFrom(key), TaskRecords.parseRecord(value), expiresAtMillis));
                } else if (key[0] == RowKeys.HISTORY) {
                    shard.historyRows.put(
                            key, new CommittedShard.HistoryRow(parse(HistoryRecord.parser(), value), expiresAtMillis));
                } else if (key[0] == RowKeys.CHANGE) {
                    // The table also has the records of key cancellations, which are of another type.
                    applied.snapshotIds()
                            .addAll(parse(Empty.parser(), value)
                                    .getUnknownFields()
                                    .getField(ChangeRecord.SNAPSHOT_ID_FIELD_NUMBER)
                                    .getVarintList());
                } else if (!UNDECODED_EXPIRING_TABLES.contains(key[0]) && !CommittedFeeds.isFeedRow(key)) {
                    checkInvariant(expiresAtMillis == Mutations.NEVER_EXPIRES, "a row of table %s expires", key[0]);
                    putRow(shard, key, value);
                }
            }

            @Override
            public void delete(byte[] key) {
                deleteRow(shard, key);
            }
        });
        shard.timeMillis = applied.lease().shardTimeMillis();
        return applied;
    }

    private void putRow(CommittedShard shard, byte[] key, byte[] value) {
        switch (key[0]) {
            case RowKeys.DATA_LOSS,
                    RowKeys.CATALOG,
                    RowKeys.NAMESPACE,
                    RowKeys.TOMBSTONE,
                    RowKeys.LABELS,
                    RowKeys.SPLIT,
                    RowKeys.GROUP_DEDUPLICATION,
                    RowKeys.PAUSED_KEY -> {}
            case RowKeys.GROUP_NAME -> {
                GroupRecord group = parse(GroupRecord.parser(), value);
                groupsById.put(group.getGroupId(), group);
            }
            case RowKeys.RATE_LIMIT_NAME -> {
                RateLimitRecord limit = parse(RateLimitRecord.parser(), value);
                rateLimitsByName.put(limit.getName(), limit);
            }
            case RowKeys.FORMAT -> {
                if (key.length > 1)
                    shard.totalsByQueueId.put(getResidentQueueId(key), parse(PartitionTotals.parser(), value));
            }
            case RowKeys.KEY -> shard.keysByRow.put(ByteString.copyFrom(key), parse(KeyRecord.parser(), value));
            case RowKeys.QUEUE_NAME -> {
                QueueDescriptor queue = parse(QueueDescriptor.parser(), value);
                queuesByName.put(queue.getName(), queue);
                QueueDescriptor first = queuesById.computeIfAbsent(queue.getQueueId(), id -> queue);
                checkInvariant(
                        first.getName().equals(queue.getName())
                                && GroupSplits.adoptSplits(first.getGroup(), queue.getGroup()).toBuilder()
                                        .clearFeed()
                                        .build()
                                        .equals(queue.getGroup().toBuilder()
                                                .clearFeed()
                                                .build()),
                        "the routing fields of queueId=%s changed",
                        queue.getQueueId());
            }
            case RowKeys.PARTITION -> {
                long queueId = ByteBuffer.wrap(key).getLong(1);
                var previous = shard.partitionsByQueueId.getOrDefault(
                        queueId,
                        new CommittedShard.QueuePartition(
                                QueueDescriptor.getDefaultInstance(), PartitionRecord.getDefaultInstance()));
                shard.partitionsByQueueId.put(
                        queueId,
                        key[key.length - 1] == 0
                                ? new CommittedShard.QueuePartition(
                                        parse(QueueDescriptor.parser(), value), previous.record())
                                : new CommittedShard.QueuePartition(
                                        previous.queue(), parse(PartitionRecord.parser(), value)));
            }
            default -> shard.derivedRows.put(ByteString.copyFrom(key), ByteString.copyFrom(value));
        }
    }

    private static long getResidentQueueId(byte[] key) {
        return key.length == 2 ? 0 : ByteBuffer.wrap(key).getLong(2);
    }

    private void deleteRow(CommittedShard shard, byte[] key) {
        checkInvariant(key[0] != RowKeys.TASK && key[0] != RowKeys.TOMBSTONE, "a row of table %s was deleted", key[0]);
        switch (key[0]) {
            case RowKeys.RATE_LIMIT_NAME ->
                rateLimitsByName.remove(new String(key, 1, key.length - 1, StandardCharsets.UTF_8));
            case RowKeys.FORMAT -> shard.totalsByQueueId.remove(getResidentQueueId(key));
            case RowKeys.KEY -> shard.keysByRow.remove(ByteString.copyFrom(key));
            case RowKeys.QUEUE_NAME -> queuesByName.remove(new String(key, 1, key.length - 1, StandardCharsets.UTF_8));
            case RowKeys.PARTITION ->
                shard.partitionsByQueueId.remove(ByteBuffer.wrap(key).getLong(1));
            default -> shard.derivedRows.remove(ByteString.copyFrom(key));
        }
    }

    private AppliedCommit.TaskChange putTask(
            CommittedShard shard, ByteString row, TaskRecord record, long expiresAtMillis) {
        CommittedTask previous = shard.tasksByRow.get(row);
        boolean isNew = previous == null
                || (previous.record.getTaskId() == 0
                        ? CommittedTask.isRetired(previous.record)
                        : previous.record.getTaskId() != record.getTaskId() && !isRedriven(previous, record));
        CommittedTask task = isNew ? createTask(shard, row, record) : requireNonNull(previous);
        var change = new AppliedCommit.TaskChange(task, task.record, isNew ? previous : null);
        task.record = record;
        task.expiresAtMillis = expiresAtMillis;
        if (CommittedTask.isRetired(record)) {
            task.expiresAtMillis = ArchivedKeys.toFinalExpiry(record.getDeadlineMillis());
            long graceEndMillis = LongMath.saturatedAdd(
                    task.expiresAtMillis, Context.TASK_KEY_GRACE_MILLIS + record.getExtraGraceMinutes() * 60_000);
            checkInvariant(
                    expiresAtMillis == ArchivedKeys.toFinalExpiry(graceEndMillis),
                    "the row of %s lacks its grace period",
                    task);
        }
        checkInvariant(record.getContinuationsCount() >= task.laterSteps.size(), "%s lost a step", task);
        while (task.laterSteps.size() < record.getContinuationsCount()) addStep(task);
        if (change.hasNewId()) {
            task.taskIds.add(record.getTaskId());
            checkInvariant(shard.tasksById.put(record.getTaskId(), task) == null, "the ID of %s was reused", task);
            shard.maxTaskId = Math.max(shard.maxTaskId, record.getTaskId());
        }
        if (!CommittedTask.isRetired(record)) {
            shard.liveTasks.add(task);
        } else if (!CommittedTask.isRetired(change.before())) {
            shard.liveTasks.remove(task);
            task.retiredAfterMillis = shard.timeMillis;
        }
        return change;
    }

    private void addStep(CommittedTask task) {
        Continuation continuation = task.record.getContinuations(task.laterSteps.size());
        NextStep step = requestedStepsByLeaseSecret.get(continuation.getLeaseSecret()).stream()
                .filter(requested -> requested.getQueue().equals(continuation.getQueue()))
                .findFirst()
                .orElse(null);
        QueueDescriptor queue = queuesByName.get(continuation.getQueue());
        checkInvariant(
                step != null
                        && queue != null
                        && queue.getGroup().getGroupId()
                                == task.queue.getGroup().getGroupId(),
                "%s has a step that nobody requested, or that is outside its ordering group: %s",
                task,
                continuation);
        task.laterSteps.add(new CommittedTask.Step(
                requireNonNull(queue),
                new StepKey(queue.getName(), task.laterSteps.size() + 2, task.queue.getName(), task.taskKey).format(),
                TaskBody.newBuilder()
                        .setPayload(requireNonNull(step).getPayload())
                        .putAllHeaders(step.getHeadersMap())
                        .build(),
                step.getAwaitSignal(),
                continuation.getAttempt()));
    }

    private static boolean isRedriven(CommittedTask previous, TaskRecord record) {
        return !CommittedTask.isRetired(previous.record)
                && record.getHistoryList().stream().anyMatch(event -> event.getType() == TaskEvent.Type.REDRIVEN);
    }

    private CommittedTask createTask(CommittedShard shard, ByteString row, TaskRecord record) {
        // The record of a task that ended in its first commit names neither its queue nor its task key.
        Collection<String> taskKeys =
                CommittedTask.isRetired(record) ? requestsByTaskKey.keySet() : List.of(record.getTaskKey());
        CommittedTask task = null;
        for (String taskKey : taskKeys) {
            EnqueueTaskRequest request = requestsByTaskKey.get(taskKey);
            for (QueueDescriptor queue : queuesById.values()) {
                if (request != null
                        && queue.getName().equals(request.getQueue())
                        && rowKeys.forTask(queue.getQueueId(), taskKey).equals(row)) {
                    task = new CommittedTask(shard, row, queue, request);
                }
            }
        }
        checkInvariant(task != null, "nobody enqueued the task in shard=%s: %s", shard.id, record);
        shard.tasksByRow.put(row, requireNonNull(task));
        task.creationSequence = shard.commitCount;
        shard.tasks.add(task);
        tasksByTaskKey.computeIfAbsent(task.taskKey, key -> new ArrayList<>(1)).add(task);
        return task;
    }

    static <M> M parse(Parser<M> parser, byte[] value) {
        try {
            return parser.parseFrom(value);
        } catch (InvalidProtocolBufferException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
