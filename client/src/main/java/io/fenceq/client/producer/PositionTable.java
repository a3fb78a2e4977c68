package io.fenceq.client.producer;

import static com.google.common.base.Preconditions.checkState;

import io.fenceq.client.producer.KeyOrder.PendingEnqueue;
import io.fenceq.client.producer.KeyOrder.TaskPosition;
import io.fenceq.protocol.ContentDigest;
import io.fenceq.protocol.v1.EnqueueTaskResponse;
import io.fenceq.protocol.v1.Problem;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The positions of all unconfirmed tasks, and the results of their calls. A task's first call fixes its position, which stays
 * until the task is committed or its key is resumed. Repeats, duplicates and refusals neither move nor remove it.
 */
final class PositionTable {
    /** Beyond this many failed positions, all keys are suspended, because dropping one could reorder its key. */
    private static final int MAX_FAILED_POSITIONS = 500_000;

    private static final int MAX_RESOLVED_TASKS = 100_000;

    private final EnqueueResults results;
    private final CallFailures failures;
    private final ContentDigest contentDigest = new ContentDigest();
    private final Map<String, KeyOrder> ordersByKey = new HashMap<>();

    /** The content digests of the tasks that are committed although a call for them has failed, the oldest first. That call may still be repeated. */
    private final Map<TaskIdentity, Long> digestsByResolvedTask = new LinkedHashMap<>();

    private int failedPositionCount;
    private boolean areAllKeysSuspended;
    private long lastCallIndex;

    PositionTable(EnqueueResults results, CallFailures failures) {
        this.results = results;
        this.failures = failures;
    }

    @Nullable
    KeyOrder findOrder(String orderingKey) {
        return ordersByKey.get(orderingKey);
    }

    KeyOrder getOrCreateOrder(String orderingKey) {
        return ordersByKey.computeIfAbsent(orderingKey, KeyOrder::new);
    }

    Collection<KeyOrder> getOrders() {
        return ordersByKey.values();
    }

    long getLastCallIndex() {
        return lastCallIndex;
    }

    boolean areAllKeysSuspended() {
        return areAllKeysSuspended;
    }

    void endSuspensionOfAllKeys() {
        areAllKeysSuspended = false;
    }

    void forgetResolvedTasks() {
        digestsByResolvedTask.clear();
    }

    long digestContent(PendingEnqueue call) {
        return contentDigest.digestContent(call.task.getOrderingKey(), call.task.getPayload());
    }

    /** Adds {@code call} to its task's position, or to a new last one of {@code order}. */
    void addCall(PendingEnqueue call, KeyOrder order, long nowMillis) {
        call.callIndex = ++lastCallIndex;
        var identity = TaskIdentity.of(call.task);
        TaskPosition position = order.findPosition(identity);
        if (position == null) {
            position = new TaskPosition(identity, order, call.callIndex, nowMillis);
            Long resolvedDigest = digestsByResolvedTask.isEmpty() ? null : digestsByResolvedTask.get(identity);
            position.mayBeDuplicate = resolvedDigest != null && resolvedDigest == digestContent(call);
            position.mayBeApplied = position.mayBeDuplicate;
            order.insertPosition(position);
        } else if (position.isFailed()) {
            failedPositionCount--;
        } else if (!call.hasSamePayload(position.calls.element())) {
            position.mustBeSentAlone = true;
        }
        if (position.hasPendingResume()) {
            for (PendingResume resume : position.pendingResumes) {
                if (resume.repeatIndex != 0) continue;
                resume.repeatIndex = call.callIndex;
                resume.repeatMillis = nowMillis;
            }
        }
        // The application's own predecessor can delay the task, and would then delay the earlier ones of a batch.
        position.mustBeSentAlone |= call.task.hasAfter();
        position.calls.add(call);
        call.setPosition(position);
    }

    /** Confirms {@code call}, and as duplicates the calls of its task that wait with the same payload and predecessor. */
    void confirmCall(PendingEnqueue call, EnqueueTaskResponse response) {
        TaskPosition position = call.getPosition();
        finishCall(call);
        results.succeed(call, response);
        if (!position.calls.isEmpty()) confirmDuplicates(call, response);
        if (position.calls.isEmpty()) {
            removePosition(position);
            if (position.hasFailedCall) addResolvedTask(position.identity, digestContent(call));
            return;
        }
        // The remaining calls have another payload or predecessor. Their refusal suspends only later calls.
        movePosition(position, position.calls.element().callIndex);
        position.isSent = false;
        position.mayBeApplied = false;
    }

