package io.fenceq.store.raft.consensus.catchup;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus;
import io.fenceq.store.raft.consensus.ConsensusProto.HoldLogRequest;
import io.fenceq.store.raft.consensus.ConsensusProto.LogHold;
import io.fenceq.store.raft.consensus.common.Positions;
import io.fenceq.store.stream.ShardStream;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class LogRetentionTest {
    private static final CatchUpLimits LIMITS =
            new CatchUpLimits(10 * SimulatedLog.ENTRY_BYTES, 40 * SimulatedLog.ENTRY_BYTES, 1);

    private final SimulatedLog log = new SimulatedLog();
    private LogRetention retention = createRetention();

    @Test
    void keepsTheBaseLimitForAReplicaThatIsDown() {
        retention.recordStatuses(Map.of(
                "b", GroupStatus.newBuilder().setLastEntry(Positions.of(1, 5)).build()));
        appendThrough(44);
        assertTrue(log.canSendEntriesAfter(5));
        appendThrough(45);
        assertFalse(log.canSendEntriesAfter(5));
    }

    @Test
    void keepsExtraLogThroughARestartButNotThroughALongSilence() {
        LogHold hold = LogHold.newBuilder().setIndex(5).setExtraBytes(1_000_000).build();
        retention.recordStatuses(
                Map.of("b", GroupStatus.newBuilder().setLogHold(hold).build()));
        retention.recordStatuses(Map.of("b", GroupStatus.getDefaultInstance()));
        appendThrough(1_000);
        assertTrue(log.canSendEntriesAfter(5));
        for (int tick = 0; tick < LogRetention.PEER_TIMEOUT_TICKS; tick++) retention.recordStatuses(Map.of());
        appendThrough(1_002);
        assertEquals(1_002, log.getFirstIndex());
    }

    @Test
    void keepsTheBaseLimitForAReader() {
        retention.holdLogForReader(1, 5);
        appendThrough(44);
        assertTrue(log.canSendEntriesAfter(5));
        appendThrough(45);
        assertFalse(log.canSendEntriesAfter(5));
    }

    @Test
    void keepsTheHoldOfABackupThroughARestartUntilItsEnd() {
        long readerId = ShardStream.createBackupReaderId(1);
        retention.holdLogForReader(readerId, 5);
        retention.holdLogForReader(2, 30);
        var saved = retention.createHoldRecord();
        retention = createRetention();
        retention.restoreHolds(saved);
        appendThrough(44);
        assertTrue(log.canSendEntriesAfter(5));
        assertTrue(retention.hasBackupHold());

        retention.holdLogForReader(readerId, ShardStream.END_OF_LOG);
        assertFalse(retention.hasBackupHold());
    }

    @Test
    void forgetsASilentReader() {
        retention.holdLogForReader(1, 5);
        for (int tick = 0; tick < LogRetention.PEER_TIMEOUT_TICKS; tick++) retention.recordStatuses(Map.of());
        appendThrough(25);
        assertFalse(log.canSendEntriesAfter(5));
    }

    @Test
    void refusesToHoldAnEntryOfAnotherTerm() {
        appendThrough(8);
        HoldLogRequest.Builder request =
                HoldLogRequest.newBuilder().setHold(LogHold.newBuilder().setIndex(5));
        assertFalse(retention.holdLog("b", request.setTerm(2).build()));
        assertTrue(retention.holdLog("b", request.setTerm(1).build()));
    }

    @Test
    void keepsAConfirmedHoldDespiteAnOlderStatusWithAnExpiredOne() {
        LogHold expiredHold = LogHold.newBuilder().setIndex(5).build();
        Map<String, GroupStatus> olderStatus =
                Map.of("b", GroupStatus.newBuilder().setLogHold(expiredHold).build());
        retention.recordStatuses(olderStatus);
        appendThrough(60);
        long index = log.getSnapshotIndex();
        LogHold hold = LogHold.newBuilder().setIndex(index).setIsReplaying(true).build();
        assertTrue(retention.holdLog(
                "b", HoldLogRequest.newBuilder().setHold(hold).setTerm(1).build()));

        retention.recordStatuses(olderStatus);
        appendThrough(index + 39);
        assertTrue(log.canSendEntriesAfter(index));
    }

    private void appendThrough(long index) {
        while (log.lastIndex < index) retention.startSnapshotIfDue(++log.lastIndex);
    }

    private LogRetention createRetention() {
        return new LogRetention(log, LIMITS, onDone -> {
            log.setSnapshot(log.lastIndex);
            onDone.run();
        });
    }
}
