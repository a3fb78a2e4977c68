package io.fenceq.store.raft.state.archive;

import io.fenceq.store.LeaseRules;
import io.fenceq.store.MutationReader;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/** Writes new rows, which arrive in key order, as one segment per lifetime class and one index run. */
public final class ArchiveBatch implements Closeable {
    private final Archive archive;
    private final List<SegmentWriter> writers = new ArrayList<>();
    private final LongStream.Builder segmentIds = LongStream.builder();
    private final int[] slotsByLifetimeClass = new int[Long.SIZE];
    private final byte[] key = new byte[RowReader.MAX_KEY_BYTES];
    private final long[] entries;
    private int entryCount;

    public ArchiveBatch(Archive archive, int maxRowCount) {
        entries = new long[maxRowCount];
        this.archive = archive;
        Arrays.fill(slotsByLifetimeClass, -1);
    }

    /** Adds the current mutation of {@code put}, which reads {@code source}, unless its row has expired. */
    public void addRow(int shard, long shardTimeMillis, byte[] source, MutationReader put) throws IOException {
        long expiresAtMillis = put.getExpiresAtMillis();
        if (LeaseRules.isExpired(expiresAtMillis, shardTimeMillis)) return;
        int slot = getSlot(Segment.getLifetimeClass(expiresAtMillis - shardTimeMillis));
        int keyLength = Archive.SHARD_BYTES + put.getKeyLength();
        key[0] = (byte) (shard >> Byte.SIZE);
        key[1] = (byte) shard;
        System.arraycopy(source, put.getKeyOffset(), key, Archive.SHARD_BYTES, put.getKeyLength());
        writers.get(slot)
                .addRow(key, 0, keyLength, expiresAtMillis, source, put.getValueOffset(), put.getValueLength());
        entries[entryCount++] = Archive.hashKey(key, keyLength) | slot;
    }

    /** Makes the files durable and adds them to the archive, on the writer thread. */
    public void commitRows() throws IOException {
        if (writers.isEmpty()) return;
        List<ArchiveFile> files = new ArrayList<>();
        for (SegmentWriter writer : writers) files.add(writer.finishSegment());
        RadixSort.sortRange(entries, 0, entryCount);
        var filter = new RunFilter(entryCount, RunFilter.MAX_BITS_PER_ENTRY);
        try (var index = new IndexRunWriter(
                archive.createPath(IndexRun.EXTENSION), segmentIds.build().toArray(), filter, () -> {})) {
            for (int i = 0; i < entryCount; i++)
                index.addEntry(entries[i] & ~IndexRun.SLOT_MASK, (int) (entries[i] & IndexRun.SLOT_MASK));
            files.add(index.finishRun());
        }
        archive.replaceFiles(List.of(), files);
    }

    @Override
    public void close() throws IOException {
        for (SegmentWriter writer : writers) writer.close();
    }

    private int getSlot(int lifetimeClass) throws IOException {
        if (slotsByLifetimeClass[lifetimeClass] < 0) {
            Path path = archive.createPath(Segment.EXTENSION);
            var origin = Segment.Origin.create(lifetimeClass, Archive.getFileNumber(path));
            slotsByLifetimeClass[lifetimeClass] = writers.size();
            writers.add(new SegmentWriter(path, origin, () -> {}));
            segmentIds.add(origin.firstId());
        }
        return slotsByLifetimeClass[lifetimeClass];
    }
}
