package io.fenceq.client;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.fenceq.protocol.ContentDigest;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.EnqueueTaskResponse;
import io.fenceq.protocol.v1.EnqueueTasksRequest;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.GetTaskRequest;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps call order per ordering group and ordering key, by one rule: a task's first call fixes its {@link TaskPosition}
 * in its key, and the position stays until the task is committed or the key is resumed. Repeats, duplicates and
 * refusals neither move nor remove it. A task is sent only after, or together with, all earlier ones of its group.
 *
 * <p>Queues of unknown group are assumed to share one, which is always safe. Groups are looked up only when two queues
 * meet in one key, and only to let independent groups proceed.
 *
 * <p>A position whose calls have all failed is a marker. A call behind a marker first looks the marker's task up,
 * because a late try or another client may have committed it with the same content, and is rejected otherwise.
 */
final class KeySequencer {
    /** Reports results to the callers. */
    interface Results {
        void succeed(PendingEnqueue enqueue, EnqueueTaskResponse response);

        void fail(PendingEnqueue enqueue, FenceqException exception);
    }

    /** Its repeat passes the markers after {@code firstCallIndex}, up to {@code maxPassedCallIndex}. */
    private record CommittedTask(
            long contentDigest, long firstCallIndex, long firstCallMillis, long maxPassedCallIndex) {}

    /** Beyond this many markers, all keys are suspended, because dropping a marker could reorder its key. */
    static final int MAX_MARKERS = 500_000;

    /** Beyond this many rejected tasks of one key, their order is not kept, so only a resume ends the suspension. */
    static final int MAX_REJECTED_PER_KEY = 10_000;

    private static final int MAX_COMMITTED_MARKERS = 100_000;
    private static final long LOOKUP_TIMEOUT_MILLIS = 1_000;
    private static final Problem UNRESOLVED_PREDECESSOR =
            Problems.create(ErrorCode.UNAVAILABLE, "an earlier task of its ordering key is unresolved");

    private final ClientEnvironment environment;
    private final RetryingCaller caller;
    private final Results results;
    private final OrderingGroups groups;
    private final ContentDigest contentDigest = new ContentDigest();

    /** A removed position stays in its list until the next scan. */
    private final Map<String, List<TaskPosition>> positionsByKey = new HashMap<>();

    private final Map<PendingEnqueue.TaskId, TaskPosition> positionsByTask = new HashMap<>();

    /** The failed tasks that a lookup has found or a repeat has committed. They outlast the suspension. */
    private final Map<PendingEnqueue.TaskId, CommittedTask> committedMarkersByTask = new LinkedHashMap<>();

    private Set<String> changedKeys = new LinkedHashSet<>();
    private boolean areAllKeysSuspended;
    private int markerCount;
    private long lastCallIndex;

    KeySequencer(ClientEnvironment environment, RetryingCaller caller, Results results) {
        this.environment = environment;
        this.caller = caller;
        this.results = results;
        this.groups = new OrderingGroups(environment, caller, this::scheduleScan);
    }

    OrderingGroups getGroups() {
        return groups;
    }

    /** Adds {@code enqueue} to its task's position, or to a new last one; with a {@code refusal}, it fails there. */
    void add(PendingEnqueue enqueue, @Nullable Problem refusal) {
        String key = enqueue.task.getOrderingKey();
        enqueue.callIndex = ++lastCallIndex;
        List<TaskPosition> positions = positionsByKey.computeIfAbsent(key, unused -> new ArrayList<>(2));
        TaskPosition position = positionsByTask.get(enqueue.getTaskId());
        boolean needsScan = true;
        if (position == null) {
            TaskPosition previous = Iterables.getLast(positions, null);
            // The event that resolves the previous position scans the key. A scan per call would take quadratic time.
            needsScan = previous == null
                    || previous.calls.isEmpty()
                    || !previous.getQueue().equals(enqueue.getQueue());
            position = new TaskPosition(enqueue.getTaskId(), enqueue.callIndex, environment.getTimeMillis());
            positions.add(position);
            positionsByTask.put(position.taskId, position);
        } else if (position.isMarker()) {
            markerCount--;
        } else if (!enqueue.hasSamePayload(position.calls.element())) {
            position.mustBeSentAlone = true;
        }
        position.calls.add(enqueue);
        if (!committedMarkersByTask.isEmpty()) moveAheadOfLaterMarker(enqueue, position, positions);
        if (refusal != null) {
            fail(enqueue, refusal);
            scheduleScan(key);
        } else if (positions.size() == 1
                && position.firstCallIndex == enqueue.callIndex
                && !areAllKeysSuspended
                && enqueue.atomicBatch == null) {
            send(key, List.of(enqueue), position);
        } else if (needsScan) {
            scheduleScan(key);
        }
    }

