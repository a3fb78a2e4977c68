package io.fenceq.simulation.workload;

import com.google.protobuf.ByteString;
import io.fenceq.core.common.Labels;
import io.fenceq.core.proto.GroupRecord;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.proto.TaskRecord;
import io.fenceq.protocol.Changes;
import io.fenceq.protocol.TaskStates;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.GetTaskRequest;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.protocol.v1.RepairAction;
import io.fenceq.protocol.v1.RepairTaskRequest;
import io.fenceq.protocol.v1.RepairTasksRequest;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.SuccessorAction;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.v1.UpdateQueueRequest;
import io.fenceq.simulation.check.CommittedTask;
import io.fenceq.simulation.cluster.SimulatedCluster;
import io.fenceq.simulation.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sends single tries of inspections, repairs and queue changes to random brokers. The checkers judge the responses. */
final class Operator {
    private static final long MAX_PAGE_INTERVAL_NANOS = 100 * Scheduler.MILLI;

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final QueueSet queueSet;

    /** Each run uses a random subset of the operations, so that none always masks another. */
    private final List<Consumer<Request.Builder>> operations = new ArrayList<>();

    private final List<UpdateQueueRequest> labelAdditions = new ArrayList<>();
    private final List<Request> identifiedChanges = new ArrayList<>();
    private int repairCount;
    private boolean hasSetRateLimit;

