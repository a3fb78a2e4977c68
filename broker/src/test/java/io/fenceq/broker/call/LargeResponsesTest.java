package io.fenceq.broker.call;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.broker.config.ClientLimits;
import io.fenceq.broker.connection.TestConnection;
import io.fenceq.core.common.MemoryBudget;
import org.junit.jupiter.api.Test;

class LargeResponsesTest {
    /** An SQS receive holds its tasks in this way while it moves them to a dead-letter queue. */
    @Test
    void sendsRetryableErrorToUnansweredCallBeyondBudget() {
        var connection = new TestConnection();
        connection.sendText("GET /wait HTTP/1.1\r\n\r\n");
        var outputBudget = new MemoryBudget(1 << 20);

        new LargeResponses(outputBudget).sendResponse(connection.exchanges.get(0), 2 << 20, () -> {});
        connection.advanceTime(ClientLimits.OVERLOAD_TIMEOUT);

        assertTrue(connection.channel.isOpen());
        assertTrue(connection.readOutput().toString(UTF_8).contains("OUTCOME_UNKNOWN"));
        assertEquals(0, outputBudget.getUsedBytes());
    }
}
