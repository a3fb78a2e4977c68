package io.fenceq.core.membership;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.store.ReplicaSetEntry;
import io.fenceq.store.StoreLayout;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BrokerLocationTest {
    /** Three replica sets of three groups. */
    private final StoreLayout layout = new StoreLayout(
            1,
            3,
            IntStream.range(0, 3)
                    .mapToObj(index -> new ReplicaSetEntry(index, index + 1, List.of(), false))
                    .toList(),
            IntStream.range(0, 9).boxed().toList());

    @Test
    void keepsTheNearGroupOfAReplicaSetWhoseNearNodeIsDown() {
        assertEquals(List.of(1, 4, 7), BrokerLocation.mergeNearGroups(List.of(4, 7), List.of(1, 4, 7), layout));
        assertEquals(List.of(1, 4, 7), BrokerLocation.mergeNearGroups(List.of(), List.of(1, 4, 7), layout));
    }

    @Test
    void replacesTheNearGroupOfAReplicaSetThatReportsAnother() {
        assertEquals(List.of(2, 4), BrokerLocation.mergeNearGroups(List.of(2), List.of(1, 4), layout));
    }

    @Test
    void dropsTheNearGroupOfARemovedReplicaSet() {
        assertEquals(List.of(1), BrokerLocation.mergeNearGroups(List.of(), List.of(1, 10), layout));
    }
}
