package io.fenceq.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import org.junit.jupiter.api.Test;

/** The link between a gateway and the owner takes 16 s for a payload. */
class SlowPeerLinkScenarioTest {
    private static final ByteString PAYLOAD = ByteString.copyFrom(new byte[1_000_000]);
    private static final int BYTES_PER_SECOND = 62_500;

    private final Scenario scenario = new Scenario(2, 1, 1, /* limitFactor= */ 32);

    @Test
    void enqueuesReadsAndLeasesALargeTask() {
        scenario.cluster.getNetwork().setBytesPerSecond(BYTES_PER_SECOND);
        assertEquals(Problem.getDefaultInstance(), enqueueLargeTask().getProblem());

        Request.Builder query = Request.newBuilder();
        query.getGetTaskPayloadBuilder().setQueue(Scenario.QUEUE).setTaskKey("large");
        assertEquals(PAYLOAD, callOtherBroker(query).getGetTaskPayload().getPayload());

        Request.Builder poll = Scenario.createPoll();
        poll.getLeaseTasksBuilder().setLeaseMillis(60_000);
        LeasedTask task = callOtherBroker(poll).getLeaseTasks().getTasks(0);
        assertEquals(PAYLOAD, task.getPayload());
        assertEquals(1, task.getAttempt());
    }

    @Test
    void refusesAnEnqueueWhoseTransferExceedsTheRetention() {
        Request.Builder update = Request.newBuilder();
        update.getUpdateQueueBuilder()
                .setQueue(Scenario.QUEUE)
                .getSettingsBuilder()
                .setTaskKeyRetentionMillis(10_000);
        assertTrue(callOtherBroker(update).hasUpdateQueue());

        scenario.cluster.getNetwork().setBytesPerSecond(BYTES_PER_SECOND);
        Problem problem = enqueueLargeTask().getProblem();
        assertEquals(ErrorCode.UNAVAILABLE, problem.getCode());
        assertTrue(problem.getDetail().contains("taskKeyRetentionMillis=10000"), problem.getDetail());

        scenario.cluster.getNetwork().setBytesPerSecond(2 * BYTES_PER_SECOND);
        assertTrue(enqueueLargeTask().hasEnqueueTask());
    }

    private Response enqueueLargeTask() {
        Request.Builder enqueue = Scenario.createEnqueue("account", "large");
        enqueue.getEnqueueTaskBuilder().setPayload(PAYLOAD);
        return callOtherBroker(enqueue);
    }

    private Response callOtherBroker(Request.Builder request) {
        return scenario.call(scenario.getOtherBroker(), request);
    }
}
