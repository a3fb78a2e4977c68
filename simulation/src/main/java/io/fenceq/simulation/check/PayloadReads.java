package io.fenceq.simulation.check;

import static io.fenceq.simulation.check.Violation.checkInvariant;

import io.fenceq.core.proto.TaskBody;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.TaskPayload;
import java.util.function.Consumer;

/** A read of a first step's payload returns the committed payload and headers of that task, or a correction of them. */
record PayloadReads(CommittedState state) implements Invariant {
    @Override
    public Consumer<Response> observeRequest(Request request) {
        if (!request.hasGetTaskPayload()) return ANY_RESPONSE;
        String taskKey = request.getGetTaskPayload().getTaskKey();
        return response -> {
            if (response.hasProblem()) return;
            TaskPayload result = response.getGetTaskPayload();
            TaskBody body = TaskBody.newBuilder()
                    .setPayload(result.getPayload())
                    .putAllHeaders(result.getHeadersMap())
                    .build();
            // A task that ended in the commit that created it has no committed body.
            checkInvariant(
                    state.getTasks(taskKey).stream()
                            .anyMatch(task -> task.body == null
                                    || body.equals(task.body)
                                    || task.corrections.stream()
                                            .anyMatch(correction ->
                                                    body.equals(task.getBody(correction.previousAttempt() + 1)))),
                    "taskKey=%s has no committed body %s",
                    taskKey,
                    body);
        };
    }
}
