package io.fenceq.store.raft.consensus.log;

import io.fenceq.store.raft.consensus.ConsensusProto.SegmentList;
import io.fenceq.store.raft.consensus.disk.CorruptDataException;
import io.fenceq.store.raft.consensus.disk.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * The file that lists a log's segments. A segment is listed after its creation and before its first entry, and unlisted
 * before its removal, so no crash leaves a listed segment missing.
 */
final class SegmentManifest {
    static final String FILE_NAME = "manifest";

    private final Path file;
    private final Disk disk;
    private @Nullable SegmentList savedList;

    SegmentManifest(Path directory, Disk disk) throws IOException {
        this.file = directory.resolve(FILE_NAME);
        this.disk = disk;
        savedList = Disk.readRecord(file, SegmentList.parser());
    }

    /** Without a manifest, every segment is part of the log. */
    boolean includesSegment(LogSegment segment) {
        return savedList == null
                || savedList.getSegmentsList().stream().anyMatch(listed -> listed.getSalt() == segment.getSalt());
    }

    /**
     * Describes what the included segments lack at either end of the log, or returns null.
     *
     * @throws CorruptDataException if a segment between two others is missing or replaced
     */
    @Nullable
    String findLoss(NavigableMap<Long, LogSegment> segmentsByFirstIndex) throws CorruptDataException {
        if (savedList == null) return file + " is missing";
        String loss = null;
        for (SegmentList.Segment listed : savedList.getSegmentsList()) {
            long firstIndex = listed.getFirstIndex();
            Path path = file.resolveSibling(LogSegment.formatFileName(firstIndex));
            LogSegment segment = segmentsByFirstIndex.get(firstIndex);
            if (segment == null) {
                loss = path + " is missing or replaced";
                if (segmentsByFirstIndex.lowerKey(firstIndex) != null
                        && segmentsByFirstIndex.higherKey(firstIndex) != null) {
                    throw new CorruptDataException(loss);
                }
            } else if (segment.getPreallocatedBytes() + LogRecord.HEADER_BYTES < listed.getPreallocatedBytes()) {
                // The listed size can include a sync record, which is not fsynced.
                loss = path + " has " + segment.getPreallocatedBytes() + " of " + listed.getPreallocatedBytes()
                        + " bytes";
            }
        }
        return loss;
    }

    void saveSegments(Collection<LogSegment> segments) throws IOException {
        SegmentList.Builder builder = SegmentList.newBuilder();
        for (LogSegment segment : segments) {
            builder.addSegmentsBuilder()
                    .setFirstIndex(segment.getFirstIndex())
                    .setSalt(segment.getSalt())
                    .setPreallocatedBytes(segment.getPreallocatedBytes());
        }
        SegmentList list = builder.build();
        if (!list.equals(savedList)) disk.writeRecord(file, list);
        savedList = list;
    }
}
