package io.fenceq.core.shard.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;

import io.fenceq.core.format.RowDigest;
import io.fenceq.core.shard.row.KeyRow;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RowTableTest {
    private static final int PHASE_COUNT = 6;
    private static final int PHASE_LENGTH = 40_000;

    /** Four digests share each hash, and every other phase removes enough rows to shrink the table. */
    @Test
    void randomOperationsMatchAHashMap() {
        var random = new Random(1);
        var table = new RowTable(random.nextLong());
        Map<RowDigest, DigestRow> expected = new HashMap<>();

        for (int phase = 0; phase < PHASE_COUNT; phase++) {
            for (int i = 0; i < PHASE_LENGTH; i++) {
                var digest = new RowDigest(random.nextInt(4), random.nextInt(1_500));
                DigestRow row = expected.get(digest);
                assertSame(row, table.find(digest));
                if (row != null && (phase % 2 == 1 || random.nextInt(4) == 0)) {
                    table.remove(row);
                    expected.remove(digest);
                } else if (row == null && (phase % 2 == 0 || random.nextInt(100) == 0)) {
                    row = new KeyRow(null, digest);
                    table.add(row);
                    expected.put(digest, row);
                }
            }
            assertEquals(expected.size(), table.listRows().size());
            assertEquals(Set.copyOf(expected.values()), Set.copyOf(table.listRows()));
        }
    }
}
