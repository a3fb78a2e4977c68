package io.fenceq.store.raft.consensus.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class SlowDiskAllowanceTest {
    @Test
    void isZeroUnlessTheLastTwoWritesWereSlow() {
        SlowDiskAllowance allowance = new SlowDiskAllowance();
        List<Integer> allowances = Stream.of(5, 3_000, 200, 1_000, 1_200, 100_000, 100_000, 5)
                .map(durationMillis -> {
                    allowance.recordWrite(durationMillis);
                    return allowance.getMillis();
                })
                .toList();
        assertEquals(List.of(0, 0, 0, 0, 5_000, 6_000, 60_000, 0), allowances);
    }
}
