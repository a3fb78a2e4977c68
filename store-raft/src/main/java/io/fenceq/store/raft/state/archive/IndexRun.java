package io.fenceq.store.raft.state.archive;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * A sorted part of the index from key hashes to segments. An entry has 48 bits of a hash, and 16 bits that select one of
 * {@link #segmentIds}. The index only names the segments that may hold a key; their rows have the whole keys.
 */
final class IndexRun extends ArchiveFile {
    static final String EXTENSION = ".index";
    static final int SLOT_BITS = 16;
    static final long SLOT_MASK = (1 << SLOT_BITS) - 1;
    static final int PAGE_BYTES = 4096;

    /** A page is the number of its entries, the entries, and the checksum. */
    static final int PAGE_CONTENT_BYTES = PAGE_BYTES - CHECKSUM_BYTES;

    static final int MAX_ENTRIES_PER_PAGE = PAGE_CONTENT_BYTES / Long.BYTES;

    final long[] segmentIds;
    final long[] entryCountsBySlot;
    final long entryCount;

    /** Replaced by {@link Archive#replaceFilter}. */
    volatile RunFilter filter = RunFilter.NONE;

    /** The high half of each page's first entry, which takes 0.008 bytes of memory per entry. */
    private final int[] fences;

    IndexRun(Path path) throws IOException {
        super(path);
        ByteBuffer footer = readFooter();
        segmentIds = new long[footer.getInt()];
        entryCountsBySlot = new long[segmentIds.length];
        for (int slot = 0; slot < segmentIds.length; slot++) {
            segmentIds[slot] = footer.getLong();
            entryCountsBySlot[slot] = footer.getLong();
        }
        entryCount = Arrays.stream(entryCountsBySlot).sum();
        fences = new int[footer.remaining() / Integer.BYTES];
        footer.asIntBuffer().get(fences);
    }

    static int getFence(long entry) {
        return (int) (entry >> Integer.SIZE);
    }

    long getFenceBytes() {
        return (long) fences.length * Integer.BYTES;
    }

    /** Passes on the segment ID of each entry with {@code hash}. That nearly always reads one page. */
    void findSegmentIds(long hash, LongConsumer consumer) throws IOException {
        int fence = getFence(hash);
        int found = Arrays.binarySearch(fences, fence);
        int pageIndex = Math.max(0, found >= 0 ? found : -found - 2);
        while (pageIndex > 0 && fences[pageIndex] == fence) pageIndex--;
        for (; pageIndex < fences.length && fences[pageIndex] <= fence; pageIndex++) {
            for (long entry : readPage(this, pageIndex)) {
                if ((entry & ~SLOT_MASK) == hash) consumer.accept(segmentIds[(int) (entry & SLOT_MASK)]);
                else if (entry > hash) return;
            }
        }
    }

    @Override
    void verifyBlocks() throws IOException {
        for (int pageIndex = 0; pageIndex < fences.length; pageIndex++) readPage(this, pageIndex);
    }

    int getPageCount() {
        return fences.length;
    }

    /** Returns at least one entry, in the order of the hashes. {@code reader} reads this file. */
    @CanIgnoreReturnValue
    long[] readPage(BlockReader reader, int pageIndex) throws IOException {
        ByteBuffer page = reader.readBlock((long) pageIndex * PAGE_BYTES, PAGE_CONTENT_BYTES);
        long[] entries = new long[page.getInt()];
        page.asLongBuffer().get(entries);
        return entries;
    }
}
