package io.fenceq.broker.sqs;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.broker.sqs.SqsModel.ReceiveInput;
import io.fenceq.protocol.v1.LeasedTask;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReceivedMessagesTest {
    @Test
    void showsTheRaisedAttemptOfARestoredTaskBesideItsReceiveCount() {
        var input = new ReceiveInput(
                null, null, List.of("FenceqAttempt", "ApproximateReceiveCount"), null, null, null, null, null);
        LeasedTask task = LeasedTask.newBuilder()
                .setTaskKey("charge")
                .setAttempt(200_000_002)
                .setSkippedAttemptCount(200_000_000)
                .build();

        assertEquals(
                Map.of("FenceqAttempt", "200000002", "ApproximateReceiveCount", "2"),
                new ReceivedMessages(input).convertTask(task).attributes());
    }
}
