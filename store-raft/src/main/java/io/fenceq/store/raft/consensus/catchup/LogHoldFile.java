package io.fenceq.store.raft.consensus.catchup;

import io.fenceq.store.raft.consensus.ConsensusProto.LogHold;
import io.fenceq.store.raft.consensus.ConsensusProto.LogHoldRecord;
import io.fenceq.store.raft.consensus.common.IoAction;
import io.fenceq.store.raft.consensus.common.Ticks;
import io.fenceq.store.raft.consensus.disk.CorruptDataException;
import io.fenceq.store.raft.consensus.disk.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Saves the extended holds, so that a replica that restarts keeps the log of a peer that has not answered it yet. */
final class LogHoldFile {
    private static final Logger LOG = LoggerFactory.getLogger(LogHoldFile.class);
    private static final int SAVE_INTERVAL_TICKS = 1_000 / Ticks.TICK_MILLIS;

    private final CatchUpContext context;
    private final Path file;
    private LogHoldRecord savedRecord = LogHoldRecord.getDefaultInstance();
    private int ticksSinceSave = SAVE_INTERVAL_TICKS;
    private boolean isSaving;

    LogHoldFile(CatchUpContext context) {
        this.context = context;
        this.file = context.directory().resolve("log-holds");
    }

    /** Waits for the disk. */
    Map<String, LogHold> loadHolds() throws IOException {
        try {
            savedRecord = Objects.requireNonNullElse(Disk.readRecord(file, LogHoldRecord.parser()), savedRecord);
        } catch (CorruptDataException e) {
            LOG.warn("{}. A replica that is catching up may have to copy the state again", e.getMessage());
            Files.delete(file);
        }
        return savedRecord.getHoldsByPeerMap();
    }

    void onTick(Map<String, LogHold> holdsByPeer) {
        ticksSinceSave = Math.min(ticksSinceSave + 1, SAVE_INTERVAL_TICKS);
        if (isSaving || ticksSinceSave < SAVE_INTERVAL_TICKS || holdsByPeer.equals(savedRecord.getHoldsByPeerMap()))
            return;
        LogHoldRecord record =
                LogHoldRecord.newBuilder().putAllHoldsByPeer(holdsByPeer).build();
        savedRecord = record;
        ticksSinceSave = 0;
        isSaving = true;
        IoAction save = holdsByPeer.isEmpty()
                ? () -> Files.deleteIfExists(file)
                : () -> context.disk().writeRecord(file, record);
        context.io().runOnDisk("Saving " + file, save, () -> isSaving = false);
    }
}