    /**
     * The repeat of a task that a lookup has found is not rejected for the failure of a later task. It is still sent,
     * because the cluster may no longer have the task.
     */
    private void moveAheadOfLaterMarker(PendingEnqueue enqueue, TaskPosition position, List<TaskPosition> positions) {
        CommittedTask task = committedMarkersByTask.get(position.taskId);
        if (task == null || digestContent(enqueue) != task.contentDigest()) return;
        position.mayBeApplied = true;
        int index = Iterables.indexOf(
                positions,
                other -> other == position
                        || (other.isMarker()
                                && other.firstCallIndex > task.firstCallIndex()
                                && other.firstCallIndex <= task.maxPassedCallIndex()));
        if (positions.get(index) != position) position.firstCallMillis = task.firstCallMillis();
        position.firstCallIndex = positions.get(index).firstCallIndex;
        positions.remove(position);
        positions.add(index, position);
        scheduleScan(position.taskId.orderingKey());
    }

    private void confirmDuplicate(PendingEnqueue call, EnqueueTaskResponse.Builder response) {
        if (call.atomicBatch != null) call.atomicBatch.remove(call);
        call.state = PendingEnqueue.State.FINISHED;
        results.succeed(call, response.setDuplicate(true).build());
    }

    private long digestContent(PendingEnqueue entry) {
        return contentDigest.digestContent(entry.task.getOrderingKey(), entry.task.getPayload());
    }

    /** Rejects the enqueues behind the markers of the group of {@code queue}, and removes all those positions. */
    void resumeKey(String queue, String key) {
        removeMarkers(
                key,
                marker -> queue.equals(marker.causeQueue)
                        || groups.compareQueues(queue, marker.getQueue()) == OrderingGroups.Relation.SAME_GROUP);
    }

    /**
     * After a restore, the replay of a confirmed task would look like a new task, and the repeat of a later, failed one
     * would overtake it. So a suspended key refuses both until it is resumed. An owner refuses such a repeat too, which
     * covers a recovery, and a client that has never reached the old cluster.
     */
    void requireResumeOfMarkers() {
        committedMarkersByTask.clear();
        for (TaskPosition position : positionsByTask.values()) position.requiresResume |= position.hasEndedFirstCall();
    }

    void resumeAllKeys() {
        for (String key : List.copyOf(positionsByKey.keySet())) removeMarkers(key, marker -> true);
        areAllKeysSuspended = false;
    }

    private void removeMarkers(String key, Predicate<TaskPosition> isResumed) {
        List<TaskPosition> positions = positionsByKey.getOrDefault(key, List.of());
        failStoppedCalls(positions, false);
        for (TaskPosition position : positions) {
            if (position.isMarker() && isResumed.test(position)) removeMarker(position);
        }
        scheduleScan(key);
    }

    /** Scans once per event-loop iteration, however many positions of the key change. */
    private void scheduleScan(String key) {
        if (changedKeys.isEmpty()) environment.execute(this::scanChangedKeys);
        changedKeys.add(key);
    }

    private void scanChangedKeys() {
        Set<String> keys = changedKeys;
        changedKeys = new LinkedHashSet<>();
        keys.forEach(this::scanKey);
    }

    /** Rejects the calls behind a marker, and sends those that nothing earlier blocks. */
    private void scanKey(String key) {
        List<TaskPosition> positions = positionsByKey.get(key);
        if (positions == null) return;
        failStoppedCalls(positions, true);
        positions.removeIf(position -> position.isRemoved);
        if (positions.isEmpty()) positionsByKey.remove(key);
        startLookups(key, positions);
        for (List<TaskPosition> unblocked : EnqueueBatches.findUnblockedPositions(positions, groups)) {
            List<PendingEnqueue> batch = EnqueueBatches.selectCalls(unblocked);
            if (EnqueueBatches.isSendable(batch, unblocked)) send(key, batch, unblocked.get(0));
            else resolveUnsendableBatch(key, batch, unblocked);
        }
        scheduleDeadlineScan(key, positions);
    }

