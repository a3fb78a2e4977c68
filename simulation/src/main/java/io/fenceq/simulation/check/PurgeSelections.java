package io.fenceq.simulation.check;

import io.fenceq.protocol.v1.RepairTasksRequest;
import io.fenceq.protocol.v1.Response;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The steps that purges may cancel: those in a purged queue when their shard commits a snapshot ID, between the purge's
 * first request and its first successful response.
 */
final class PurgeSelections {
    /** {@code sequence} tells the purges without a request ID apart. */
    private record Purge(String queue, String requestId, int sequence) {}

    private record Step(CommittedTask task, String taskKey) {
        Step(CommittedTask task) {
            this(task, task.getCurrentTaskKey());
        }
    }

    private final Set<Purge> unansweredPurges = new HashSet<>();
    private final Set<Purge> knownPurges = new HashSet<>();
    private final Set<Step> selectedSteps = new HashSet<>();

    /** Returns the consumer of the response. */
    Consumer<Response> observePurge(RepairTasksRequest request) {
        if (request.getDryRun() || !request.getPageToken().isEmpty()) return Invariant.ANY_RESPONSE;
        var purge = new Purge(
                request.getQueue(),
                request.getRequestId(),
                request.getRequestId().isEmpty() ? knownPurges.size() : 0);
        if (knownPurges.add(purge)) unansweredPurges.add(purge);
        return response -> {
            if (response.hasRepairTasks()) unansweredPurges.remove(purge);
        };
    }

    void observeCommit(AppliedCommit commit) {
        if (commit.snapshotIds().isEmpty()) return;
        for (Purge purge : unansweredPurges) {
            commit.shard().liveTasks.stream()
                    .filter(task -> task.getCurrentQueue().getName().equals(purge.queue()))
                    .forEach(task -> selectedSteps.add(new Step(task)));
        }
    }

    boolean includesTask(CommittedTask task) {
        return selectedSteps.contains(new Step(task));
    }
}
