package io.fenceq.store.testing;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.store.LayoutCodec;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.LeaseRules;
import io.fenceq.store.Mutations;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.ReplicaSetEntry;
import io.fenceq.store.Seals;
import io.fenceq.store.ShardLocation;
import io.fenceq.store.ShardMove;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.memory.InMemoryState;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SealsTest {
    private static final ShardLocation TARGET = new ShardLocation(700, 65_534);

    private final InMemoryState state = new InMemoryState();

    @Test
    void sealFencesEverythingButOneDrop() {
        state.write(new WriteOperation.AcquireLease(0, 7, 0, "broker", 1));
        assertInstanceOf(WriteResult.Fenced.class, state.write(Seals.createSeal(0, 0, TARGET)));
        state.write(Seals.createSeal(0, 1, TARGET));
        LeaseRecord seal = state.getLease(0);
        assertEquals(TARGET, Seals.findTarget(seal));
        assertIsClosed(seal);
        assertFalse(LeaseRules.isExpired(Mutations.NEVER_EXPIRES, seal.shardTimeMillis()));

        state.write(Seals.createDrop(0, seal.epoch()));
        LeaseRecord drop = state.getLease(0);
        assertEquals(TARGET, Seals.findTarget(drop));
        assertTrue(LeaseRules.isExpired(Mutations.NEVER_EXPIRES, drop.shardTimeMillis()));
        assertIsClosed(drop);
        assertEquals(new WriteResult.Fenced(drop), state.write(Seals.createDrop(0, drop.epoch())));
    }

    @Test
    void dropOfAnUnsealedSlotHasNoTarget() {
        state.write(new WriteOperation.AcquireLease(0, 7, 0, "broker", 99));
        assertInstanceOf(WriteResult.Fenced.class, state.write(Seals.createDrop(0, 0)));
        state.write(Seals.createDrop(0, 1));
        assertNull(Seals.findTarget(state.getLease(0)));
        assertIsClosed(state.getLease(0));
    }

    @Test
    void layoutSurvivesItsEncodingAndRefusesAnUnknownVersion() {
        StoreLayout layout = StoreLayout.createRoundRobin(5, 3, 1024)
                .withSet(new ReplicaSetEntry(255, -9, List.of(new ReplicaSetEntry.Node("s4", "d:7500")), true))
                .withLocations(List.of(TARGET))
                .withMoves(List.of(new ShardMove(new ShardLocation(1, 1), TARGET)))
                .withMoverId(8)
                .withVersion(12);
        byte[] encoded = LayoutCodec.encode(layout);
        assertEquals(layout, LayoutCodec.decode(encoded));

        assertThrows(IllegalArgumentException.class, () -> LayoutCodec.decode(Arrays.copyOf(encoded, 100)));
        encoded[0] = 2;
        var error = assertThrows(IllegalArgumentException.class, () -> LayoutCodec.decode(encoded));
        assertTrue(error.getMessage().contains("format version 2"), error::toString);
    }

    private void assertIsClosed(LeaseRecord lease) {
        for (WriteOperation operation : List.of(
                new WriteOperation.Commit(0, 7, 1, 1, 0, Mutations.EMPTY),
                new WriteOperation.Commit(0, lease.owner(), lease.epoch() + 1, 1, 0, Mutations.EMPTY),
                new WriteOperation.AcquireLease(0, 8, lease.epoch(), "broker", 2),
                Seals.createSeal(0, lease.epoch(), new ShardLocation(1, 1)))) {
            assertEquals(new WriteResult.Fenced(lease), state.write(operation));
        }
        assertEquals(ReadResult.FENCED, state.read(new ReadOperation.Get(0, Long.MAX_VALUE, 0, List.of())));
    }
}