    Operator(SimulatedCluster cluster, QueueSet queueSet) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
        this.queueSet = queueSet;
        operations.add(request -> request.getGetQueueBuilder().setQueue(drawQueue()));
        List<Consumer<Request.Builder>> optional = List.of(
                this::getTask,
                this::waitForTask,
                this::correctTask,
                this::sendSignal,
                this::sendSignal,
                this::sendSignal,
                this::repeatEnqueue,
                this::useTransientQueue,
                this::useTransientQueue,
                this::updateQueue,
                this::updateOrderingKey,
                this::repairTask,
                this::repairTask,
                this::repairTasks,
                this::cancelLeasedTask,
                this::scheduleTasks,
                this::scheduleTasks,
                this::repairStepOrScheduledTask,
                this::enqueueWithDeduplication,
                this::enqueueWithDeduplication,
                this::updateLabels,
                this::useSharedRateLimit,
                this::getTaskPayload,
                this::repeatChange,
                this::repeatChange,
                this::searchTasks,
                this::listKeyHistory,
                this::updateFeed,
                this::list);
        optional.stream()
                .filter(operation -> scheduler.getRandom().nextBoolean())
                .forEach(operations::add);
    }

    void runOperation() {
        Request.Builder request = Request.newBuilder();
        scheduler.drawElement(operations).accept(request);
        if (Changes.isChange(request) && scheduler.drawChance(0.7)) {
            Request change = Changes.addRequestId(request.build(), scheduler.getRandom());
            identifiedChanges.add(change);
            submit(change.toBuilder());
        } else if (request.getOperationCase() != Request.OperationCase.OPERATION_NOT_SET) {
            submit(request);
        }
    }

    /** Doubles or triples the partition count of a group, if the shards suffice. */
    void splitGroup() {
        List<QueueDescriptor> queues = cluster.getState().getQueues();
        GroupRecord group = cluster.getState().getGroup(scheduler.drawElement(queues));
        int partitionCount = group.getPartitionCount() * scheduler.drawElement(List.of(2, 2, 3));
        if (partitionCount > cluster.getTopology().shardCount()) return;
        Request.Builder request = Request.newBuilder();
        request.getUpdateGroupBuilder()
                .setGroup(group.getName())
                .setPartitionCount(partitionCount)
                .setNarrowDeduplication(scheduler.drawChance(0.8));
        submit(request);
    }

    /** Asks for a task of any age, which may be in an ancestor of its key's partition, or repeats its enqueue. */
    void visitEarlierTask() {
        if (queueSet.tasks.isEmpty()) return;
        EnqueueTaskRequest task = scheduler.drawElement(queueSet.tasks);
        if (cluster.getState().getTasks(task.getTaskKey()).isEmpty()) return;
        Request.Builder request = Request.newBuilder();
        if (scheduler.drawChance(0.7)) request.setEnqueueTask(task);
        else getTask(request);
        submit(request);
    }

    /** Undoes pauses and limits unless {@code keepsLimits}, and retries, redrives or cancels every task that would not run by itself. */
    void repairAll(boolean keepsLimits) {
        for (QueueDescriptor queue : cluster.getState().getQueues()) {
            List<CommittedTask> tasks = cluster.getState().getLiveTasks().stream()
                    .filter(task -> task.getRecord().getQueueId() == queue.getQueueId())
                    .toList();
            QueueSettings settings = queue.getSettings();
            boolean needsUpdate = settings.getPaused()
                    || settings.getMaxDispatchPerSecond() > 0
                    || settings.getMaxLeased() > 0
                    || !settings.getRateLimit().isEmpty()
                    || cluster.getState().hasOutdatedPartition(queue);
            if (needsUpdate && !keepsLimits) {
                Request.Builder request = Request.newBuilder();
                request.getUpdateQueueBuilder()
                        .setQueue(queue.getName())
                        .getSettingsBuilder()
                        .setPaused(false)
                        .setMaxDispatchPerSecond(0)
                        .setMaxLeased(0)
                        .setRateLimit("");
                submit(request);
            }
            for (CommittedTask task : tasks)
                repairStoppedTask(queue.getName(), task.getCurrentTaskKey(), task.getRecord());
        }
    }

    private void repairStoppedTask(String queue, String taskKey, TaskRecord task) {
        Request.Builder request = Request.newBuilder();
        if (task.getState() == TaskState.WAITING && !task.getIsSuccessor()) {
            request.getUpdateOrderingKeyBuilder()
                    .setQueue(queue)
                    .setOrderingKey(task.getOrderingKey())
                    .setPaused(false);
        } else if (task.getState() == TaskState.BLOCKED || task.getState() == TaskState.DEAD_LETTERED) {
            RepairTaskRequest.Builder repair = request.getRepairTaskBuilder()
                    .setQueue(queue)
                    .setTaskKey(taskKey)
                    .setAction(task.getState() == TaskState.BLOCKED ? RepairAction.RETRY : RepairAction.REDRIVE);
            if (task.getState() == TaskState.BLOCKED && scheduler.drawChance(0.3)) repair.setPayload(drawCorrection());
            if (task.hasOrderingKey()) repair.setOrderingKey(task.getOrderingKey());
        } else {
            return;
        }
        submit(request);
    }

    private void getTask(Request.Builder request) {
        EnqueueTaskRequest task = drawKnownTask();
        if (task == null) return;
        GetTaskRequest.Builder query =
                request.getGetTaskBuilder().setQueue(task.getQueue()).setTaskKey(task.getTaskKey());
        if (task.hasOrderingKey()) query.setOrderingKey(task.getOrderingKey());
    }

    private void waitForTask(Request.Builder request) {
        getTask(request);
        if (request.hasGetTask())
            request.getGetTaskBuilder().setWaitMillis(scheduler.drawElement(List.of(20, 500, 8_000)));
    }

    /** Half of the signals go to a step that awaits one, and the others to a task in any state. */
    private void sendSignal(Request.Builder request) {
        boolean prefersAwaiting = scheduler.getRandom().nextBoolean();
        var named = drawRepair(
                Request.newBuilder(),
                task -> !prefersAwaiting || !task.getSignals().getAwaitedName().isEmpty());
        if (named == null) return;
        var signal = request.getSendSignalBuilder()
                .setQueue(named.getQueue())
                .setTaskKey(named.getTaskKey())
                .setName(queueSet.drawSignalName())
                .setPayload(ByteString.copyFromUtf8(scheduler.drawElement(List.of("", "settled", "settled"))));
        if (named.hasOrderingKey()) signal.setOrderingKey(named.getOrderingKey());
    }

    private void correctTask(Request.Builder request) {
        RepairTaskRequest.Builder repair = drawRepair(request, task -> task.getState() == TaskState.BLOCKED);
        if (repair != null) repair.setAction(RepairAction.RETRY).setPayload(drawCorrection());
    }

    /** Each differs from all earlier payloads. */
    private ByteString drawCorrection() {
        return ByteString.copyFromUtf8(("correction" + repairCount).repeat(scheduler.drawElement(List.of(1, 30))));
    }

    private void getTaskPayload(Request.Builder request) {
        EnqueueTaskRequest task = drawKnownTask();
        if (task == null) return;
        var query = request.getGetTaskPayloadBuilder().setQueue(task.getQueue()).setTaskKey(task.getTaskKey());
        if (task.hasOrderingKey()) query.setOrderingKey(task.getOrderingKey());
    }

    private void updateFeed(Request.Builder request) {
        String group = queueSet.drawTransientQueue().getOrderingGroup();
        if (scheduler.drawChance(0.5)) request.getGetGroupBuilder().setGroup(group);
        else
            request.mergeFrom(
                    FeedApplication.createUpdate(group, scheduler.drawElement(List.of(0L, 1_000L, 5_000L, 3_600_000L)))
                            .build());
    }

    private void listKeyHistory(Request.Builder request) {
        EnqueueTaskRequest task = drawKnownTask();
        if (task == null || !task.hasOrderingKey()) return;
        request.getListKeyHistoryBuilder()
                .setQueue(task.getQueue())
                .setOrderingKey(task.getOrderingKey())
                .setPageSize(scheduler.drawElement(List.of(2, 100)));
    }

    /** Repeats a committed enqueue, unchanged or with a conflicting payload. */
    private void repeatEnqueue(Request.Builder request) {
        EnqueueTaskRequest task = drawKnownTask();
        if (task == null || cluster.getState().getTasks(task.getTaskKey()).isEmpty()) return;
        boolean isKeptForever = queueSet.queues.stream()
                .anyMatch(queue -> queue.getQueue().equals(task.getQueue())
                        && queue.getSettings().getTaskKeyRetentionMillis() < 0);
        request.setEnqueueTask(task);
        if (isKeptForever) request.getEnqueueTaskBuilder().setPayload(ByteString.copyFromUtf8("conflicting"));
    }

    private void useTransientQueue(Request.Builder request) {
        switch (scheduler.getRandom().nextInt(5)) {
            case 0 -> request.setCreateQueue(queueSet.drawTransientQueue());
            case 1, 2 -> request.getDeleteQueueBuilder().setQueue(QueueSet.TRANSIENT_QUEUE);
            case 3 -> request.setEnqueueTask(queueSet.drawTask(QueueSet.TRANSIENT_QUEUE));
            default -> {
                for (int count = 0; count < 3; count++)
                    request.getEnqueueTasksBuilder().addTasks(queueSet.drawTask(drawQueue()));
            }
        }
    }

    private void updateQueue(Request.Builder request) {
        QueueSettings.Builder settings =
                request.getUpdateQueueBuilder().setQueue(drawQueue()).getSettingsBuilder();
        switch (scheduler.getRandom().nextInt(5)) {
            case 3 -> settings.setMaxLeased(queueSet.drawMaxLeased());
            case 2 -> settings.setPriority(queueSet.drawPriority());
            case 0 -> settings.setMaxDispatchPerSecond(scheduler.drawElement(List.of(0, 20, 500)));
            case 1 -> settings.setMaxAttempts(scheduler.getRandom().nextInt(4));
            default -> settings.setPaused(scheduler.drawChance(0.4));
        }
    }

    private void useSharedRateLimit(Request.Builder request) {
        String name = "bank";
        if (!hasSetRateLimit || scheduler.drawChance(0.1)) {
            hasSetRateLimit = true;
            request.getSetRateLimitBuilder()
                    .setRateLimit(name)
                    .setMaxDispatchPerSecond(scheduler.drawElement(List.of(0.0, 0.5, 3.0, 20.0)))
                    .setMaxLeased(queueSet.drawMaxLeased());
        } else if (scheduler.drawChance(0.1)) {
            request.getDeleteRateLimitBuilder().setRateLimit(name);
        } else {
            request.getUpdateQueueBuilder()
                    .setQueue(drawQueue())
                    .getSettingsBuilder()
                    .setRateLimit(scheduler.drawChance(0.7) ? name : "");
        }
    }

    private void enqueueWithDeduplication(Request.Builder request) {
        String queue = drawQueue();
        if (scheduler.drawChance(0.7)) request.setEnqueueTask(queueSet.drawTask(queue, true));
        else {
            for (int count = 0; count < 2; count++)
                request.getEnqueueTasksBuilder().addTasks(queueSet.drawTask(queue, true));
        }
    }

    private void updateLabels(Request.Builder request) {
        UpdateQueueRequest.Builder update = request.getUpdateQueueBuilder();
        if (labelAdditions.size() == Labels.MAX_COUNT || (!labelAdditions.isEmpty() && scheduler.drawChance(0.3))) {
            UpdateQueueRequest addition = scheduler.drawElement(labelAdditions);
            update.setQueue(addition.getQueue())
                    .addAllRemovedLabels(addition.getLabelsMap().keySet());
        } else {
            int index = labelAdditions.size();
            labelAdditions.add(update.setQueue(drawQueue())
                    .putLabels("label" + index, "value" + index)
                    .build());
        }
    }

    /** Delivers a delayed copy of a change that its client has retried. */
    private void repeatChange(Request.Builder request) {
        if (!identifiedChanges.isEmpty()) request.mergeFrom(scheduler.drawElement(identifiedChanges));
    }

    private void searchTasks(Request.Builder request) {
        EnqueueTaskRequest task = drawKnownTask();
        request.getSearchTasksBuilder()
                .setText(task == null || scheduler.drawChance(0.5) ? queueSet.drawOrderingKey() : task.getTaskKey())
                .setPrefix(scheduler.drawElement(List.of("", "", "group0", QueueSet.TRANSIENT_QUEUE)));
    }

    private void cancelLeasedTask(Request.Builder request) {
        RepairTaskRequest.Builder repair = drawRepair(request, task -> task.getState() == TaskState.LEASED);
        if (repair == null) return;
        repair.setAction(RepairAction.CANCEL).setSuccessors(drawSuccessorAction());
        if (scheduler.drawChance(0.8)) repair.setAllowLeased(true).setReason(HandlerMonitor.ALLOW_LEASED_REASON);
    }

    private void scheduleTasks(Request.Builder request) {
        for (int count = scheduler.getRandom().nextInt(4); count >= 0; count--) {
            request.getEnqueueTasksBuilder().addTasks(queueSet.drawScheduledTask(drawQueue()));
        }
    }

    private void repairStepOrScheduledTask(Request.Builder request) {
        RepairTaskRequest.Builder repair =
                drawRepair(request, task -> task.getState() == TaskState.SCHEDULED || task.getContinuationsCount() > 0);
        if (repair == null) return;
        switch (scheduler.getRandom().nextInt(3)) {
            case 0 -> repair.setAction(RepairAction.RESCHEDULE).setScheduleAt(queueSet.drawScheduleAt());
            case 1 -> repair.setAction(RepairAction.RUN_NOW);
            default -> repair.setAction(RepairAction.CANCEL).setSuccessors(drawSuccessorAction());
        }
    }

    /** Makes {@code request} a repair of the current step of a matching task. Returns null if no task matches. */
    private RepairTaskRequest.@Nullable Builder drawRepair(Request.Builder request, Predicate<TaskRecord> filter) {
        List<CommittedTask> tasks = cluster.getState().getLiveTasks().stream()
                .filter(task -> filter.test(task.getRecord()))
                .toList();
        if (tasks.isEmpty()) return null;
        CommittedTask task = scheduler.drawElement(tasks);
        RepairTaskRequest.Builder repair = request.getRepairTaskBuilder()
                .setQueue(task.getCurrentQueue().getName())
                .setTaskKey(task.getCurrentTaskKey());
        return task.getRecord().hasOrderingKey()
                ? repair.setOrderingKey(task.getRecord().getOrderingKey())
                : repair;
    }

    private void updateOrderingKey(Request.Builder request) {
        request.getUpdateOrderingKeyBuilder()
                .setQueue(drawQueue())
                .setOrderingKey(queueSet.drawOrderingKey())
                .setPaused(scheduler.drawChance(0.4));
    }

    private void repairTask(Request.Builder request) {
        EnqueueTaskRequest task = drawKnownTask();
        if (task == null) return;
        RepairTaskRequest.Builder repair = request.getRepairTaskBuilder()
                .setQueue(task.getQueue())
                .setTaskKey(task.getTaskKey())
                .setAction(
                        scheduler.drawElement(List.of(RepairAction.RETRY, RepairAction.CANCEL, RepairAction.REDRIVE)));
        if (task.hasOrderingKey()) repair.setOrderingKey(task.getOrderingKey());
        if (repair.getAction() == RepairAction.CANCEL) repair.setSuccessors(drawSuccessorAction());
    }

    private void repairTasks(Request.Builder request) {
        RepairTasksRequest.Builder repair = request.getRepairTasksBuilder()
                .setQueue(drawQueue())
                .setPageSize(scheduler.getRandom().nextInt(1, 6))
                .setDryRun(scheduler.drawChance(0.2));
        switch (scheduler.getRandom().nextInt(3)) {
            case 0 -> repair.setAction(RepairAction.RETRY).setState(TaskState.BLOCKED);
            case 1 -> repair.setAction(RepairAction.REDRIVE).setState(TaskState.DEAD_LETTERED);
            default ->
                repair.setAction(RepairAction.CANCEL)
                        .setSuccessors(drawSuccessorAction())
                        .setState(scheduler.drawElement(List.of(
                                TaskState.WAITING,
                                TaskState.READY,
                                TaskState.DELAYED,
                                TaskState.BLOCKED,
                                TaskState.DEAD_LETTERED,
                                TaskState.SCHEDULED)));
        }
        if (scheduler.drawChance(0.3)) repair.setOrderingKey(queueSet.drawOrderingKey());
    }

    private void list(Request.Builder request) {
        int pageSize = scheduler.drawElement(List.of(1, 3, 100));
        switch (scheduler.getRandom().nextInt(3)) {
            case 0 -> request.getListQueuesBuilder().setPageSize(pageSize);
            case 1 ->
                request.getListTasksBuilder()
                        .setQueue(drawQueue())
                        .setState(scheduler.drawElement(TaskStates.LISTABLE))
                        .setPageSize(pageSize);
            default ->
                request.getGetOrderingKeyBuilder()
                        .setQueue(drawQueue())
                        .setOrderingKey(queueSet.drawOrderingKey())
                        .setPageSize(pageSize);
        }
    }

    private SuccessorAction drawSuccessorAction() {
        return scheduler.drawChance(0.3) ? SuccessorAction.CANCEL_SUCCESSORS : SuccessorAction.RELEASE_SUCCESSORS;
    }

    private String drawQueue() {
        return scheduler.drawChance(0.2)
                ? QueueSet.TRANSIENT_QUEUE
                : scheduler.drawElement(queueSet.queues).getQueue();
    }

    /** Prefers recent tasks, which are still changing. */
    private @Nullable EnqueueTaskRequest drawKnownTask() {
        List<EnqueueTaskRequest> tasks = queueSet.tasks;
        if (tasks.isEmpty()) return null;
        int fromIndex = scheduler.drawChance(0.7) ? Math.max(0, tasks.size() - 8) : 0;
        return scheduler.drawElement(tasks.subList(fromIndex, tasks.size()));
    }

    /** Gives each retry and redrive a reason of its own, by which {@code ChangesApplyOnce} counts its effects. */
    private void submit(Request.Builder request) {
        if (request.hasRepairTask() && request.getRepairTask().getAction() != RepairAction.CANCEL)
            request.getRepairTaskBuilder().setReason("repair" + repairCount++);
        if (request.hasRepairTasks()) request.getRepairTasksBuilder().setReason("repair" + repairCount++);
        submitPages(request);
    }

    /** Follows a repair by filter to its last page. A page token need not fit a queue that has been created again. */
    private void submitPages(Request.Builder request) {
        var unused = scheduler
                .drawElement(cluster.getBrokers())
                .submit("operator", request.build())
                .thenAccept(response -> {
                    String pageToken = response.getRepairTasks().getNextPageToken();
                    if (pageToken.isEmpty()
                            || request.getRepairTasks().getQueue().equals(QueueSet.TRANSIENT_QUEUE)) return;
                    request.getRepairTasksBuilder().setPageToken(pageToken);
                    scheduler.schedule(scheduler.drawNanos(1_000, MAX_PAGE_INTERVAL_NANOS), () -> submitPages(request));
                });
    }
}
