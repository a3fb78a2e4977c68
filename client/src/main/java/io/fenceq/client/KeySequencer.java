package io.fenceq.client;

import static java.util.Objects.requireNonNull;

import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.EnqueueTaskResponse;
import io.fenceq.protocol.v1.EnqueueTasksRequest;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps call order per ordering group and ordering key. Each key has a list of its unresolved enqueues in call order.
 * An enqueue is sent when no earlier entry can be of its group, together with the following entries of that group.
 *
 * <p>Queues of unknown group are assumed to share one, which is always safe. Groups are looked up only when two queues
 * meet in one list, and only to let independent groups proceed.
 */
final class KeySequencer {
    /** Reports results to the callers. */
    interface Results {
        void succeed(PendingEnqueue enqueue, EnqueueTaskResponse response);

        void fail(PendingEnqueue enqueue, FenceqException exception);
    }

    /** Beyond this many markers, all keys are suspended, because dropping a marker could reorder its key. */
    static final int MAX_MARKERS = 500_000;

    private static final int MAX_BATCH_TASKS = 1_000;
    private static final int MAX_BATCH_BYTES = 2 << 20;

    private final ClientEnvironment environment;
    private final RetryingCaller caller;
    private final Results results;
    private final OrderingGroups groups;
    private final Map<String, List<PendingEnqueue>> entriesByKey = new HashMap<>();
    private Set<String> changedKeys = new LinkedHashSet<>();
    private int markerCount;
    private boolean areAllKeysSuspended;

    KeySequencer(ClientEnvironment environment, RetryingCaller caller, Results results) {
        this.environment = environment;
        this.caller = caller;
        this.results = results;
        this.groups = new OrderingGroups(environment, caller, this::scheduleScan);
    }

    OrderingGroups getGroups() {
        return groups;
    }

    /** Appends {@code enqueue} to its key's order; with a {@code refusal}, as one that has failed. */
    void add(PendingEnqueue enqueue, @Nullable Problem refusal) {
        String key = enqueue.task.getOrderingKey();
        List<PendingEnqueue> entries = entriesByKey.computeIfAbsent(key, unused -> new ArrayList<>(2));
        PendingEnqueue marker = insertEntry(entries, enqueue);
        if (areAllKeysSuspended || (refusal != null && marker != null)) {
            reject(enqueue, marker);
        } else if (refusal != null) {
            fail(enqueue, refusal);
        } else if (entries.size() == 1) {
            send(key, List.of(enqueue));
            return;
        }
        scheduleScan(key);
    }

    /** Puts a retry at the index of its marker, and anything else last. Returns an earlier marker of the same queue. */
    private @Nullable PendingEnqueue insertEntry(List<PendingEnqueue> entries, PendingEnqueue enqueue) {
        PendingEnqueue firstMarker = null;
        for (int index = 0; markerCount > 0 && index < entries.size(); index++) {
            PendingEnqueue entry = entries.get(index);
            if (entry.state != PendingEnqueue.State.SUSPENDING
                    || !entry.getQueue().equals(enqueue.getQueue())) continue;
            if (entry.task.getTaskKey().equals(enqueue.task.getTaskKey())) {
                enqueue.isRetry = true;
                enqueue.mayBeApplied = entry.mayBeApplied;
                entries.set(index, enqueue);
                markerCount--;
                return firstMarker;
            }
            if (firstMarker == null) firstMarker = entry;
        }
        entries.add(enqueue);
        return firstMarker;
    }

    /** Removes the markers of the group of {@code queue}, and rejects the enqueues that were made behind them. */
    void resumeKey(String queue, String key) {
        removeMarkers(key, marker -> groups.isSameGroup(queue, marker.getQueue()));
    }

    void resumeAllKeys() {
        for (String key : List.copyOf(entriesByKey.keySet())) removeMarkers(key, marker -> true);
        areAllKeysSuspended = false;
    }