    /** A confirmed task has no position, so only a lookup tells its repeat from a new task that overtakes a failed one. */
    private void resolveUnsendableBatch(String key, List<PendingEnqueue> batch, List<TaskPosition> positions) {
        boolean isLookupPending = false;
        boolean hasNewTask = false;
        for (PendingEnqueue call : EnqueueBatches.findOvertakingCalls(batch, positions)) {
            if (call.lookupResponse == null) isLookupPending = true;
            else
                hasNewTask |= !call.isKnownDuplicate()
                        && !call.lookupResponse.getProblem().getRetryable();
            if (call.isLookupStarted) continue;
            call.isLookupStarted = true;
            sendLookup(call.getTaskId(), digestContent(call), call.deadlineMillis, (response, mayBeApplied) -> {
                call.lookupResponse = response;
                scheduleScan(key);
            });
        }
        if (isLookupPending) return;
        for (PendingEnqueue call : batch) {
            if (hasNewTask) reject(call, positions.get(0));
            else if (call.state == PendingEnqueue.State.WAITING) fail(call, UNRESOLVED_PREDECESSOR);
        }
        scheduleScan(key);
    }

    /** A call behind a marker that needs a lookup waits if {@code mayAwaitLookup}, and fails otherwise. */
    private void failStoppedCalls(List<TaskPosition> positions, boolean mayAwaitLookup) {
        Map<String, TaskPosition> markersByQueue = new LinkedHashMap<>();
        int rejectedCount = 0;
        for (TaskPosition position : positions) {
            if (position.isRemoved) continue;
            if (position.requiresResume) markersByQueue.putIfAbsent(position.getQueue(), position);
            for (PendingEnqueue call : List.copyOf(position.calls)) {
                if (call.state == PendingEnqueue.State.WAITING)
                    failIfStopped(call, markersByQueue.values(), mayAwaitLookup);
            }
            if (!position.isMarker()) continue;
            TaskPosition firstMarker = markersByQueue.putIfAbsent(position.getQueue(), position);
            if (position.hasOwnFailure || position.mayBeApplied) continue;
            if (++rejectedCount > MAX_REJECTED_PER_KEY && firstMarker != null) {
                firstMarker.requiresResume = true;
                removeMarker(position);
            }
        }
    }

    private void failIfStopped(PendingEnqueue entry, Collection<TaskPosition> earlierMarkers, boolean mayAwaitLookup) {
        boolean mayBeSuspended = false;
        for (TaskPosition marker : earlierMarkers) {
            OrderingGroups.Relation relation = groups.compareQueues(entry.getQueue(), marker.getQueue());
            if (relation == OrderingGroups.Relation.SAME_GROUP) {
                if (mayAwaitLookup && needsLookup(marker, entry)) lookUpTask(marker, entry.deadlineMillis);
                else reject(entry, marker);
                return;
            }
            mayBeSuspended |= relation != OrderingGroups.Relation.OTHER_GROUP;
        }
        if (areAllKeysSuspended) {
            reject(entry, null);
        } else if (environment.getTimeMillis() >= entry.deadlineMillis || (mayBeSuspended && !mayAwaitLookup)) {
            fail(entry, UNRESOLVED_PREDECESSOR);
        }
    }

    /** A repeat has a later deadline than the calls that wait behind it, so its result can be too late for them. */
    private void scheduleDeadlineScan(String key, List<TaskPosition> positions) {
        long sentDeadlineMillis = Long.MIN_VALUE;
        for (TaskPosition position : positions) {
            for (PendingEnqueue call : position.calls) {
                if (call.state == PendingEnqueue.State.SENT)
                    sentDeadlineMillis = Math.max(sentDeadlineMillis, call.deadlineMillis);
            }
            PendingEnqueue oldestCall = position.calls.peek();
            if (oldestCall == null || oldestCall.state == PendingEnqueue.State.SENT) continue;
            if (oldestCall.hasDeadlineTimer || oldestCall.deadlineMillis >= sentDeadlineMillis) continue;
            oldestCall.hasDeadlineTimer = true;
            environment.schedule(
                    Math.max(0, oldestCall.deadlineMillis - environment.getTimeMillis()), () -> scheduleScan(key));
        }
    }

