package io.fenceq.client.producer;

import io.fenceq.client.connection.ClientEnvironment;
import io.fenceq.client.producer.KeyOrder.PendingEnqueue;
import io.fenceq.client.producer.KeyOrder.TaskPosition;
import io.fenceq.client.producer.OrderingGroups.Relation;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.EnqueueTaskResponse;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.GetTaskRequest;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.TaskStatus;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Rejects the calls behind a failed position. It first looks the failed task up, because a late try or another client may have
 * committed it. It also looks up a call that is likely to be a duplicate, which commits nothing and so overtakes nothing.
 */
final class KeySuspensions {
    /** Beyond this many rejected tasks of one key, their order is not kept, so only a resume ends the suspension. */
    private static final int MAX_REJECTED_PER_KEY = 10_000;

    private static final long LOOKUP_TIMEOUT_MILLIS = 1_000;
    private static final Problem UNRESOLVED_PREDECESSOR =
            Problems.create(ErrorCode.UNAVAILABLE, "an earlier task of its ordering key is unresolved");

    private final ClientEnvironment environment;
    private final RetryingCaller caller;
    private final PositionTable table;
    private final OrderingGroups groups;
    private final Consumer<String> onKeyChanged;

    KeySuspensions(
            ClientEnvironment environment,
            RetryingCaller caller,
            PositionTable table,
            OrderingGroups groups,
            Consumer<String> onKeyChanged) {
        this.environment = environment;
        this.caller = caller;
        this.table = table;
        this.groups = groups;
        this.onKeyChanged = onKeyChanged;
    }

    /** Rejects the calls behind the failed positions of the group of {@code queue}, and removes all those positions. */
    void resumeKey(String queue, String orderingKey) {
        KeyOrder order = table.findOrder(orderingKey);
        if (order == null) return;
        failStoppedCalls(order, /* isResuming= */ true);
        boolean followsResumedPosition = false;
        for (TaskPosition position : order.listPositions()) {
            if (!position.isFailed()) continue;
            var resume = new PendingResume(queue, followsResumedPosition);
            Relation relation =
                    queue.equals(position.causeQueue) ? Relation.SAME_GROUP : compareQueues(resume, position);
            if (relation == Relation.SAME_GROUP) {
                table.removeFailedPosition(position);
                followsResumedPosition = true;
            } else if (relation == Relation.UNKNOWN) {
                position.pendingResumes = Stream.concat(position.pendingResumes.stream(), Stream.of(resume))
                        .toList();
                groups.startLookup(queue, orderingKey);
                groups.startLookup(position.getQueue(), orderingKey);
            }
        }
        onKeyChanged.accept(orderingKey);
    }

    void resumeAllKeys() {
        for (KeyOrder order : List.copyOf(table.getOrders())) {
            failStoppedCalls(order, /* isResuming= */ true);
            for (TaskPosition position : order.listPositions()) {
                if (position.isFailed()) table.removeFailedPosition(position);
            }
            onKeyChanged.accept(order.orderingKey);
        }
        table.endSuspensionOfAllKeys();
    }

    /**
     * After a restore, the replay of a confirmed task would look like a new task, and the repeat of a later, failed one
     * would overtake it. So a suspended key refuses both until it is resumed. An owner refuses such a repeat too, which
     * covers a recovery, and a client that has never reached the old cluster.
     */
    void requireResumeOfSuspendedKeys() {
        table.forgetResolvedTasks();
        for (KeyOrder order : table.getOrders()) {
            order.pipelineEnd = null;
            for (TaskPosition position : order.listPositions()) position.requiresResume |= position.hasEndedFirstCall();
        }
    }

    /** Fails the waiting calls that are behind a failed position or past their deadline, unless a lookup may still help. */
    void failStoppedCalls(KeyOrder order) {
        failStoppedCalls(order, /* isResuming= */ false);
    }

    /**
     * Fails an atomic {@code batch} that cannot be sent at {@code firstPosition}, unless lookups show that the tasks which are out
     * of order, or the failed ones between them, are committed.
     */
    void resolveUnsendableBatch(List<PendingEnqueue> batch, TaskPosition firstPosition) {
        boolean hasFailedPart = batch.stream().anyMatch(call -> call.state != PendingEnqueue.State.WAITING);
        if (!hasFailedPart && awaitBatchLookups(batch, firstPosition.order)) return;
        for (PendingEnqueue call : batch) {
            if (!hasFailedPart) table.rejectCall(call, firstPosition);
            else if (call.state == PendingEnqueue.State.WAITING) table.failCall(call, UNRESOLVED_PREDECESSOR);
        }
        onKeyChanged.accept(firstPosition.order.orderingKey);
    }

    /** Applies or drops each pending resume whose groups are no longer unknown. */
    private void decidePendingResumes(KeyOrder order) {
        for (TaskPosition position : order.listPositions()) {
            if (!position.hasPendingResume()) continue;
            List<PendingResume> undecided = new ArrayList<>();
            for (PendingResume resume : position.pendingResumes) {
                Relation relation = compareQueues(resume, position);
                if (relation == Relation.UNKNOWN) undecided.add(resume);
                if (relation == Relation.SAME_GROUP && !position.isRemoved) table.applyResume(position, resume);
            }
            position.pendingResumes = List.copyOf(undecided);
        }
    }

    private Relation compareQueues(PendingResume resume, TaskPosition position) {
        Relation relationIfRefused = resume.followsResumedPosition ? Relation.SAME_GROUP : Relation.OTHER_GROUP;
        return groups.compareQueues(resume.queue, position.getQueue(), relationIfRefused);
    }