    /** Gives up the calls of {@code position} that preceded {@code resume}. */
    void applyResume(TaskPosition position, PendingResume resume) {
        if (resume.repeatIndex == 0) {
            removeFailedPosition(position);
        } else if (resume.repeatIndex > position.firstCallIndex) {
            movePosition(position, resume.repeatIndex);
            position.firstCallMillis = resume.repeatMillis;
            position.historyId = null;
            position.requiresResume = false;
        }
    }

    private static void movePosition(TaskPosition position, long firstCallIndex) {
        position.order.removePosition(position);
        position.firstCallIndex = firstCallIndex;
        position.order.insertPosition(position);
    }

    private void confirmDuplicates(PendingEnqueue confirmedCall, EnqueueTaskResponse response) {
        for (PendingEnqueue call : confirmedCall.getPosition().listCalls()) {
            if (call.state != PendingEnqueue.State.WAITING || !call.isConfirmedBy(confirmedCall)) continue;
            call.leaveAtomicBatch();
            finishCall(call);
            results.succeed(call, response.toBuilder().setDuplicate(true).build());
        }
    }

    void failCall(PendingEnqueue call, Problem problem) {
        TaskPosition position = call.getPosition();
        position.hasOwnFailure = true;
        position.causeQueue = position.getQueue();
        finishFailedCall(call, failures.createFailure(problem, position.mayBeApplied));
    }

    /** Fails {@code call} because of an earlier position, or because all keys are suspended if {@code cause} is null. */
    void rejectCall(PendingEnqueue call, @Nullable TaskPosition cause) {
        TaskPosition position = call.getPosition();
        if (cause != null && !position.hasOwnFailure) position.causeQueue = cause.causeQueue;
        String detail = cause != null
                ? cause.describeSuspension()
                : "all ordering keys are suspended because more than " + MAX_FAILED_POSITIONS
                        + " failed enqueues are unresolved; call resumeAllOrderingKeys";
        finishFailedCall(call, failures.createSuspension(detail, position.mayBeApplied || position.isSent));
    }

    private void finishFailedCall(PendingEnqueue call, RuntimeException failure) {
        TaskPosition position = call.getPosition();
        finishCall(call);
        position.hasFailedCall = true;
        position.order.pipelineEnd = null;
        results.fail(call, failure);
        if (!position.isFailed()) return;
        position.contentDigest = digestContent(call);
        position.checkedCallIndex = lastCallIndex;
        position.mustBeSentAlone = false;
        if (++failedPositionCount > MAX_FAILED_POSITIONS) {
            areAllKeysSuspended = true;
            removeFailedPosition(position);
        }
    }

    private static void finishCall(PendingEnqueue call) {
        TaskPosition position = call.getPosition();
        checkState(position.calls.remove(call), "the call with callIndex=%s has two results", call.callIndex);
        call.state = PendingEnqueue.State.FINISHED;
        if (position.order.pipelineEnd == call) position.order.pipelineEnd = null;
    }

    /** A lookup has found the task of {@code position}. */
    void resolveFailedPosition(TaskPosition position) {
        removeFailedPosition(position);
        addResolvedTask(position.identity, position.contentDigest);
    }

    void removeFailedPosition(TaskPosition position) {
        checkState(position.isFailed(), "taskKey=%s has not failed", position.identity.taskKey());
        failedPositionCount--;
        removePosition(position);
    }

    private void removePosition(TaskPosition position) {
        position.isRemoved = true;
        position.order.removePosition(position);
        if (position.order.countPositions() == 0) ordersByKey.remove(position.order.orderingKey);
    }

    private void addResolvedTask(TaskIdentity identity, long digest) {
        digestsByResolvedTask.put(identity, digest);
        if (digestsByResolvedTask.size() > MAX_RESOLVED_TASKS)
            digestsByResolvedTask.remove(
                    digestsByResolvedTask.keySet().iterator().next());
    }
}
