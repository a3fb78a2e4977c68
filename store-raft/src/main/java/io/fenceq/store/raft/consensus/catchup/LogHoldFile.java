package io.fenceq.store.raft.consensus.catchup;

import io.fenceq.store.raft.consensus.ConsensusProto.LogHoldRecord;
import io.fenceq.store.raft.consensus.common.Ticks;
import io.fenceq.store.raft.consensus.disk.CorruptDataException;
import io.fenceq.store.raft.consensus.disk.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Saves holds, so that a replica that restarts keeps the log of a peer or reader that has not answered it yet. */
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
    LogHoldRecord loadHolds() throws IOException {
        try {
            savedRecord = Objects.requireNonNullElse(Disk.readRecord(file, LogHoldRecord.parser()), savedRecord);
        } catch (CorruptDataException e) {
            LOG.warn("{}. A replica that is catching up may have to copy the state again", e.getMessage());
            Files.delete(file);
        }
        return savedRecord;
    }

    void onTick(Supplier<LogHoldRecord> holds) {
        ticksSinceSave = Math.min(ticksSinceSave + 1, SAVE_INTERVAL_TICKS);
        saveIfDue(holds);
    }

    /** An outdated index only keeps more of the log, but a reader that the file lacks would have no hold. */
    void onReaderHold(long readerId, Supplier<LogHoldRecord> holds) {
        if (savedRecord.containsIndexesByReaderId(readerId)) return;
        ticksSinceSave = SAVE_INTERVAL_TICKS;
        saveIfDue(holds);
    }

    private void saveIfDue(Supplier<LogHoldRecord> holds) {
        if (isSaving || ticksSinceSave < SAVE_INTERVAL_TICKS) return;
        LogHoldRecord record = holds.get();
        if (record.equals(savedRecord)) return;
        savedRecord = record;
        ticksSinceSave = 0;
        isSaving = true;
        context.io().runOnDisk("Saving " + file, () -> saveRecord(record), () -> isSaving = false);
    }

    /** A reader changes the record every few seconds, which must not stop a node whose disk is full. */
    private void saveRecord(LogHoldRecord record) {
        try {
            if (record.equals(LogHoldRecord.getDefaultInstance())) Files.deleteIfExists(file);
            else context.disk().writeRecord(file, record);
        } catch (IOException e) {
            LOG.warn(
                    "Cannot save {}, so a restart can drop the log that a replica or backup needs: {}",
                    file,
                    e.toString());
        }
    }
}