    /** A resume waits neither for lookups nor for pipelined tries, whose retry would no longer find the failed position. */
    private void failStoppedCalls(KeyOrder order, boolean isResuming) {
        decidePendingResumes(order);
        Map<String, TaskPosition> firstFailuresByQueue = new LinkedHashMap<>();
        int rejectedCount = 0;
        for (TaskPosition position : order.listPositions()) {
            // A pending resume can still move the position behind a later, failed one.
            if (position.requiresResume || position.hasPendingResume())
                firstFailuresByQueue.putIfAbsent(position.getQueue(), position);
            for (PendingEnqueue call : position.listCalls()) {
                if (isResuming && call.state == PendingEnqueue.State.PIPELINED && !firstFailuresByQueue.isEmpty())
                    position.returnCall(call, /* mayTryBeApplied= */ true);
                if (call.state == PendingEnqueue.State.WAITING)
                    failIfStopped(call, firstFailuresByQueue.values(), isResuming);
            }
            if (!position.isFailed()) continue;
            TaskPosition firstFailure = firstFailuresByQueue.computeIfAbsent(position.getQueue(), unused -> position);
            if (position.hasOwnFailure || position.mayBeApplied) continue;
            // The first failure of the queue stands for the dropped positions, so it must stay.
            if (++rejectedCount > MAX_REJECTED_PER_KEY
                    && firstFailure != position
                    && !firstFailure.hasPendingResume()) {
                firstFailure.requiresResume = true;
                table.removeFailedPosition(position);
            }
        }
    }

    private void failIfStopped(PendingEnqueue call, Collection<TaskPosition> earlierFailures, boolean isResuming) {
        boolean mayBeSuspended = false;
        for (TaskPosition failure : earlierFailures) {
            Relation relation = groups.compareQueues(call.getQueue(), failure.getQueue());
            if (relation == Relation.SAME_GROUP && !failure.hasPendingResume()) {
                if (isResuming || !awaitLookups(call, failure)) table.rejectCall(call, failure);
                return;
            }
            mayBeSuspended |= relation != Relation.OTHER_GROUP;
        }
        if (table.areAllKeysSuspended()) {
            table.rejectCall(call, null);
        } else if (isPastDeadline(call) || (mayBeSuspended && isResuming)) {
            table.failCall(call, UNRESOLVED_PREDECESSOR);
        }
    }

    /** Starts the next lookup that can spare {@code call} its rejection, and returns whether one is pending. */
    private boolean awaitLookups(PendingEnqueue call, TaskPosition failure) {
        if (failure.requiresResume || isPastDeadline(call)) return false;
        if (call.getPosition().mayBeDuplicate && awaitOwnLookup(call)) return true;
        if (failure.checkedCallIndex >= call.callIndex) return false;
        if (!failure.isLookupPending) lookUpFailedTask(failure, call.deadlineMillis);
        return true;
    }

    private boolean awaitBatchLookups(List<PendingEnqueue> batch, KeyOrder order) {
        boolean isLookupPending = order.listPositions().stream().anyMatch(position -> position.isLookupPending);
        for (PendingEnqueue call : batch) isLookupPending |= awaitOwnLookup(call);
        return isLookupPending;
    }

    private void lookUpFailedTask(TaskPosition failure, long deadlineMillis) {
        failure.isLookupPending = true;
        long callIndex = table.getLastCallIndex();
        long digest = failure.contentDigest;
        sendLookup(failure.identity, digest, deadlineMillis, (response, mayBeApplied) -> {
            failure.isLookupPending = false;
            failure.checkedCallIndex = Math.max(failure.checkedCallIndex, callIndex);
            boolean isUnchanged = failure.isFailed() && failure.contentDigest == digest && !failure.requiresResume;
            if (response.hasGetTask() && isUnchanged) table.resolveFailedPosition(failure);
        });
    }

    /** Looks the task of {@code call} up once, and returns whether that is pending. A lookup cannot check a predecessor. */
    private boolean awaitOwnLookup(PendingEnqueue call) {
        if (call.lookup == PendingEnqueue.Lookup.NOT_STARTED && !call.task.hasAfter()) {
            call.lookup = PendingEnqueue.Lookup.PENDING;
            TaskPosition position = call.getPosition();
            sendLookup(position.identity, table.digestContent(call), call.deadlineMillis, (response, mayBeApplied) -> {
                call.lookup = PendingEnqueue.Lookup.ENDED;
                boolean isUnchanged =
                        call.state == PendingEnqueue.State.WAITING && !position.isSent && !position.requiresResume;
                if (response.hasGetTask() && isUnchanged) confirmDuplicate(call, response.getGetTask());
            });
        }
        return call.lookup == PendingEnqueue.Lookup.PENDING;
    }

    private void confirmDuplicate(PendingEnqueue call, TaskStatus task) {
        call.leaveAtomicBatch();
        table.confirmCall(
                call,
                EnqueueTaskResponse.newBuilder()
                        .setTaskId(task.getTaskId())
                        .setPartition(task.getPartition())
                        .setState(task.getState())
                        .setDuplicate(true)
                        .build());
    }

    private void sendLookup(TaskIdentity task, long digest, long deadlineMillis, RetryingCaller.Callback callback) {
        var query = GetTaskRequest.newBuilder()
                .setQueue(task.queue())
                .setTaskKey(task.taskKey())
                .setOrderingKey(task.orderingKey())
                .setContentDigest(digest);
        caller.call(
                Request.newBuilder().setGetTask(query),
                Math.min(deadlineMillis, environment.getTimeMillis() + LOOKUP_TIMEOUT_MILLIS),
                (response, mayBeApplied) -> {
                    callback.onResult(response, mayBeApplied);
                    onKeyChanged.accept(task.orderingKey());
                });
    }

    private boolean isPastDeadline(PendingEnqueue call) {
        return environment.getTimeMillis() >= call.deadlineMillis;
    }
}
