package io.fenceq.verification.stress;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NumberedTasksTest {
    /** Tasks 0, 2 and 4 share one ordering key. */
    private final NumberedTasks tasks = new NumberedTasks(List.of("q"), 6, 2, 0);

    @Test
    void acceptsInterleavedKeysAndLaterAttempts() throws IOException {
        for (int index : List.of(1, 0, 3, 5)) tasks.recordHandOut(index, "q", ByteString.EMPTY, 1);
        tasks.recordHandOut(0, "q", ByteString.EMPTY, 2);

        tasks.checkNoViolation();
        assertEquals(4, tasks.getDeliveredCount());
    }

    @ParameterizedTest
    @CsvSource({
        "5, 1, '', before its predecessor",
        "0, 2, '', after its successor",
        "2, 1, '', twice",
        "4, 1, other, another payload"
    })
    void reportsViolation(int index, int attempt, String payload, String expectedText) {
        for (int earlierIndex : List.of(0, 2)) tasks.recordHandOut(earlierIndex, "q", ByteString.EMPTY, 1);
        tasks.recordHandOut(index, "q", ByteString.copyFromUtf8(payload), attempt);

        String message =
                assertThrows(IOException.class, tasks::checkNoViolation).getMessage();
        assertTrue(message.contains(expectedText), message);
    }
}
