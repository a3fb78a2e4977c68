package io.fenceq.simulation.check;

import static io.fenceq.simulation.check.Violation.checkInvariant;

import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.UpdateQueueRequest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A confirmed label is committed, and stays in the catalog and in responses until it is removed. A simulation adds each
 * label name in one request only.
 */
final class QueueLabels implements Invariant {
    private final CommittedState state;
    private final Set<String> requestIds = new HashSet<>();
    private final Set<String> removedNames = new HashSet<>();
    private final Map<Long, Map<String, String>> labelsByQueueId = new HashMap<>();

    QueueLabels(CommittedState state) {
        this.state = state;
    }

    @Override
    public void checkCommit(AppliedCommit commit) {
        for (QueueDescriptor queue : state.queuesByName.values()) {
            Map<String, String> previous = labelsByQueueId.put(queue.getQueueId(), queue.getLabelsMap());
            if (previous != null) checkLabels(previous, queue.getLabelsMap(), "the catalog");
        }
    }

    @Override
    public Consumer<Response> observeRequest(Request request) {
        UpdateQueueRequest update = request.getUpdateQueue();
        removedNames.addAll(update.getRemovedLabelsList());
        // The first copy of a removal may have run before the addition.
        boolean isRepeat = !update.getRequestId().isEmpty() && !requestIds.add(update.getRequestId());
        QueueDescriptor before = state.queuesByName.get(
                request.hasUpdateQueue()
                        ? update.getQueue()
                        : request.getGetQueue().getQueue());
        if (before == null) return ANY_RESPONSE;
        return response -> {
            QueueDescriptor after = state.queuesByName.get(before.getName());
            if (response.hasProblem() || after == null || after.getQueueId() != before.getQueueId()) return;
            Map<String, String> labels =
                    (response.hasUpdateQueue() ? response.getUpdateQueue() : response.getGetQueue()).getLabelsMap();
            checkLabels(before.getLabelsMap(), labels, "a response");
            checkLabels(update.getLabelsMap(), labels, "the response to its update");
            checkLabels(update.getLabelsMap(), after.getLabelsMap(), "the catalog after its update");
            for (String name : update.getRemovedLabelsList()) {
                checkInvariant(
                        !before.containsLabels(name) || !labels.containsKey(name) || isRepeat,
                        "label=%s remains after its removal",
                        name);
            }
        };
    }

    private void checkLabels(Map<String, String> expected, Map<String, String> actual, String source) {
        expected.forEach((name, value) -> checkInvariant(
                removedNames.contains(name) || value.equals(actual.get(name)),
                "label=%s is missing from %s",
                name,
                source));
    }
}
