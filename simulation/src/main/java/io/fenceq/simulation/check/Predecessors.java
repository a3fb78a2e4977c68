package io.fenceq.simulation.check;

import static io.fenceq.simulation.check.Violation.checkInvariant;

import io.fenceq.protocol.Enqueues;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.EnqueueTaskResponse;
import io.fenceq.protocol.v1.Predecessor;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import java.util.function.Consumer;

/** An enqueue with {@code after} succeeds only if that task is committed, and a task that it creates is the later one. */
final class Predecessors implements Invariant {
    private final CommittedState state;

    Predecessors(CommittedState state) {
        this.state = state;
    }

    @Override
    public Consumer<Response> observeRequest(Request request) {
        EnqueueTaskRequest enqueue = request.getEnqueueTask();
        if (!enqueue.hasAfter()) return ANY_RESPONSE;
        return response -> {
            if (!response.hasEnqueueTask()) return;
            checkInvariant(
                    state.getTasks(enqueue.getAfter().getTaskKey()).stream()
                            .anyMatch(task -> isPredecessor(task, enqueue, response.getEnqueueTask())),
                    "taskKey=%s was confirmed before its predecessor %s",
                    enqueue.getTaskKey(),
                    enqueue.getAfter());
        };
    }

    private static boolean isPredecessor(CommittedTask task, EnqueueTaskRequest enqueue, EnqueueTaskResponse response) {
        Predecessor after = enqueue.getAfter();
        return task.queue.getName().equals(Enqueues.getPredecessorQueue(enqueue))
                && (!after.hasContentDigest() || after.getContentDigest() == task.record.getContentDigest())
                && (after.getCallId() == 0 || (int) after.getCallId() == task.record.getEnqueueCallId())
                && (response.getDuplicate() || task.getFirstTaskId() < response.getTaskId());
    }
}