    private boolean needsLookup(TaskPosition marker, PendingEnqueue entry) {
        return !marker.requiresResume
                && marker.checkedCallIndex < entry.callIndex
                && environment.getTimeMillis() < entry.deadlineMillis;
    }

    private void lookUpTask(TaskPosition marker, long deadlineMillis) {
        if (marker.isLookupPending) return;
        marker.isLookupPending = true;
        long callIndex = lastCallIndex;
        long digest = marker.contentDigest;
        String key = marker.taskId.orderingKey();
        sendLookup(marker.taskId, digest, deadlineMillis, (response, mayBeApplied) -> {
            marker.isLookupPending = false;
            marker.checkedCallIndex = Math.max(marker.checkedCallIndex, callIndex);
            boolean isUnchanged = marker.isMarker() && marker.contentDigest == digest && !marker.requiresResume;
            if (response.hasGetTask() && isUnchanged) recordCommittedTask(marker);
            scheduleScan(key);
        });
    }

    private void sendLookup(
            PendingEnqueue.TaskId taskId, long digest, long deadlineMillis, RetryingCaller.Callback callback) {
        var query = GetTaskRequest.newBuilder()
                .setQueue(taskId.queue())
                .setTaskKey(taskId.taskKey())
                .setOrderingKey(taskId.orderingKey())
                .setContentDigest(digest);
        caller.call(
                Request.newBuilder().setGetTask(query),
                Math.min(deadlineMillis, environment.getTimeMillis() + LOOKUP_TIMEOUT_MILLIS),
                callback);
    }

    private void recordCommittedTask(TaskPosition marker) {
        removeMarker(marker);
        addCommittedTask(
                marker.taskId,
                new CommittedTask(marker.contentDigest, marker.firstCallIndex, marker.firstCallMillis, Long.MAX_VALUE));
    }

    private void addCommittedTask(PendingEnqueue.TaskId taskId, CommittedTask task) {
        committedMarkersByTask.put(taskId, task);
        if (committedMarkersByTask.size() > MAX_COMMITTED_MARKERS)
            committedMarkersByTask.remove(
                    committedMarkersByTask.keySet().iterator().next());
    }

    /** Looks up the unknown groups if a call waits and several queues are involved. */
    private void startLookups(String key, List<TaskPosition> positions) {
        Set<String> queues = new LinkedHashSet<>();
        boolean hasWaitingEntry = false;
        for (TaskPosition position : positions) {
            queues.add(position.getQueue());
            hasWaitingEntry |= !position.isSent && !position.isMarker();
        }
        if (!hasWaitingEntry || queues.size() == 1) return;
        for (String queue : queues) groups.startLookup(queue, key);
    }

    private void send(String key, List<PendingEnqueue> batch, TaskPosition firstPosition) {
        Request.Builder request = Request.newBuilder();
        for (PendingEnqueue entry : batch) {
            entry.state = PendingEnqueue.State.SENT;
            getPosition(entry).isSent = true;
        }
        if (batch.size() == 1) {
            request.setEnqueueTask(batch.get(0).task);
        } else {
            EnqueueTasksRequest.Builder tasks = EnqueueTasksRequest.newBuilder();
            for (PendingEnqueue entry : batch) tasks.addTasks(entry.task);
            request.setEnqueueTasks(tasks);
        }
        PendingEnqueue oldestCall = Collections.min(batch, Comparator.comparingLong(call -> call.deadlineMillis));
        caller.enqueueTasks(request, firstPosition, oldestCall.deadlineMillis, (response, mayBeApplied) -> {
            if (response.hasProblem()) failBatch(batch, oldestCall, response.getProblem(), mayBeApplied);
            else confirmBatch(key, batch, response);
        });
    }

