package io.fenceq.simulation.workload;

import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static io.fenceq.simulation.runtime.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Sets;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.protocol.v1.RepairAction;
import io.fenceq.protocol.v1.RepairResult;
import io.fenceq.protocol.v1.RepairTasksRequest;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.SuccessorAction;
import io.fenceq.simulation.check.CommittedTask;
import io.fenceq.simulation.cluster.SimulatedCluster;
import io.fenceq.simulation.runtime.Scheduler;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Purges random queues as the SQS adapter and an AWS SDK do: after a failure, it starts again with the same request ID. A
 * purge must leave no step that preceded it, and its late copy must find nothing.
 */
public final class PurgingClient {
    private static final int PURGE_COUNT = 4;
    private static final long RESPONSE_TIMEOUT_NANOS = 6 * SECOND;

    private record Step(CommittedTask task, String taskKey) {}

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final Consumer<RepairResult> onResult;
    private int finishedCount;

    public PurgingClient(SimulatedCluster cluster, Consumer<RepairResult> onResult) {
        this.cluster = cluster;
        this.onResult = onResult;
        scheduler = cluster.getScheduler();
        for (int index = 0; index < PURGE_COUNT; index++) {
            String requestId = "purge-" + index;
            scheduler.schedule(scheduler.getRandom().nextLong(6 * SECOND), () -> startPurge(requestId));
        }
    }

    public boolean isFinished() {
        return finishedCount == PURGE_COUNT;
    }

    private void startPurge(String requestId) {
        String queue = scheduler.drawElement(cluster.getState().getQueues().stream()
                .map(QueueDescriptor::getName)
                .filter(name -> !name.equals(QueueSet.TRANSIENT_QUEUE))
                .toList());
        var purge = RepairTasksRequest.newBuilder()
                .setQueue(queue)
                .setRequestId(requestId)
                .setPageSize(scheduler.drawElement(List.of(2, 1_000)))
                .setReason(HandlerMonitor.ALLOW_LEASED_REASON)
                .setAllStates(true)
                .setAction(RepairAction.CANCEL)
                .setSuccessors(SuccessorAction.RELEASE_SUCCESSORS);
        Set<Step> earlierSteps = listSteps(queue);
        sendPages(purge, results -> results.forEach(onResult), () -> {
            assertEquals(
                    Set.of(), Sets.intersection(earlierSteps, listSteps(queue)), "steps that outlived " + requestId);
            scheduler.schedule(
                    scheduler.getRandom().nextLong(2 * SECOND),
                    () -> sendPages(
                            purge,
                            results -> assertEquals(List.of(), results, "results of the late copy of " + requestId),
                            () -> finishedCount++));
        });
    }

    private Set<Step> listSteps(String queue) {
        return cluster.getState().getLiveTasks().stream()
                .filter(task -> task.getCurrentQueue().getName().equals(queue))
                .map(task -> new Step(task, task.getCurrentTaskKey()))
                .collect(Collectors.toSet());
    }

    private void sendPages(RepairTasksRequest.Builder purge, Consumer<List<RepairResult>> onPage, Runnable onEnd) {
        var result = scheduler
                .drawElement(cluster.getBrokers())
                .submit("operator", Request.newBuilder().setRepairTasks(purge).build());
        awaitResponse(result, scheduler.getTimeNanos() + RESPONSE_TIMEOUT_NANOS, response -> {
            assertTrue(!response.hasProblem() || response.getProblem().getRetryable(), response::toString);
            onPage.accept(response.getRepairTasks().getResultsList());
            purge.setPageToken(response.getRepairTasks().getNextPageToken());
            if (response.hasRepairTasks() && purge.getPageToken().isEmpty()) onEnd.run();
            else sendPages(purge, onPage, onEnd);
        });
    }

    /** Passes an empty response after the deadline. A dependent of {@code result} would swallow a failed assertion. */
    private void awaitResponse(CompletableFuture<Response> result, long deadlineNanos, Consumer<Response> onResponse) {
        scheduler.schedule(5 * MILLI, () -> {
            if (result.isDone() || scheduler.getTimeNanos() >= deadlineNanos)
                onResponse.accept(result.getNow(Response.getDefaultInstance()));
            else awaitResponse(result, deadlineNanos, onResponse);
        });
    }
}
