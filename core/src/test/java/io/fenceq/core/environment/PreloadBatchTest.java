package io.fenceq.core.environment;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import org.junit.jupiter.api.Test;

class PreloadBatchTest {
    /** One call can have any number of tasks. */
    @Test
    void acceptsMoreElementsThanItsCapacity() {
        var batch = new PreloadBatch(1, 2);

        assertDoesNotThrow(() -> {
            for (int index = 0; index < 5; index++) batch.addSlot(new int[index + 1], new Object[index + 1], index);
            for (int index = 0; index < 5; index++) batch.addWord(new long[index + 1], index);
            batch.readElements();
        });
    }
}
