package io.fenceq.store.raft.state.archive;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes the file that replaces several others. */
final class FileMerger {
    private static final int EXPIRED_SLOT = -1;

    private FileMerger() {}

    /** {@code inputs} are adjacent in the order of their IDs. */
    static Segment mergeSegments(List<Segment> inputs, Path path, Runnable afterSync) throws IOException {
        Segment.Origin first = inputs.get(0).origin;
        long lastId = inputs.get(inputs.size() - 1).origin.lastId();
        var origin = new Segment.Origin(first.firstId(), lastId, first.mergeCount() + 1, first.startWallMillis());
        try (var writer = new SegmentWriter(path, origin, afterSync)) {
            for (var rows = new ArchiveCursor(inputs, new byte[0]); rows.hasRow(); rows.moveToNext()) {
                RowBlock.Reader row = rows.getRow();
                writer.addRow(row.key, row.keyLength, row.number, row.bytes, row.valueOffset, row.valueLength);
            }
            return writer.finishSegment();
        }
    }

    /** Omits the entries whose segments are not in {@code view}, which includes {@code inputs}. */
    static IndexRun mergeRuns(List<IndexRun> inputs, ArchiveView view, RunFilter filter, Path path, Runnable afterSync)
            throws IOException {
        Map<Long, Integer> slotsBySegmentId = new LinkedHashMap<>();
        List<RunInput> remaining = new ArrayList<>();
        for (IndexRun run : inputs) {
            int[] newSlots = Arrays.stream(run.segmentIds)
                    .mapToInt(id -> assignSlot(view.findSegment(id), slotsBySegmentId))
                    .toArray();
            var input = new RunInput(run.new Reader(), newSlots);
            if (input.reader.readNext()) remaining.add(input);
        }
        try (var writer = new IndexRunWriter(path, Longs.toArray(slotsBySegmentId.keySet()), filter, afterSync)) {
            while (!remaining.isEmpty()) copyNextEntry(remaining, writer);
            return writer.finishRun();
        }
    }

    private static int assignSlot(@Nullable Segment segment, Map<Long, Integer> slotsBySegmentId) {
        if (segment == null) return EXPIRED_SLOT;
        return slotsBySegmentId.computeIfAbsent(segment.origin.firstId(), id -> slotsBySegmentId.size());
    }

    private static void copyNextEntry(List<RunInput> inputs, IndexRunWriter writer) throws IOException {
        int minIndex = 0;
        long minHash = Long.MAX_VALUE;
        for (int i = 0; i < inputs.size(); i++) {
            long hash = inputs.get(i).reader.hash;
            // The order of two hashes is unpredictable, so it is selected without a branch. Their low bits are 0.
            long isLowerMask = ((hash >> 1) - (minHash >> 1)) >> 63;
            minIndex ^= (minIndex ^ i) & (int) isLowerMask;
            minHash ^= (minHash ^ hash) & isLowerMask;
        }
        RunInput input = inputs.get(minIndex);
        int slot = input.newSlots[input.reader.slot];
        if (slot != EXPIRED_SLOT) writer.addEntry(minHash, slot);
        if (!input.reader.readNext()) inputs.remove(minIndex);
    }

    @SuppressWarnings("ArrayRecordComponent") // Inputs are never compared.
    private record RunInput(IndexRun.Reader reader, int[] newSlots) {}
}
