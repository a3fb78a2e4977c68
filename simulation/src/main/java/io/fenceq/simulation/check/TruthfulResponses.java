package io.fenceq.simulation.check;

import static io.fenceq.simulation.check.Violation.checkInvariant;

import com.google.common.collect.Iterables;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.proto.TaskRecord;
import io.fenceq.protocol.Changes;
import io.fenceq.protocol.v1.EnqueueResult;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.GetTaskRequest;
import io.fenceq.protocol.v1.ListQueuesResponse;
import io.fenceq.protocol.v1.ListTasksRequest;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Queue;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.v1.TaskStatus;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * G5: doubt yields only a retryable error. A definite answer was true at some time between its request and its
 * response. Simulated clients send only well-formed requests.
 */
final class TruthfulResponses implements Invariant {
    private final CommittedState state;
    private final Map<String, Map<String, QueueDescriptor>> queuesByRequestId = new HashMap<>();

    TruthfulResponses(CommittedState state) {
        this.state = state;
    }

    @Override
    public Consumer<Response> observeRequest(Request request) {
        // All copies of a change are one call, which began with the first.
        String requestId = Changes.getRequestId(request);
        Map<String, QueueDescriptor> queuesBefore = requestId.isEmpty()
                ? new TreeMap<>(state.queuesByName)
                : queuesByRequestId.computeIfAbsent(requestId, id -> new TreeMap<>(state.queuesByName));
        Consumer<Response> operationCheck = switch (request.getOperationCase()) {
            case GET_TASK -> observeGetTask(request.getGetTask());
            case LIST_TASKS -> observeListTasks(request.getListTasks());
            case DELETE_QUEUE ->
                observeDeletion(queuesBefore.get(request.getDeleteQueue().getQueue()));
            default -> ANY_RESPONSE;
        };
        return response -> {
            checkInvariant(
                    response.hasProblem()
                            || response.getResultCase().getNumber()
                                    == request.getOperationCase().getNumber(),
                    "%s was answered with %s",
                    request.getOperationCase(),
                    response.getResultCase());
            if (response.hasProblem()) checkProblem(request, response.getProblem(), queuesBefore);
            for (EnqueueResult result : response.getEnqueueTasks().getResultsList()) {
                if (result.hasProblem()) checkProblem(request, result.getProblem(), queuesBefore);
            }
            if (response.hasListQueues()
                    && request.getListQueues().getPageToken().isEmpty()) {
                checkQueueListing(response.getListQueues(), queuesBefore.values());
            }
            operationCheck.accept(response);
        };
    }

    private void checkProblem(Request request, Problem problem, Map<String, QueueDescriptor> queuesBefore) {
        // FencedAttempts checks the refusal of a next step in another ordering group.
        checkInvariant(
                (problem.getCode() != ErrorCode.INVALID_ARGUMENT
                                || request.getCompleteTask().hasNextStep())
                        && problem.getCode() != ErrorCode.ERROR_CODE_UNSPECIFIED,
                "the valid request %s was refused: %s",
                request,
                problem);
        if (problem.getCode() != ErrorCode.QUEUE_NOT_FOUND) return;
        for (QueueDescriptor queue : queuesBefore.values()) {
            checkInvariant(
                    !problem.getDetail().startsWith("queue=" + queue.getName() + " ") || !state.hasQueue(queue),
                    "queue=%s existed throughout %s, but was not found",
                    queue.getName(),
                    request.getOperationCase());
        }
    }

    private void checkQueueListing(ListQueuesResponse page, Collection<QueueDescriptor> queuesBefore) {
        List<String> names = page.getQueuesList().stream().map(Queue::getQueue).toList();
        for (QueueDescriptor queue : queuesBefore) {
            boolean isInPage =
                    page.getNextPageToken().isEmpty() || queue.getName().compareTo(page.getNextPageToken()) <= 0;
            checkInvariant(
                    !isInPage || !state.hasQueue(queue) || names.contains(queue.getName()),
                    "queue=%s is missing from %s",
                    queue.getName(),
                    names);
        }
    }

    private Consumer<Response> observeDeletion(@Nullable QueueDescriptor queue) {
        return response -> checkInvariant(
                response.hasProblem() || queue == null || !state.hasQueue(queue),
                "the deletion of %s was confirmed before its commit",
                queue);
    }

    private Consumer<Response> observeGetTask(GetTaskRequest query) {
        CommittedTask known = Iterables.getLast(state.getTasks(query.getTaskKey()), null);
        TaskRecord before = known == null ? TaskRecord.getDefaultInstance() : known.record;
        return response -> {
            boolean mustBeFound = known != null && !known.isExpired() && state.hasQueue(known.queue);
            checkInvariant(
                    !mustBeFound || response.getProblem().getCode() != ErrorCode.TASK_NOT_FOUND,
                    "%s was not found",
                    known);
            if (response.hasProblem()) return;
            TaskStatus status = response.getGetTask();
            CommittedTask task = state.findTask(query.getTaskKey(), status.getPartition(), status.getTaskId());
            checkInvariant(
                    task != null
                            && status.getAttempt() <= task.record.getAttempt()
                            && (!isRetired(status.getState()) || status.getState() == task.record.getState()),
                    "the status %s is not committed: %s",
                    status,
                    task);
            checkInvariant(
                    !Objects.equals(task, known)
                            || ((query.hasContentDigest()
                                            ? status.getAttempt() == 0
                                            : status.getAttempt() >= before.getAttempt())
                                    && (!isRetired(before.getState()) || status.getState() == before.getState())),
                    "the status %s is outdated: %s",
                    status,
                    task);
        };
    }

    private static boolean isRetired(TaskState state) {
        return state == TaskState.COMPLETED || state == TaskState.CANCELLED;
    }

    /** A listing of one page includes every task whose row was not written meanwhile. */
    @SuppressWarnings("ReferenceEquality") // Each write of a row yields a new record, even with equal content.
    private Consumer<Response> observeListTasks(ListTasksRequest listing) {
        if (!listing.getPageToken().isEmpty()) return ANY_RESPONSE;
        Map<CommittedTask, TaskRecord> recordsBefore = new LinkedHashMap<>();
        for (CommittedTask task : state.getLiveTasks()) {
            if (task.getCurrentQueue().getName().equals(listing.getQueue())
                    && task.record.getState() == listing.getState()) recordsBefore.put(task, task.record);
        }
        return response -> {
            if (response.hasProblem()
                    || !response.getListTasks().getNextPageToken().isEmpty()) return;
            List<String> taskKeys = response.getListTasks().getTasksList().stream()
                    .map(TaskStatus::getTaskKey)
                    .toList();
            recordsBefore.forEach((task, before) -> checkInvariant(
                    task.record != before || taskKeys.contains(task.getCurrentTaskKey()),
                    "%s is missing from %s",
                    task,
                    taskKeys));
        };
    }
}
