package io.fenceq.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.RepairResult;
import io.fenceq.protocol.v1.RepairTasksRequest;
import io.fenceq.protocol.v1.RepairTasksResponse;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.TaskStatus;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FenceqAdminTest {
    private final List<Request> requests = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({
        "false, , UNAVAILABLE, OUTCOME_UNKNOWN",
        "false, , PERMISSION_DENIED, OUTCOME_UNKNOWN",
        "false, OUTCOME_UNKNOWN, UNAVAILABLE, OUTCOME_UNKNOWN",
        "false, TASK_STATE_CONFLICT, UNAVAILABLE, UNAVAILABLE",
        "true, , UNAVAILABLE, UNAVAILABLE"
    })
    void reportsNotAppliedOnlyIfNoPageRepairedATask(
            boolean isDryRun, @Nullable ErrorCode resultCode, ErrorCode pageCode, ErrorCode expectedCode) {
        var firstPage = RepairTasksResponse.newBuilder().setNextPageToken("1");
        RepairResult.Builder result = firstPage.addResultsBuilder();
        if (resultCode != null) result.setProblem(Problems.create(resultCode, ""));
        var admin = new FenceqAdmin(request -> {
            requests.add(request.build());
            if (requests.size() > 1) throw new FenceqException(Problems.create(pageCode, ""));
            return Response.newBuilder().setRepairTasks(firstPage).build();
        });
        var repair = RepairTasksRequest.newBuilder().setDryRun(isDryRun).build();

        FenceqException failure = assertThrows(FenceqException.class, () -> admin.repairTasks(repair, ignored -> {}));
        assertEquals(expectedCode, failure.getCode());
        String requestId = requests.get(0).getRepairTasks().getRequestId();
        assertEquals(requestId, requests.get(1).getRepairTasks().getRequestId());
        assertEquals(failure.isOutcomeUnknown(), failure.getMessage().contains(requestId));
    }

    @Test
    void makesARepairConditionalOnTheAttempt() {
        var admin = new FenceqAdmin(request -> {
            requests.add(request.build());
            return Response.getDefaultInstance();
        });
        admin.retryTask(TaskStatus.newBuilder().setAttempt(3).build(), "");
        assertEquals(3, requests.get(0).getRepairTask().getExpectedAttempt());
    }
}