    private void removeMarkers(String key, Predicate<PendingEnqueue> isResumed) {
        List<PendingEnqueue> entries = entriesByKey.get(key);
        if (entries == null) return;
        scan(key, entries, false);
        for (PendingEnqueue entry : entries) {
            if (entry.state == PendingEnqueue.State.SUSPENDING && isResumed.test(entry)) {
                entry.state = PendingEnqueue.State.FINISHED;
                markerCount--;
            }
        }
        scheduleScan(key);
    }

    /** Scans once per event-loop iteration, however many entries of the key change. */
    private void scheduleScan(String key) {
        if (changedKeys.isEmpty()) environment.execute(this::scanChangedKeys);
        changedKeys.add(key);
    }

    private void scanChangedKeys() {
        Set<String> keys = changedKeys;
        changedKeys = new LinkedHashSet<>();
        for (String key : keys) {
            List<PendingEnqueue> entries = entriesByKey.get(key);
            if (entries != null) scan(key, entries, true);
        }
    }

    /** The entries of one ordering group that a scan has passed. */
    private static final class Lane {
        final List<PendingEnqueue> batch = new ArrayList<>();
        int batchBytes;
        boolean isBlocked;

        @Nullable
        PendingEnqueue marker;

        void addToBatch(PendingEnqueue entry) {
            batchBytes += entry.task.getSerializedSize();
            if (!batch.isEmpty()
                    && (entry.mustBeSentAlone || batch.size() == MAX_BATCH_TASKS || batchBytes > MAX_BATCH_BYTES)) {
                isBlocked = true;
                return;
            }
            batch.add(entry);
            isBlocked = entry.mustBeSentAlone;
        }
    }

    /** Sends every entry that nothing earlier blocks, and rejects those behind a marker. */
    private void scan(String key, List<PendingEnqueue> entries, boolean mayAwaitLookup) {
        entries.removeIf(entry -> entry.state == PendingEnqueue.State.FINISHED);
        boolean isLookupPending = startLookups(key, entries) && mayAwaitLookup;
        long nowMillis = environment.getTimeMillis();
        Map<String, Lane> lanes = new LinkedHashMap<>();
        boolean hasUnknownGroup = false;
        PendingEnqueue firstMarker = null;
        PendingEnqueue unknownGroupMarker = null;
        for (PendingEnqueue entry : entries) {
            String group = groups.findGroup(entry.getQueue());
            // A queue of unknown group has a lane of its own. No group name contains a space.
            Lane lane = lanes.computeIfAbsent(group != null ? group : " " + entry.getQueue(), unused -> new Lane());
            hasUnknownGroup |= group == null;
            if (entry.state == PendingEnqueue.State.WAITING) {
                boolean isExpired = nowMillis >= entry.deadlineMillis;
                PendingEnqueue marker = lane.marker;
                if (marker == null && (isExpired || !isLookupPending)) {
                    marker = group == null ? firstMarker : unknownGroupMarker;
                }
                if (marker != null || areAllKeysSuspended) {
                    reject(entry, marker);
                } else if (isExpired) {
                    fail(entry, Problems.create(ErrorCode.UNAVAILABLE, "timed out behind an earlier task of its key"));
                } else if (lane.isBlocked || (hasUnknownGroup && lanes.size() > 1)) {
                    lane.isBlocked = true;
                } else {
                    lane.addToBatch(entry);
                }
            }
            if (entry.state == PendingEnqueue.State.SENT) {
                lane.isBlocked = true;
            } else if (entry.state == PendingEnqueue.State.SUSPENDING) {
                if (lane.marker == null) lane.marker = entry;
                if (firstMarker == null) firstMarker = entry;
                if (unknownGroupMarker == null && group == null) unknownGroupMarker = entry;
            }
        }
        entries.removeIf(entry -> entry.state == PendingEnqueue.State.FINISHED);
        if (entries.isEmpty()) entriesByKey.remove(key);
        for (Lane lane : lanes.values()) {
            if (!lane.batch.isEmpty()) send(key, lane.batch);
        }
    }

