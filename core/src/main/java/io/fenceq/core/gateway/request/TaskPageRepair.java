package io.fenceq.core.gateway.request;

import io.fenceq.core.common.Context;
import io.fenceq.core.gateway.request.TaskPageScan.ScannedTask;
import io.fenceq.core.gateway.routing.Call;
import io.fenceq.core.gateway.routing.Subrequests;
import io.fenceq.core.proto.TaskPageToken;
import io.fenceq.core.proto.TaskSelection;
import io.fenceq.protocol.TaskErrors;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.RepairAction;
import io.fenceq.protocol.v1.RepairResult;
import io.fenceq.protocol.v1.RepairTaskRequest;
import io.fenceq.protocol.v1.RepairTasksRequest;
import io.fenceq.protocol.v1.RepairTasksResponse;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.v1.TaskStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Repairs the matching tasks of one page, and answers its call.
 *
 * <p>A repaired task is no longer selected. So a page that must not skip a task, and has not finished, returns its own
 * position as the next page token.
 */
final class TaskPageRepair {
    /** These append a task to its ordering key, so each waits for the repair of the key's previous task. */
    private static final Set<RepairAction> ORDERED_ACTIONS =
            Set.of(RepairAction.REDRIVE, RepairAction.RUN_NOW, RepairAction.RESCHEDULE);

    /** With less time left, the rest of an ordering key's tasks belong to the next page. */
    private static final long MIN_REMAINING_NANOS = Call.TIMEOUT_NANOS / 2;

    private final Context context;
    private final TaskRequests taskRequests;
    private final Call call;
    private final RepairTasksRequest repair;
    private final TaskPageToken position;
    private final boolean isOrdered;
    private boolean isUnfinished;

    TaskPageRepair(
            Context context, TaskRequests taskRequests, Call call, RepairTasksRequest repair, TaskPageToken position) {
        this.context = context;
        this.taskRequests = taskRequests;
        this.call = call;
        this.repair = repair;
        this.position = position;
        isOrdered = ORDERED_ACTIONS.contains(repair.getAction()) && !repair.getDryRun();
    }

    void repairTasks(TaskPageScan.Page page) {
        List<List<ScannedTask>> sequences = new ArrayList<>();
        Map<String, List<ScannedTask>> sequencesByKey = new HashMap<>();
        for (ScannedTask task : page.tasks()) {
            if (!matchesFilter(task.status())) continue;
            List<ScannedTask> sequence = isOrdered && task.status().hasOrderingKey()
                    ? sequencesByKey.computeIfAbsent(task.status().getOrderingKey(), key -> new ArrayList<>())
                    : new ArrayList<>();
            if (sequence.isEmpty()) sequences.add(sequence);
            sequence.add(task);
        }
        Subrequests.<List<ScannedTask>, List<RepairResult>>runAll(
                sequences,
                (sequence, onResults) -> repairSequence(sequence, new ArrayList<>(), onResults),
                results -> answerCall(results.stream().flatMap(List::stream).toList(), page.nextPageToken()));
    }

    private boolean matchesFilter(TaskStatus task) {
        return (!repair.hasOrderingKey() || task.getOrderingKey().equals(repair.getOrderingKey()))
                && TaskErrors.getLastError(task).contains(repair.getErrorContains());
    }

    private void repairSequence(
            List<ScannedTask> sequence, List<RepairResult> results, Consumer<List<RepairResult>> onResults) {
        repairTask(sequence.get(results.size()), result -> {
            results.add(result);
            boolean hasNext = results.size() < sequence.size();
            boolean isInterrupted = needsAnotherScan(result.getProblem())
                    || (hasNext && call.deadlineNanos - context.getNanos() < MIN_REMAINING_NANOS);
            isUnfinished |= isInterrupted;
            if (hasNext && !isInterrupted) repairSequence(sequence, results, onResults);
            else onResults.accept(results);
        });
    }

    /** In a purge, a conflict can mean that the task has got a new ID since the scan. */
    private boolean needsAnotherScan(Problem problem) {
        return repair.getAllStates()
                ? problem.getRetryable() || problem.getCode() == ErrorCode.TASK_STATE_CONFLICT
                : problem.getRetryable() && isOrdered;
    }

    private void answerCall(List<RepairResult> results, String nextPageToken) {
        var response = RepairTasksResponse.newBuilder()
                .setNextPageToken(isUnfinished ? TaskPageTokens.formatToken(position) : nextPageToken);
        boolean hasRepairedTask = results.stream().anyMatch(result -> !result.hasProblem());
        call.isInDoubt |= results.stream().anyMatch(TaskPageRepair::isOutcomeUnknown);
        for (RepairResult result : results) {
            if (isUnfinished && !hasRepairedTask && result.getProblem().getRetryable()) {
                call.fail(result.getProblem());
                return;
            }
            if (isOutcomeUnknown(result) || !needsAnotherScan(result.getProblem())) response.addResults(result);
        }
        call.reply(Response.newBuilder().setRepairTasks(response));
    }

    private static boolean isOutcomeUnknown(RepairResult result) {
        return result.getProblem().getCode() == ErrorCode.OUTCOME_UNKNOWN;
    }

    private void repairTask(ScannedTask scanned, Consumer<RepairResult> onResult) {
        TaskStatus task = scanned.status();
        RepairResult.Builder result = RepairResult.newBuilder().setTask(task);
        if (repair.getDryRun()) {
            onResult.accept(result.build());
            return;
        }
        var selection = TaskSelection.newBuilder()
                .setQueueId(position.getQueueId())
                .setSnapshotId(scanned.snapshotId())
                .setPartition(task.getPartition())
                .setIsPurge(repair.getAllStates());
        var single = RepairTaskRequest.newBuilder()
                .setQueue(task.getQueue())
                .setTaskKey(task.getTaskKey())
                .setAction(repair.getAction())
                .setSuccessors(repair.getSuccessors())
                .setReason(repair.getReason())
                .setAllowLeased(repair.getAllStates())
                .setExpectedTaskId(task.getTaskId());
        if (repair.hasScheduleAt()) single.setScheduleAt(repair.getScheduleAt());
        if (!repair.getAllStates()) single.setExpectedAttempt(task.getAttempt());
        // Cancelling a waiting task's predecessor makes it ready, which must not exempt it from the same cancellation.
        if (!repair.getAllStates() && task.getState() != TaskState.WAITING) {
            single.setExpectedState(task.getState());
            selection.setState(task.getState());
        }
        Call part = call.createPart(response -> {
            if (response.hasProblem()) result.setProblem(response.getProblem());
            else result.setTask(response.getRepairTask());
            onResult.accept(result.build());
        });
        part.selection = selection.build();
        Request request = Request.newBuilder().setRepairTask(single).build();
        taskRequests.routeByKey(part, request, task.getQueue(), task.getOrderingKey(), task.getTaskKey());
    }
}
