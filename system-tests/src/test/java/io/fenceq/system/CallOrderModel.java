package io.fenceq.system;

import io.fenceq.protocol.Enqueues;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.system.SdkApplication.Task;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The specification of call order for one ordering key, and that key's part of a broker:
 *
 * <ol>
 *   <li>A call gives each of its uncommitted tasks a position, unless the task has one.
 *   <li>Within a group, tasks are committed in the order of their positions.
 *   <li>If all calls of a group's first position have failed, a resume of any queue of that group removes all its positions,
 *       and none of its pending calls is sent any more. It changes nothing in another group.
 *   <li>A success proves the commit, and an error other than an unknown outcome or a suspension that the call made none.
 * </ol>
 */
final class CallOrderModel {
    private static final String TRACEPARENT_PREFIX = "00-" + "1".repeat(32) + "-";
    private static final Set<String> SUCCESSES = Set.of("OK", "DUPLICATE");
    private static final Set<String> UNKNOWN_OUTCOMES = Set.of("OUTCOME_UNKNOWN", "SUSPENDED");

    static final class Call {
        final List<Task> tasks;
        /** Tells the broker which call a request belongs to. */
        final String traceparent;

        final CompletableFuture<String> result = new CompletableFuture<>();
        private boolean isGivenUp;
        private boolean hasCommitted;

        private Call(List<Task> tasks, int index) {
            this.tasks = tasks;
            traceparent = TRACEPARENT_PREFIX + HexFormat.of().toHexDigits(index + 1L) + "-01";
        }
    }

    /** Which requests the broker refuses as unavailable. */
    enum Outage {
        NONE,
        LOOKUPS,
        ALL
    }

    volatile Outage outage = Outage.NONE;
    volatile boolean hasRandomFaults = true;

    private final Random faults;
    private final Map<String, Call> callsByTraceparent = new HashMap<>();
    private final Set<Task> positions = new LinkedHashSet<>();
    private final Map<Task, Long> callIdsByCommittedTask = new HashMap<>();
    private final List<String> events = new ArrayList<>();
    private boolean hasViolation;
    private int givenUpCallCount;

    CallOrderModel(long seed) {
        faults = new Random(seed);
    }

    /** The name of a queue begins with that of its group and a dot. */
    static String getGroup(String queue) {
        return queue.substring(0, queue.indexOf('.'));
    }

    synchronized Call addCall(List<Task> tasks) {
        var call = new Call(tasks, callsByTraceparent.size());
        callsByTraceparent.put(call.traceparent, call);
        tasks.stream().filter(task -> !isCommitted(task)).forEach(positions::add);
        events.add("call " + tasks);
        return call;
    }

    synchronized void finishCall(Call call, String result) {
        events.add(result + " for " + call.tasks);
        if (SUCCESSES.contains(result)) {
            if (!call.tasks.stream().allMatch(this::isCommitted)) addViolation("a confirmed task is not committed");
        } else if (call.hasCommitted && !UNKNOWN_OUTCOMES.contains(result)) {
            addViolation("an applied call is reported as not applied");
        }
        call.result.complete(result);
    }

    /** Returns false, and changes nothing, if a call that no failure precedes is pending in the group of {@code queue}. */
    synchronized boolean resumeGroup(String queue) {
        if (!listCallsOfFirstPosition(queue).isEmpty()) return false;
        events.add("resume " + queue);
        List<Task> givenUpTasks = listPositions(queue);
        for (Call call : listPendingCalls()) {
            if (call.isGivenUp || call.tasks.stream().noneMatch(givenUpTasks::contains)) continue;
            call.isGivenUp = true;
            givenUpCallCount++;
        }
        givenUpTasks.forEach(positions::remove);
        return true;
    }

    /** Stands for a late try, or for another client that repeats the failed call. */
    synchronized void commitFailedTask(String queue) {
        if (!listCallsOfFirstPosition(queue).isEmpty()) return;
        listPositions(queue).stream().findFirst().ifPresent(task -> commitTask(task, 0));
    }

