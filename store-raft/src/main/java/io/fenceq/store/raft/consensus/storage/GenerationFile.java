package io.fenceq.store.raft.consensus.storage;

import static java.util.Objects.requireNonNullElse;

import io.fenceq.store.raft.consensus.ConsensusProto.GenerationRecord;
import io.fenceq.store.raft.consensus.catchup.GroupIo;
import io.fenceq.store.raft.consensus.disk.CorruptDataException;
import io.fenceq.store.raft.consensus.disk.Disk;
import io.fenceq.store.raft.consensus.node.GroupContext;
import io.fenceq.store.raft.consensus.recovery.Generations;
import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a group's {@link Generations} on disk. The file outlasts the replacement of a damaged log. */
public final class GenerationFile {
    static final String FILE_NAME = "generations";

    private static final Logger LOG = LoggerFactory.getLogger(GenerationFile.class);

    private GenerationFile() {}

    /** Calls {@code afterSave} on the event loop after each write. */
    public static Generations loadGenerations(GroupContext context, GroupIo io, Runnable afterSave) throws IOException {
        Path file = context.getDirectory().resolve(FILE_NAME);
        GenerationRecord savedRecord = null;
        try {
            savedRecord = Disk.readRecord(file, GenerationRecord.parser());
        } catch (CorruptDataException e) {
            LOG.error("Group {}: {}. The peers will report this replica as outdated", context.group(), e.getMessage());
        }
        // A release up to 0.4.0 ran last. A peer's disk that was replaced under it has restarted at generation 0.
        if (savedRecord != null && !context.identity().hasProgressRecords()) {
            savedRecord = clearWitnessedGenerations(savedRecord);
            context.tuning().disk().writeRecord(file, savedRecord);
        }
        return new Generations(
                requireNonNullElse(savedRecord, GenerationRecord.getDefaultInstance()),
                (record, onSaved) -> io.runOnDisk(
                        "Saving " + file, () -> context.tuning().disk().writeRecord(file, record), () -> {
                            onSaved.run();
                            afterSave.run();
                        }));
    }

    private static GenerationRecord clearWitnessedGenerations(GenerationRecord record) {
        GenerationRecord.Builder builder = record.toBuilder();
        record.getPairsByPeerMap()
                .forEach((name, pair) -> builder.putPairsByPeer(
                        name, pair.toBuilder().clearWitnessed().build()));
        return builder.build();
    }
}
