package io.fenceq.core.gateway.request;

import static io.fenceq.core.gateway.request.FieldChecks.MAX_DUE_MILLIS;
import static io.fenceq.core.gateway.request.FieldChecks.MAX_KEY_BYTES;
import static io.fenceq.core.gateway.request.FieldChecks.MAX_NAME_LENGTH;
import static io.fenceq.core.gateway.request.FieldChecks.MAX_PAYLOAD_BYTES;
import static io.fenceq.core.gateway.request.FieldChecks.checkKey;
import static io.fenceq.core.gateway.request.FieldChecks.checkLength;
import static io.fenceq.core.gateway.request.FieldChecks.checkListedState;
import static io.fenceq.core.gateway.request.FieldChecks.checkName;
import static io.fenceq.core.gateway.request.FieldChecks.checkPageSize;
import static io.fenceq.core.gateway.request.FieldChecks.checkRange;
import static io.fenceq.core.gateway.request.FieldChecks.checkSize;
import static io.fenceq.core.gateway.request.FieldChecks.checkTaskKeys;

import io.fenceq.protocol.v1.RepairAction;
import io.fenceq.protocol.v1.RepairTaskRequest;
import io.fenceq.protocol.v1.RepairTasksRequest;
import io.fenceq.protocol.v1.SuccessorAction;

/** The valid combinations of a repair's fields. Each check throws {@link InvalidRequestException}. */
final class RepairChecks {

    private RepairChecks() {}

    static void checkRepair(RepairTaskRequest repair) {
        checkRescheduling(repair.getAction(), repair.hasScheduleAt(), repair.getScheduleAt());
        checkTaskKeys(repair.getQueue(), repair.getTaskKey(), repair.hasOrderingKey(), repair.getOrderingKey());
        checkAction(repair.getAction(), repair.getSuccessors(), repair.getReason());
        if (repair.hasPayload() && repair.getAction() != RepairAction.RETRY)
            throw new InvalidRequestException("payload requires action=retry");
        if (repair.getAfterAttempt() && (repair.getAction() != RepairAction.CANCEL || repair.getAllowLeased()))
            throw new InvalidRequestException("afterAttempt requires action=cancel, and excludes allowLeased");
        checkSize("payload", repair.getPayload().size(), MAX_PAYLOAD_BYTES);
        if ((repair.hasExpectedSuccessorCount() || repair.hasMaxSuccessorId())
                && repair.getSuccessors() != SuccessorAction.CANCEL_SUCCESSORS) {
            throw new InvalidRequestException(
                    "expectedSuccessorCount and maxSuccessorId require successors=cancelSuccessors");
        }
    }

    static void checkBulkRepair(RepairTasksRequest repair) {
        checkRescheduling(repair.getAction(), repair.hasScheduleAt(), repair.getScheduleAt());
        checkName("queue", repair.getQueue());
        checkAction(repair.getAction(), repair.getSuccessors(), repair.getReason());
        if (repair.getAllStates()) checkPurge(repair);
        else checkListedState(repair.getState());
        if (repair.hasOrderingKey()) checkKey("orderingKey", repair.getOrderingKey());
        checkLength("errorContains", repair.getErrorContains(), MAX_KEY_BYTES);
        checkPageSize(repair.hasPageSize(), repair.getPageSize());
        checkLength("pageToken", repair.getPageToken(), MAX_NAME_LENGTH);
        checkLength("requestId", repair.getRequestId(), MAX_KEY_BYTES);
    }

    private static void checkRescheduling(RepairAction action, boolean hasScheduleAt, long scheduleAt) {
        if (hasScheduleAt != (action == RepairAction.RESCHEDULE)) {
            throw new InvalidRequestException("scheduleAt is required with, and only with, action=reschedule");
        }
        if (hasScheduleAt) checkRange("scheduleAt", scheduleAt, 1, MAX_DUE_MILLIS);
    }

    private static void checkPurge(RepairTasksRequest repair) {
        if (repair.getSuccessors() != SuccessorAction.RELEASE_SUCCESSORS
                || repair.getStateValue() != 0
                || repair.hasOrderingKey()
                || repair.getDryRun()
                || !repair.getErrorContains().isEmpty()) {
            throw new InvalidRequestException("allStates requires action=cancel and successors=releaseSuccessors,"
                    + " and excludes state, orderingKey, errorContains and dryRun");
        }
    }

    private static void checkAction(RepairAction action, SuccessorAction successors, String reason) {
        if (action == RepairAction.REPAIR_ACTION_UNSPECIFIED || action == RepairAction.UNRECOGNIZED) {
            throw new InvalidRequestException("action is required: retry, cancel, redrive, reschedule or runNow");
        }
        boolean hasChoice = successors != SuccessorAction.SUCCESSOR_ACTION_UNSPECIFIED;
        if (successors == SuccessorAction.UNRECOGNIZED || hasChoice != (action == RepairAction.CANCEL)) {
            throw new InvalidRequestException(
                    "successors (releaseSuccessors or cancelSuccessors) is required with, and only with, action=cancel");
        }
        checkLength("reason", reason, MAX_KEY_BYTES);
    }
}
