package io.fenceq.store.raft.state.archive;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.Closer;
import com.google.common.primitives.Chars;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes the file that replaces several others. */
final class FileMerger {
    private static final int EXPIRED_SLOT = -1;
    private static final int CURSOR_MASK = (int) IndexRun.SLOT_MASK >> 1;
    /** Exceeds every other leaf, by less than 2^63. */
    private static final long END_OF_RUN = Long.MAX_VALUE >> 1;

    private FileMerger() {}

    /** {@code inputs} are adjacent in the order of their IDs. */
    static Segment mergeSegments(List<Segment> inputs, BitSet omittedShards, Path path, Runnable afterStep)
            throws IOException {
        Segment.Origin first = inputs.get(0).origin;
        long lastId = inputs.get(inputs.size() - 1).origin.lastId();
        var origin = new Segment.Origin(first.firstId(), lastId, first.mergeCount() + 1, first.startWallMillis());
        try (Closer readers = Closer.create();
                var writer = new SegmentWriter(path, origin, afterStep)) {
            List<SegmentCursor> cursors = new ArrayList<>();
            for (Segment input : inputs)
                cursors.add(new SegmentCursor(input, readers.register(new ReadAhead(input)), SegmentCursor.NO_BOUND));
            for (var rows = new ArchiveCursor(cursors, new byte[0], Runnable::run); rows.hasRow(); rows.moveToNext()) {
                RowReader row = rows.getRow();
                if (omittedShards.get(Chars.fromBytes(row.keyBytes[row.keyOffset], row.keyBytes[row.keyOffset + 1])))
                    continue;
                writer.addRow(
                        row.keyBytes,
                        row.keyOffset,
                        row.keyLength,
                        row.number,
                        row.valueBytes,
                        row.valueOffset,
                        row.valueLength);
            }
            return writer.finishSegment();
        }
    }

    /** Omits the entries whose segments are not in {@code view}, which includes {@code inputs}. */
    static IndexRun mergeRuns(List<IndexRun> inputs, ArchiveView view, RunFilter filter, Path path, Runnable afterStep)
            throws IOException {
        Map<Long, Integer> slotsBySegmentId = new LinkedHashMap<>();
        try (Closer readers = Closer.create()) {
            var cursors = new RunCursor[inputs.size()];
            for (int i = 0; i < cursors.length; i++) {
                IndexRun run = inputs.get(i);
                int[] newSlots = Arrays.stream(run.segmentIds)
                        .mapToInt(id -> assignSlot(view.findSegment(id), slotsBySegmentId))
                        .toArray();
                cursors[i] = new RunCursor(run, readers.register(new ReadAhead(run)), newSlots);
            }
            try (var writer = new IndexRunWriter(path, Longs.toArray(slotsBySegmentId.keySet()), filter, afterStep)) {
                copyEntries(cursors, writer);
                return writer.finishRun();
            }
        }
    }

    private static int assignSlot(@Nullable Segment segment, Map<Long, Integer> slotsBySegmentId) {
        if (segment == null) return EXPIRED_SLOT;
        return slotsBySegmentId.computeIfAbsent(segment.origin.firstId(), id -> slotsBySegmentId.size());
    }

    /**
     * Each node of the tournament tree is the minimum of its children, and a leaf is half of a cursor's hash plus the cursor's
     * index. The root is 1, node n has the children 2n and 2n + 1, and the leaves are last.
     */
    private static void copyEntries(RunCursor[] cursors, IndexRunWriter writer) throws IOException {
        checkState(cursors.length < CURSOR_MASK, "too many runs: %s", cursors.length);
        long[] tree = new long[2 * cursors.length];
        for (int i = 0; i < cursors.length; i++) tree[cursors.length + i] = advanceCursor(cursors, i);
        for (int node = cursors.length - 1; node > 0; node--) tree[node] = Math.min(tree[2 * node], tree[2 * node + 1]);
        for (long min = tree[1]; min != END_OF_RUN; ) {
            int index = (int) min & CURSOR_MASK;
            int slot = cursors[index].slot;
            if (slot != EXPIRED_SLOT) writer.addEntry((min - index) << 1, slot);
            min = advanceCursor(cursors, index);
            for (int node = cursors.length + index; node > 1; node /= 2) {
                tree[node] = min;
                // The order of two hashes is unpredictable, so the lower one is selected without a branch.
                long difference = tree[node ^ 1] - min;
                min += difference & difference >> 63;
            }
        }
    }

    /** Returns the cursor's next leaf. */
    private static long advanceCursor(RunCursor[] cursors, int index) throws IOException {
        return cursors[index].readNext() ? cursors[index].hash >> 1 | index : END_OF_RUN;
    }

    /** Reads all entries of a run in the order of their hashes. */
    private static final class RunCursor {
        long hash;
        /** The entry's slot in the merged run. */
        int slot;

        private final IndexRun run;
        private final BlockReader reader;
        private final int[] newSlots;
        private long[] page = {};
        private int nextEntryIndex;
        private int nextPageIndex;

        RunCursor(IndexRun run, BlockReader reader, int[] newSlots) {
            this.run = run;
            this.reader = reader;
            this.newSlots = newSlots;
        }

        boolean readNext() throws IOException {
            if (nextEntryIndex == page.length) {
                if (nextPageIndex == run.getPageCount()) return false;
                page = run.readPage(reader, nextPageIndex++);
                nextEntryIndex = 0;
            }
            long entry = page[nextEntryIndex++];
            hash = entry & ~IndexRun.SLOT_MASK;
            slot = newSlots[(int) (entry & IndexRun.SLOT_MASK)];
            return true;
        }
    }
}