    /** Commits {@code requests} atomically, or not at all. Returns the code of the response, or nothing for a success. */
    synchronized Optional<ErrorCode> enqueueTasks(List<EnqueueTaskRequest> requests) {
        List<Call> calls = requests.stream()
                .map(request -> callsByTraceparent.get(request.getHeadersOrThrow("traceparent")))
                .toList();
        // commitFailedTask covers the tries that outlive their calls.
        if (calls.stream().anyMatch(call -> call.result.isDone())) return Optional.of(ErrorCode.UNAVAILABLE);
        EnqueueTaskRequest first = requests.get(0);
        boolean isGivenUp = calls.stream().anyMatch(call -> call.isGivenUp);
        if (first.hasAfter() && (isGivenUp || !hasPredecessor(first)))
            return Optional.of(ErrorCode.PREDECESSOR_MISSING);
        List<Task> newTasks = requests.stream()
                .map(CallOrderModel::identifyTask)
                .filter(task -> !isCommitted(task))
                .distinct()
                .toList();
        List<Task> expectedTasks =
                listPositions(first.getQueue()).stream().limit(newTasks.size()).toList();
        if (!newTasks.equals(expectedTasks)) addViolation("sent " + newTasks + ", expected " + expectedTasks);
        else if (isGivenUp && !newTasks.isEmpty()) addViolation("sent " + newTasks + " for a call before a resume");

        int fault = hasRandomFaults ? faults.nextInt(8) : -1;
        if (outage == Outage.ALL || fault == 0) return Optional.of(ErrorCode.UNAVAILABLE);
        if (fault > 4) return Optional.of(ErrorCode.TASK_KEY_CONFLICT);
        for (int index = 0; index < requests.size(); index++) {
            Task task = identifyTask(requests.get(index));
            if (isCommitted(task)) continue;
            calls.get(index).hasCommitted = true;
            commitTask(task, requests.get(index).getCallId());
        }
        return fault == 1 ? Optional.of(ErrorCode.OUTCOME_UNKNOWN) : Optional.empty();
    }

    synchronized boolean isCommitted(Task task) {
        return callIdsByCommittedTask.containsKey(task);
    }

    synchronized List<Task> listPositions(String queue) {
        return positions.stream()
                .filter(task -> getGroup(task.queue()).equals(getGroup(queue)))
                .toList();
    }

    synchronized List<Call> listPendingCalls() {
        return callsByTraceparent.values().stream()
                .filter(call -> !call.result.isDone())
                .toList();
    }

    /** Returns the pending calls for the first position of the group of {@code queue}. */
    synchronized List<Call> listCallsOfFirstPosition(String queue) {
        Optional<Task> first = listPositions(queue).stream().findFirst();
        return listPendingCalls().stream()
                .filter(call -> first.isPresent() && call.tasks.contains(first.get()))
                .toList();
    }

    synchronized int getGivenUpCallCount() {
        return givenUpCallCount;
    }

    synchronized void addViolation(String description) {
        hasViolation = true;
        events.add("VIOLATION: " + description);
    }

    /** Returns the key's history if it has a violation. */
    synchronized Optional<String> findViolation() {
        return hasViolation ? Optional.of(String.join("\n", events)) : Optional.empty();
    }

    private boolean hasPredecessor(EnqueueTaskRequest request) {
        long expectedCallId = request.getAfter().getCallId();
        Long callId = callIdsByCommittedTask.get(new Task(
                Enqueues.getPredecessorQueue(request), request.getAfter().getTaskKey()));
        return callId != null && (expectedCallId == 0 || expectedCallId == callId);
    }

    private void commitTask(Task task, long callId) {
        events.add("commit " + task);
        callIdsByCommittedTask.put(task, callId);
        positions.remove(task);
    }

    private static Task identifyTask(EnqueueTaskRequest request) {
        return new Task(request.getQueue(), request.getTaskKey());
    }
}
