package io.fenceq.store.raft.state;

import static io.fenceq.store.raft.state.WriteRateController.MIN_BYTES_PER_SECOND;
import static io.fenceq.store.raft.state.WriteRateController.computeBytesPerSecond;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class WriteRateControllerTest {
    @Test
    void raisesTheRateWithEachKindOfBacklog() {
        assertEquals(MIN_BYTES_PER_SECOND, computeBytesPerSecond(0, 0, 0, 8));
        assertEquals(MIN_BYTES_PER_SECOND + (100 << 20), computeBytesPerSecond(100 << 20, 1, 0, 8));
        assertEquals(MIN_BYTES_PER_SECOND + (1 << 30), computeBytesPerSecond(0, 0, 60L << 30, 8));
    }

    @Test
    void limitsNoDiskBeforeRocksDbDelaysWrites() {
        assertTrue(computeBytesPerSecond(0, 2, 0, 0) > 10L << 30);
        assertTrue(computeBytesPerSecond(0, 0, 0, 19) > 10L << 30);
        assertTrue(computeBytesPerSecond(0, 0, 1L << 40, 1_000) > 10L << 30);
    }
}
