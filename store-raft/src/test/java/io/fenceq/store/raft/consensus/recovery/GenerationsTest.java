package io.fenceq.store.raft.consensus.recovery;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.store.raft.consensus.ConsensusProto.GenerationPair;
import io.fenceq.store.raft.consensus.ConsensusProto.GenerationRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class GenerationsTest {
    private static final String PEER_NAME = "peer";
    private static final long START_MILLIS = 1_800_000_000_000L;

    @Test
    void exceedsTheGenerationsOfRecoveriesThatARollbackHasLost() {
        Generations lost = createGenerations();
        for (int count = 0; count < 100; count++) lost.raiseMinGeneration(START_MILLIS + count);
        Generations rolledBack = createGenerations();
        assertTrue(isOutdatedBy(rolledBack, lost));

        rolledBack.raiseMinGeneration(START_MILLIS + 1_000);

        assertFalse(isOutdatedBy(rolledBack, lost));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, Long.MAX_VALUE})
    void risesDespiteAWrongClock(long wallClockMillis) {
        Generations earlier = createGenerations();
        earlier.raiseMinGeneration(wallClockMillis);
        Generations later = createGenerations();
        for (int count = 0; count < 2; count++) later.raiseMinGeneration(wallClockMillis);

        assertTrue(isOutdatedBy(earlier, later));
    }

    private static Generations createGenerations() {
        var generations = new Generations(GenerationRecord.getDefaultInstance(), (record, onSaved) -> onSaved.run());
        generations.supersedeEarlierDisks(START_MILLIS);
        return generations;
    }

    private static boolean isOutdatedBy(Generations disk, Generations witnessedDisk) {
        long witnessed = witnessedDisk.getSavedPair(PEER_NAME).getOwn();
        return disk.isDiskOutdated(
                PEER_NAME, GenerationPair.newBuilder().setWitnessed(witnessed).build());
    }
}