    private void confirmBatch(String key, List<PendingEnqueue> batch, Response response) {
        List<TaskPosition> positions = requireNonNull(positionsByKey.get(key));
        int removedCount = 0;
        for (int index = 0; index < batch.size(); index++) {
            PendingEnqueue call = batch.get(index);
            EnqueueTaskResponse result = batch.size() == 1
                    ? response.getEnqueueTask()
                    : response.getEnqueueTasks().getResults(index).getTask();
            TaskPosition position = getPosition(call);
            call.state = PendingEnqueue.State.FINISHED;
            results.succeed(call, result);
            for (PendingEnqueue other : position.calls) {
                if (other.state == PendingEnqueue.State.WAITING && other.hasSamePayload(call))
                    confirmDuplicate(other, result.toBuilder());
            }
            position.calls.removeIf(other -> other.state == PendingEnqueue.State.FINISHED);
            if (position.calls.isEmpty()) {
                // Another failed call with this task may still be repeated.
                CommittedTask task = committedMarkersByTask.get(position.taskId);
                long firstCallIndex = task == null ? position.firstCallIndex : task.firstCallIndex();
                long firstCallMillis = task == null ? position.firstCallMillis : task.firstCallMillis();
                removePosition(position);
                if (firstCallIndex != call.callIndex || position.hasOwnFailure)
                    addCommittedTask(
                            position.taskId,
                            new CommittedTask(digestContent(call), firstCallIndex, firstCallMillis, lastCallIndex));
                removedCount++;
            } else {
                // The remaining calls reuse the task key for another payload. Their conflict suspends only later calls.
                position.firstCallIndex = position.calls.element().callIndex;
                position.isSent = false;
                position.mayBeApplied = false;
            }
        }
        if (removedCount < batch.size()) positions.sort(Comparator.comparingLong(position -> position.firstCallIndex));
        if (removedCount == positions.size()) positionsByKey.remove(key);
        else scheduleScan(key);
    }

    /** A retryable {@code problem} is final only for {@code oldestCall}, whose deadline the request had. */
    private void failBatch(
            List<PendingEnqueue> batch, PendingEnqueue oldestCall, Problem problem, boolean mayBeApplied) {
        for (PendingEnqueue call : batch) {
            TaskPosition position = getPosition(call);
            position.isSent = false;
            position.mayBeApplied |= mayBeApplied;
            if (problem.getPrecedesDataLoss()) {
                call.state = PendingEnqueue.State.WAITING;
                position.requiresResume = true;
            } else if (batch.size() == 1
                    || call.atomicBatch != null
                    || (call == oldestCall && problem.getRetryable())) {
                if (problem.getCode() == ErrorCode.QUEUE_NOT_FOUND) groups.forgetQueue(call.getQueue());
                fail(call, problem);
            } else {
                call.state = PendingEnqueue.State.WAITING;
                position.mustBeSentAlone |= !problem.getRetryable();
            }
        }
        scheduleScan(oldestCall.task.getOrderingKey());
    }

    private void fail(PendingEnqueue entry, Problem problem) {
        TaskPosition position = getPosition(entry);
        position.hasOwnFailure = true;
        position.causeQueue = position.getQueue();
        finishFailedCall(entry, position, FenceqException.create(problem, position.mayBeApplied));
    }

    private void reject(PendingEnqueue entry, @Nullable TaskPosition marker) {
        TaskPosition position = getPosition(entry);
        if (marker != null && !position.hasOwnFailure) position.causeQueue = marker.causeQueue;
        finishFailedCall(
                entry,
                position,
                marker == null
                        ? OrderingKeySuspendedException.createForAllKeys(position.mayBeApplied)
                        : OrderingKeySuspendedException.create(marker, position.mayBeApplied));
    }

    private void finishFailedCall(PendingEnqueue call, TaskPosition position, FenceqException failure) {
        call.state = PendingEnqueue.State.FINISHED;
        position.calls.remove(call);
        results.fail(call, failure);
        if (!position.isMarker()) return;
        position.contentDigest = digestContent(call);
        position.checkedCallIndex = lastCallIndex;
        position.mustBeSentAlone = false;
        if (++markerCount > MAX_MARKERS) {
            areAllKeysSuspended = true;
            removeMarker(position);
        }
    }

    private TaskPosition getPosition(PendingEnqueue call) {
        return requireNonNull(positionsByTask.get(call.getTaskId()));
    }

    private void removeMarker(TaskPosition marker) {
        markerCount--;
        removePosition(marker);
    }

    private void removePosition(TaskPosition position) {
        position.isRemoved = true;
        positionsByTask.remove(position.taskId);
        committedMarkersByTask.remove(position.taskId);
    }
}
