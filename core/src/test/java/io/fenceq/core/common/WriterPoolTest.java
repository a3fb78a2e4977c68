package io.fenceq.core.common;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Sets;
import io.fenceq.protocol.wire.FieldWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WriterPoolTest {
    private final WriterPool pool = new WriterPool();

    @Test
    void allocatesNothingOnceItHasServedAMixOfLargeAndSmallMessages() {
        Set<byte[]> arrays = Sets.newIdentityHashSet();
        long allocatedBytes = 0;
        var random = new SplittableRandom(1);
        for (int round = 0; round < 400; round++) {
            List<FieldWriter> writers = new ArrayList<>();
            for (int index = 0; index < 100; index++) {
                int byteCount = index < 2 ? 600_000 : index < 40 ? 6_000 : 300;
                FieldWriter writer = pool.acquireWriter(byteCount);
                assertEquals(0, writer.size());
                writer.writePresentBytes(1, new byte[byteCount], 0, byteCount - 10);
                if (arrays.add(writer.getArray()) && round >= 10) allocatedBytes += writer.getArray().length;
                writers.add(random.nextInt(writers.size() + 1), writer);
            }
            writers.forEach(pool::releaseWriter);
        }

        assertEquals(0, allocatedBytes);
    }

    @Test
    void limitsItsBytesAndStillKeepsSmallBuffers() {
        List<FieldWriter> largeWriters = acquireWriters(40, 1 << 20);
        List<FieldWriter> smallWriters = acquireWriters(1_000, 100);
        largeWriters.forEach(pool::releaseWriter);
        smallWriters.forEach(pool::releaseWriter);

        assertTrue(smallWriters.containsAll(acquireWriters(1_000, 100)));
        long reusedCount = acquireWriters(40, 1 << 20).stream()
                .filter(largeWriters::contains)
                .count();
        assertEquals((WriterPool.MAX_RETAINED_BYTES >> 20) - 1, reusedCount);
    }

    private List<FieldWriter> acquireWriters(int count, int expectedBytes) {
        return Stream.generate(() -> pool.acquireWriter(expectedBytes))
                .limit(count)
                .toList();
    }
}
