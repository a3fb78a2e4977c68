package io.fenceq.client.producer;

import io.fenceq.client.connection.ClientEnvironment;
import io.fenceq.client.producer.KeyOrder.PendingEnqueue;
import io.fenceq.client.producer.KeyOrder.TaskPosition;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.EnqueueTasksRequest;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Predecessor;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps call order per ordering group and ordering key. A task is sent in one of two ways:
 *
 * <ul>
 *   <li>While all earlier tasks are in flight, it is pipelined: it gets one try that names its predecessor, which the owner checks.
 *   <li>Otherwise, or if that try fails, it waits until no earlier task is unconfirmed, and goes together with the later ones.
 * </ul>
 *
 * <p>Queues of unknown group are assumed to share one, which is always safe. Groups are looked up only when two queues
 * meet in one key. See journal/predecessor-check.md.
 */
final class KeySequencer {
    /** A busier key costs less CPU in batches, and one refusal wastes all later tries. */
    private static final int MAX_PIPELINED_TASKS = 100;

    final OrderingGroups groups;
    final KeySuspensions suspensions;

    private final ClientEnvironment environment;
    private final RetryingCaller caller;
    private final PositionTable table;
    private Set<String> changedKeys = new LinkedHashSet<>();

    KeySequencer(ClientEnvironment environment, RetryingCaller caller, EnqueueResults results, CallFailures failures) {
        this.environment = environment;
        this.caller = caller;
        table = new PositionTable(results, failures);
        groups = new OrderingGroups(environment, caller, this::scheduleScan);
        suspensions = new KeySuspensions(environment, caller, table, groups, this::scheduleScan);
    }

    /** Gives {@code call} its position; with a {@code refusal}, it fails there. */
    void addCall(PendingEnqueue call, @Nullable Problem refusal) {
        KeyOrder order = table.getOrCreateOrder(call.task.getOrderingKey());
        TaskPosition previous = order.getLast();
        PendingEnqueue predecessor = order.pipelineEnd;
        order.pipelineEnd = null;
        table.addCall(call, order, environment.getTimeMillis());
        boolean isFirstCall = call.getPosition().firstCallIndex == call.callIndex;
        boolean mayBeSentNow = isFirstCall && call.atomicBatch == null && !table.areAllKeysSuspended();
        if (refusal != null) {
            table.failCall(call, refusal);
            scheduleScan(order.orderingKey);
        } else if (mayBeSentNow && previous == null) {
            sendCalls(List.of(call), call.getPosition());
        } else if (mayBeSentNow && predecessor != null && canPipeline(call, predecessor)) {
            pipelineCall(call, predecessor);
        } else if (!isFirstCall
                || previous == null
                || previous.isFailed()
                || !previous.getQueue().equals(call.getQueue())) {
            // Otherwise the event that resolves the previous position scans the key. A scan per call would take
            // quadratic time.
            scheduleScan(order.orderingKey);
        }
    }

    /** A batch that repeats a failed task may also contain confirmed ones, which no later failure must suspend. */
    void addAtomicBatch(List<PendingEnqueue> batch, @Nullable Problem refusal) {
        boolean isRepeat = false;
        for (PendingEnqueue call : batch) {
            addCall(call, refusal);
            isRepeat |= call.getPosition().hasFailedCall || call.getPosition().mayBeDuplicate;
        }
        if (!isRepeat || refusal != null) return;
        for (PendingEnqueue call : batch) call.getPosition().mayBeDuplicate = true;
    }

    private boolean canPipeline(PendingEnqueue call, PendingEnqueue predecessor) {
        return !call.getPosition().mustBeSentAlone
                && call.getPosition().order.countPositions() <= MAX_PIPELINED_TASKS
                && groups.compareQueues(call.getQueue(), predecessor.getQueue()) == OrderingGroups.Relation.SAME_GROUP
                && !caller.isThrottled(call.task);
    }

    private void pipelineCall(PendingEnqueue call, PendingEnqueue predecessor) {
        var after = Predecessor.newBuilder().setTaskKey(predecessor.task.getTaskKey());
        if (!predecessor.getQueue().equals(call.getQueue())) after.setQueue(predecessor.getQueue());
        if (predecessor.callId != 0) after.setCallId(predecessor.callId);
        else after.setContentDigest(table.digestContent(predecessor));
        TaskPosition position = call.getPosition();
        call.state = PendingEnqueue.State.PIPELINED;
        position.isSent = true;
        position.order.pipelineEnd = call;
        Request.Builder request =
                Request.newBuilder().setEnqueueTask(addCallId(call).setAfter(after));
        caller.tryPipelinedCall(request, call, (response, mayBeApplied) -> {
            if (call.state != PendingEnqueue.State.PIPELINED) return; // A resume has rejected it.
            if (response.hasProblem()) position.returnCall(call, mayBeApplied);
            else table.confirmCall(call, response.getEnqueueTask());
            scheduleScanUnlessPipelined(position.order);
        });
    }

    /** A successor must not take an old copy of the task for proof that the tasks before it are committed. */
    private EnqueueTaskRequest.Builder addCallId(PendingEnqueue call) {
        call.callId = environment.getRandom().nextLong() | 1;
        return call.task.toBuilder().setCallId(call.callId);
    }

