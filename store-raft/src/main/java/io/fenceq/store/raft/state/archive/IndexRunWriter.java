package io.fenceq.store.raft.state.archive;

import static com.google.common.base.Preconditions.checkState;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.stream.IntStream;

/** Builds an {@link IndexRun} and its filter from entries in the order of their hashes. It omits repeated entries. */
final class IndexRunWriter implements Closeable {
    private final Path path;
    private final BlockWriter file;
    private final long[] segmentIds;
    private final long[] entryCountsBySlot;
    private final long[] lastHashesBySlot;
    private final ByteBuffer page = ByteBuffer.allocate(IndexRun.PAGE_CONTENT_BYTES);
    private final long[] pageEntries = new long[IndexRun.MAX_ENTRIES_PER_PAGE];
    private final IntStream.Builder fences = IntStream.builder();
    private RunFilter filter;
    private int pageEntryCount;

    /** Takes ownership of {@code filter}, which is empty. */
    IndexRunWriter(Path path, long[] segmentIds, RunFilter filter, Runnable afterStep) throws IOException {
        checkState(segmentIds.length <= IndexRun.SLOT_MASK, "too many segments: %s", segmentIds.length);
        this.path = path;
        this.segmentIds = segmentIds;
        this.filter = filter;
        entryCountsBySlot = new long[segmentIds.length];
        lastHashesBySlot = new long[segmentIds.length];
        file = new BlockWriter(path, afterStep);
    }

    void addEntry(long hash, int slot) throws IOException {
        if (lastHashesBySlot[slot] == hash && entryCountsBySlot[slot] > 0) return;
        lastHashesBySlot[slot] = hash;
        entryCountsBySlot[slot]++;
        pageEntries[pageEntryCount++] = hash | slot;
        if (pageEntryCount == pageEntries.length) writePage();
    }

    IndexRun finishRun() throws IOException {
        if (pageEntryCount > 0) writePage();
        int pageCount = Math.toIntExact(file.getOffset() / IndexRun.PAGE_BYTES);
        ByteBuffer footer = ByteBuffer.allocate((1 + pageCount) * Integer.BYTES + 2 * segmentIds.length * Long.BYTES);
        footer.putInt(segmentIds.length);
        for (int slot = 0; slot < segmentIds.length; slot++)
            footer.putLong(segmentIds[slot]).putLong(entryCountsBySlot[slot]);
        fences.build().forEach(footer::putInt);
        file.finishFile(footer);
        var run = new IndexRun(path);
        run.filter = filter;
        filter = RunFilter.NONE;
        return run;
    }

    @Override
    public void close() throws IOException {
        filter.releaseMemory();
        file.close();
    }

    private void writePage() throws IOException {
        fences.add(IndexRun.getFence(pageEntries[0]));
        filter.addEntries(pageEntries, pageEntryCount);
        page.clear().putInt(pageEntryCount).asLongBuffer().put(pageEntries, 0, pageEntryCount);
        file.writeBlock(page.array(), page.capacity());
        pageEntryCount = 0;
    }
}