    /** Returns whether the group of some entry is being looked up. */
    private boolean startLookups(String key, List<PendingEnqueue> entries) {
        boolean hasSeveralQueues = false;
        boolean hasWaitingEntry = false;
        for (PendingEnqueue entry : entries) {
            hasSeveralQueues |= !entry.getQueue().equals(entries.get(0).getQueue());
            hasWaitingEntry |= entry.state == PendingEnqueue.State.WAITING;
        }
        if (!hasSeveralQueues || !hasWaitingEntry) return false;
        boolean isPending = false;
        for (PendingEnqueue entry : entries) {
            if (groups.findGroup(entry.getQueue()) == null) isPending |= groups.startLookup(entry.getQueue(), key);
        }
        return isPending;
    }

    private void send(String key, List<PendingEnqueue> batch) {
        Request.Builder request = Request.newBuilder();
        long deadlineMillis = Long.MAX_VALUE;
        for (PendingEnqueue entry : batch) {
            entry.state = PendingEnqueue.State.SENT;
            deadlineMillis = Math.min(deadlineMillis, entry.deadlineMillis);
        }
        if (batch.size() == 1) {
            request.setEnqueueTask(batch.get(0).task);
        } else {
            EnqueueTasksRequest.Builder tasks = EnqueueTasksRequest.newBuilder();
            for (PendingEnqueue entry : batch) tasks.addTasks(entry.task);
            request.setEnqueueTasks(tasks);
        }
        caller.call(
                request, deadlineMillis, (response, mayBeApplied) -> finishBatch(key, batch, response, mayBeApplied));
    }

    private void finishBatch(String key, List<PendingEnqueue> batch, Response response, boolean mayBeApplied) {
        Problem problem = response.getProblem();
        for (int index = 0; index < batch.size(); index++) {
            PendingEnqueue entry = batch.get(index);
            entry.mayBeApplied |= mayBeApplied;
            if (!response.hasProblem()) {
                entry.state = PendingEnqueue.State.FINISHED;
                results.succeed(
                        entry,
                        batch.size() == 1
                                ? response.getEnqueueTask()
                                : response.getEnqueueTasks().getResults(index).getTask());
            } else if (batch.size() == 1 || (index == 0 && problem.getRetryable())) {
                if (problem.getCode() == ErrorCode.QUEUE_NOT_FOUND) groups.forgetQueue(entry.getQueue());
                fail(entry, problem);
            } else {
                entry.state = PendingEnqueue.State.WAITING;
                entry.mustBeSentAlone = !problem.getRetryable();
            }
        }
        List<PendingEnqueue> entries = requireNonNull(entriesByKey.get(key));
        if (entries.size() == batch.size() && !response.hasProblem()) {
            entriesByKey.remove(key);
        } else {
            scheduleScan(key);
        }
    }

    private void fail(PendingEnqueue entry, Problem problem) {
        results.fail(entry, FenceqException.create(problem, entry.mayBeApplied));
        leaveMarker(entry);
    }

    private void reject(PendingEnqueue entry, @Nullable PendingEnqueue marker) {
        results.fail(
                entry,
                marker == null
                        ? OrderingKeySuspendedException.createForAllKeys(entry.mayBeApplied)
                        : OrderingKeySuspendedException.create(marker.task, entry.mayBeApplied));
        // A task that may still commit must be resolved before any later one is sent.
        if (entry.mayBeApplied || entry.isRetry) {
            leaveMarker(entry);
        } else {
            entry.state = PendingEnqueue.State.FINISHED;
        }
    }

    private void leaveMarker(PendingEnqueue entry) {
        if (markerCount == MAX_MARKERS) {
            areAllKeysSuspended = true;
            entry.state = PendingEnqueue.State.FINISHED;
            return;
        }
        markerCount++;
        entry.state = PendingEnqueue.State.SUSPENDING;
        entry.task = entry.task.toBuilder().clearPayload().clearHeaders().build();
    }
}
