package io.fenceq.simulation.check;

import static io.fenceq.simulation.check.Violation.checkInvariant;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.proto.KeyRecord;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.protocol.Changes;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.protocol.v1.RepairTasksRequest;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.SuccessorAction;
import io.fenceq.protocol.v1.TaskEvent;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.v1.UpdateOrderingKeyRequest;
import io.fenceq.protocol.v1.UpdateQueueRequest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A delayed copy of an operator's request changes nothing. Every change of the catalog or of a key's pause needs a call
 * that asks for it and that no copy has answered definitely yet. A retry or redrive occurs once in a task's history,
 * and a cancellation by filter releases each key once.
 */
final class ChangesApplyOnce implements Invariant {
    private final CommittedState state;
    private final RowKeys rowKeys = new RowKeys();
    private final Set<String> callIds = new HashSet<>();
    private final Map<String, Request> openCallsById = new LinkedHashMap<>();
    private final Map<Long, QueueDescriptor> previousQueuesById = new HashMap<>();
    private final Map<Integer, Set<ByteString>> pausedKeysByShard = new HashMap<>();
    private final Map<String, Set<CommittedTask.KeyId>> releasedKeysByReason = new HashMap<>();
    private final Set<String> scheduledFilterReasons = new HashSet<>();

    ChangesApplyOnce(CommittedState state) {
        this.state = state;
    }

    @Override
    public Consumer<Response> observeRequest(Request request) {
        RepairTasksRequest repair = request.getRepairTasks();
        if (repair.getState() == TaskState.SCHEDULED) {
            scheduledFilterReasons.add(repair.getReason());
        } else if (repair.getSuccessors() == SuccessorAction.RELEASE_SUCCESSORS
                && !repair.getAllStates()
                && repair.getState() != TaskState.WAITING
                && repair.getState() != TaskState.DEAD_LETTERED) {
            releasedKeysByReason.putIfAbsent(repair.getReason(), new HashSet<>());
        }
        if (!Changes.isChange(request)) return ANY_RESPONSE;
        String requestId = Changes.getRequestId(request);
        String callId = requestId.isEmpty() ? "call" + callIds.size() : requestId;
        if (callIds.add(callId)) openCallsById.put(callId, request);
        return response -> {
            if (!response.getProblem().getRetryable()) openCallsById.remove(callId);
        };
    }

    @Override
    public void checkCommit(AppliedCommit commit) {
        for (QueueDescriptor queue : state.queuesByName.values()) {
            QueueDescriptor previous = previousQueuesById.put(queue.getQueueId(), queue);
            if (previous == null) {
                checkOpenCall(call -> call.getCreateQueue().getQueue().equals(queue.getName()), "creation", queue);
            } else if (previous.getVersion() != queue.getVersion()) {
                checkQueue(previous, queue);
            }
        }
        checkPausedKeys(commit.shard());
        for (AppliedCommit.TaskChange change : commit.changes()) {
            checkRepairs(change.task());
            if (change.hasEntered(TaskState.CANCELLED)) checkRelease(change.task());
        }
    }

    private void checkQueue(QueueDescriptor previous, QueueDescriptor queue) {
        if (previous.getStatus() != queue.getStatus() && queue.getStatus() == QueueDescriptor.Status.DELETING) {
            checkOpenCall(call -> call.getDeleteQueue().getQueue().equals(queue.getName()), "deletion", queue);
        }
        for (FieldDescriptor field : QueueSettings.getDescriptor().getFields()) {
            Object value = queue.getSettings().getField(field);
            if (value.equals(previous.getSettings().getField(field))) continue;
            checkOpenUpdate(
                    update -> value.equals(update.getSettings().getAllFields().get(field)), field.getName(), queue);
        }
        for (String name : Sets.union(
                previous.getLabelsMap().keySet(), queue.getLabelsMap().keySet())) {
            String value = queue.getLabelsMap().get(name);
            if (Objects.equals(value, previous.getLabelsMap().get(name))) continue;
            checkOpenUpdate(
                    update -> value == null
                            ? update.getRemovedLabelsList().contains(name)
                            : value.equals(update.getLabelsMap().get(name)),
                    "label=" + name,
                    queue);
        }
    }

    private void checkPausedKeys(CommittedShard shard) {
        Set<ByteString> pausedKeys = new HashSet<>();
        for (Map.Entry<ByteString, KeyRecord> key : shard.keysByRow.entrySet()) {
            if (key.getValue().getIsPaused()) pausedKeys.add(key.getKey());
        }
        Set<ByteString> previous = Objects.requireNonNullElse(pausedKeysByShard.put(shard.id, pausedKeys), Set.of());
        for (ByteString row : Sets.symmetricDifference(previous, pausedKeys)) {
            boolean isPaused = pausedKeys.contains(row);
            checkInvariant(
                    openCallsById.values().stream()
                            .map(Request::getUpdateOrderingKey)
                            .anyMatch(update -> update.getPaused() == isPaused && hasKeyRow(update, row)),
                    "no open call asks for paused=%s of an ordering key in shard=%s",
                    isPaused,
                    shard.id);
        }
    }

    private boolean hasKeyRow(UpdateOrderingKeyRequest update, ByteString row) {
        return state.queuesById.values().stream()
                .anyMatch(queue -> queue.getName().equals(update.getQueue())
                        && rowKeys.forOrderingKey(queue.getGroup().getGroupId(), update.getOrderingKey())
                                .equals(row));
    }

    private static void checkRepairs(CommittedTask task) {
        List<String> reasons = task.record.getHistoryList().stream()
                .filter(event ->
                        event.getType() == TaskEvent.Type.RETRIED || event.getType() == TaskEvent.Type.REDRIVEN)
                .map(TaskEvent::getDetail)
                .filter(reason -> !reason.isEmpty())
                .toList();
        checkInvariant(Set.copyOf(reasons).size() == reasons.size(), "a repair of %s applied twice: %s", task, reasons);
    }

    private void checkRelease(CommittedTask task) {
        String reason =
                task.record.getHistory(task.record.getHistoryCount() - 1).getDetail();
        checkInvariant(
                task.record.getTaskId() == 0 || !scheduledFilterReasons.contains(reason),
                "%s cancelled %s, which was no longer scheduled",
                reason,
                task);
        Set<CommittedTask.KeyId> releasedKeys = releasedKeysByReason.get(reason);
        checkInvariant(
                releasedKeys == null || task.key == null || releasedKeys.add(task.key),
                "%s cancelled %s, a successor that it had released",
                reason,
                task);
    }

    private void checkOpenUpdate(Predicate<UpdateQueueRequest> isCause, String subject, QueueDescriptor queue) {
        checkOpenCall(
                call -> call.getUpdateQueue().getQueue().equals(queue.getName()) && isCause.test(call.getUpdateQueue()),
                "change of " + subject,
                queue);
    }

    private void checkOpenCall(Predicate<Request> isCause, String effect, QueueDescriptor queue) {
        checkInvariant(
                openCallsById.values().stream().anyMatch(isCause),
                "no open call asks for the %s of queue=%s at version=%s",
                effect,
                queue.getName(),
                queue.getVersion());
    }
}
