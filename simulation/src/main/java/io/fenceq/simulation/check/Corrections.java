package io.fenceq.simulation.check;

import static io.fenceq.simulation.check.Violation.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.fenceq.protocol.IdempotencyKeys;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.RepairTaskRequest;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.TaskEvent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Only an operator's request replaces a payload, of a blocked task and once. The attempts of a step share their idempotency key
 * exactly if no correction lies between them. It tells the other checkers which body each attempt must have.
 */
final class Corrections implements Invariant {
    private final CommittedState state;
    private final Map<String, RepairTaskRequest> unappliedRequestsByReason = new HashMap<>();

    Corrections(CommittedState state) {
        this.state = state;
    }

    @Override
    public Consumer<Response> observeRequest(Request request) {
        RepairTaskRequest repair = request.getRepairTask();
        if (!repair.hasPayload()) return ANY_RESPONSE;
        unappliedRequestsByReason.put(repair.getReason(), repair);
        return response -> checkInvariant(
                response.hasProblem() || !unappliedRequestsByReason.containsKey(repair.getReason()),
                "%s was confirmed before its commit",
                repair);
    }

    @Override
    public void checkCommit(AppliedCommit commit) {
        for (AppliedCommit.TaskChange change : commit.changes()) {
            CommittedTask task = change.task();
            List<TaskEvent> history = task.record.getHistoryList();
            for (int index = 0; index < history.size(); index++) {
                TaskEvent event = history.get(index);
                if (event.getType() != TaskEvent.Type.CORRECTED
                        || change.before().getHistoryList().contains(event)) continue;
                RepairTaskRequest repair = unappliedRequestsByReason.remove(event.getDetail());
                checkInvariant(
                        repair != null
                                && repair.getTaskKey().equals(task.getCurrentTaskKey())
                                && !change.hasNewId()
                                && (index == 0 || history.get(index - 1).getType() == TaskEvent.Type.BLOCKED),
                        "%s has the unexpected %s",
                        task,
                        event);
                task.corrections.add(
                        new CommittedTask.Correction(requireNonNull(repair).getPayload(), event.getAttempt()));
            }
            checkInvariant(
                    change.isNew()
                            || task.record.getContentDigest() == change.before().getContentDigest(),
                    "the content digest of %s changed",
                    task);
        }
    }

    @Override
    public void checkHandOut(String clientName, LeasedTask handOut, boolean isPush) {
        CommittedTask task = state.getHandedOutTask(handOut);
        int correctionCount = task.listCorrections(handOut.getAttempt()).size();
        boolean hasOriginalKey = IdempotencyKeys.computeKey(handOut)
                .equals(IdempotencyKeys.computeKey(
                        handOut.toBuilder().clearCorrectionId().build()));
        checkInvariant(
                handOut.getCorrectionCount() == correctionCount && hasOriginalKey == (correctionCount == 0),
                "attempt=%s of %s has correctionCount=%s",
                handOut.getAttempt(),
                task,
                handOut.getCorrectionCount());
    }
}
