package io.fenceq.verification.stress;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class OverloadRunTest {
    @Test
    void failsOnlyIfTheCapacityHasNotReturned() {
        assertDoesNotThrow(() -> OverloadRun.checkRecovery(100_000, 80_000));

        var error = assertThrows(IOException.class, () -> OverloadRun.checkRecovery(100_000, 64_000));

        assertTrue(error.getMessage().contains("only 64,000 tasks/s"), error::getMessage);
    }
}