    /** Sends {@code batch}, which no unconfirmed task of its group precedes. */
    private void sendCalls(List<PendingEnqueue> batch, TaskPosition firstPosition) {
        KeyOrder order = firstPosition.order;
        PendingEnqueue lastCall = batch.get(batch.size() - 1);
        boolean mayBeFollowed = batch.size() == order.countPositions() && lastCall.getPosition() == order.getLast();
        for (PendingEnqueue call : batch) {
            TaskPosition position = call.getPosition();
            mayBeFollowed &= !position.isSent && !position.mustBeSentAlone;
            call.state = PendingEnqueue.State.SENT;
            call.callId = 0;
            position.isSent = true;
        }
        if (mayBeFollowed) order.pipelineEnd = lastCall;
        Request.Builder request = Request.newBuilder();
        if (batch.size() == 1) {
            request.setEnqueueTask(lastCall.task);
        } else {
            EnqueueTasksRequest.Builder tasks = EnqueueTasksRequest.newBuilder();
            for (PendingEnqueue call : batch)
                tasks.addTasks(call == lastCall ? addCallId(call).build() : call.task);
            request.setEnqueueTasks(tasks);
        }
        PendingEnqueue oldestCall = Collections.min(batch, Comparator.comparingLong(call -> call.deadlineMillis));
        caller.enqueueTasks(request, batch, firstPosition, oldestCall.deadlineMillis, (response, mayBeApplied) -> {
            if (response.hasProblem()) failBatch(batch, oldestCall, response.getProblem(), mayBeApplied);
            else confirmBatch(batch, response);
            scheduleScanUnlessPipelined(order);
        });
    }

    private void confirmBatch(List<PendingEnqueue> batch, Response response) {
        for (int index = 0; index < batch.size(); index++) {
            table.confirmCall(
                    batch.get(index),
                    batch.size() == 1
                            ? response.getEnqueueTask()
                            : response.getEnqueueTasks().getResults(index).getTask());
        }
    }

    /** A retryable {@code problem} is final only for {@code oldestCall}, whose deadline the request had. */
    private void failBatch(
            List<PendingEnqueue> batch, PendingEnqueue oldestCall, Problem problem, boolean mayBeApplied) {
        for (PendingEnqueue call : batch) {
            TaskPosition position = call.getPosition();
            position.returnCall(call, mayBeApplied);
            if (problem.getPrecedesDataLoss()) {
                position.requiresResume = true;
            } else if (batch.size() == 1
                    || call.atomicBatch != null
                    || (call == oldestCall && problem.getRetryable())) {
                if (problem.getCode() == ErrorCode.QUEUE_NOT_FOUND) groups.forgetQueue(call.getQueue());
                table.failCall(call, problem);
            } else {
                position.mustBeSentAlone |= !problem.getRetryable();
            }
        }
    }

    private void scheduleScanUnlessPipelined(KeyOrder order) {
        if (order.pipelineEnd == null && order.countPositions() > 0) scheduleScan(order.orderingKey);
    }

    /** Scans once per event-loop iteration, however many positions of the key change. */
    private void scheduleScan(String orderingKey) {
        if (changedKeys.isEmpty()) environment.execute(this::scanChangedKeys);
        changedKeys.add(orderingKey);
    }

    private void scanChangedKeys() {
        Set<String> orderingKeys = changedKeys;
        changedKeys = new LinkedHashSet<>();
        for (String orderingKey : orderingKeys) {
            KeyOrder order = table.findOrder(orderingKey);
            if (order != null) scanKey(order);
        }
    }

    /** Rejects the calls behind a failed position, and sends those that nothing earlier blocks. */
    private void scanKey(KeyOrder order) {
        suspensions.failStoppedCalls(order);
        List<TaskPosition> positions = order.listPositions();
        startGroupLookups(order, positions);
        for (List<TaskPosition> unblocked : EnqueueBatches.findUnblockedPositions(positions, groups)) {
            List<PendingEnqueue> batch = EnqueueBatches.selectCalls(unblocked);
            if (EnqueueBatches.isSendable(batch, unblocked)) sendCalls(batch, unblocked.get(0));
            else suspensions.resolveUnsendableBatch(batch, unblocked.get(0));
        }
        scheduleDeadlineScan(order, positions);
    }

    /** Looks up the unknown groups if a call waits and several queues are involved. */
    private void startGroupLookups(KeyOrder order, List<TaskPosition> positions) {
        Set<String> queues = new LinkedHashSet<>();
        boolean hasWaitingCall = false;
        for (TaskPosition position : positions) {
            queues.add(position.getQueue());
            for (PendingResume resume : position.pendingResumes) queues.add(resume.queue);
            hasWaitingCall |= !position.isSent && !position.isFailed();
        }
        if (!hasWaitingCall || queues.size() == 1) return;
        for (String queue : queues) groups.startLookup(queue, order.orderingKey);
    }

    /** A repeat has a later deadline than the calls that wait behind it, so its result can be too late for them. */
    private void scheduleDeadlineScan(KeyOrder order, List<TaskPosition> positions) {
        long sentDeadlineMillis = Long.MIN_VALUE;
        for (TaskPosition position : positions) {
            for (PendingEnqueue call : position.calls) {
                if (call.state != PendingEnqueue.State.WAITING)
                    sentDeadlineMillis = Math.max(sentDeadlineMillis, call.deadlineMillis);
            }
            PendingEnqueue oldestCall = position.calls.peek();
            if (oldestCall == null || oldestCall.state != PendingEnqueue.State.WAITING) continue;
            if (oldestCall.hasDeadlineTimer || oldestCall.deadlineMillis >= sentDeadlineMillis) continue;
            oldestCall.hasDeadlineTimer = true;
            environment.schedule(
                    Math.max(0, oldestCall.deadlineMillis - environment.getTimeMillis()),
                    () -> scheduleScan(order.orderingKey));
        }
    }
}
