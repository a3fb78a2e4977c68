package io.fenceq.store.raft.state.archive;

import com.google.common.primitives.Ints;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Builds a {@link Segment} from at least one row, in key order. It keeps one block per level of the tree in memory. */
@SuppressWarnings("ByteBufferBackingArray") // A block starts at index 0 of its array.
final class SegmentWriter implements Closeable {
    private static final int FIXED_FOOTER_BYTES = 68;

    private final Path path;
    private final Segment.Origin origin;
    private final BlockWriter file;

    private final ColumnBlock.Builder leaf = new ColumnBlock.Builder();

    /** The parent of the leaves first. No block is empty between calls, once it has had an entry. */
    private final List<PrefixBlock.Builder> innerBlocks = new ArrayList<>();

    private final Map<Integer, Long> maxExpiryByShard = new TreeMap<>();
    private ScanPositions scanPositions = ScanPositions.NONE;
    private int shard = -1;
    private long maxExpiryMillis;

    SegmentWriter(Path path, Segment.Origin origin, Runnable afterStep) throws IOException {
        this.path = path;
        this.origin = origin;
        file = new BlockWriter(path, afterStep);
    }

    void addRow(
            byte[] key,
            int keyOffset,
            int keyLength,
            long expiresAtMillis,
            byte[] value,
            int valueOffset,
            int valueLength)
            throws IOException {
        if (Archive.decodeShard(key, keyOffset) != shard || expiresAtMillis > maxExpiryMillis) {
            shard = Archive.decodeShard(key, keyOffset);
            maxExpiryMillis = expiresAtMillis;
            maxExpiryByShard.put(shard, expiresAtMillis);
        }
        if (Archive.isScanned(key, keyOffset)) scanPositions = scanPositions.includeKey(key, keyOffset, keyLength);
        if (leaf.isFull()) writeLeaf();
        leaf.addRow(key, keyOffset, keyLength, expiresAtMillis, value, valueOffset, valueLength);
    }

    Segment finishSegment() throws IOException {
        if (!innerBlocks.isEmpty()) writeLeaf();
        for (int index = 0; index < innerBlocks.size() - 1; index++) writeInnerBlock(index);
        ByteBuffer root = innerBlocks.isEmpty() ? leaf.finishBlock() : innerBlocks.get(innerBlocks.size() - 1).output;
        ByteBuffer footer = ByteBuffer.allocate(
                        FIXED_FOOTER_BYTES + maxExpiryByShard.size() * (Character.BYTES + Long.BYTES))
                .putLong(origin.firstId())
                .putLong(origin.lastId())
                .putInt(origin.mergeCount())
                .putLong(origin.startWallMillis())
                .putInt(1 + innerBlocks.size())
                .putLong(file.getOffset())
                .putInt(root.position())
                .putInt(maxExpiryByShard.size());
        maxExpiryByShard.forEach(
                (index, expiryMillis) -> footer.putShort(index.shortValue()).putLong(expiryMillis));
        footer.putInt(Segment.FORMAT_VERSION).putLong(scanPositions.min()).putLong(scanPositions.max());
        file.writeBlock(root.array(), root.position());
        file.finishFile(footer);
        return new Segment(path);
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private void writeLeaf() throws IOException {
        writeChild(leaf.getLastKey(), leaf.finishBlock(), 0);
    }

    private void writeInnerBlock(int index) throws IOException {
        PrefixBlock.Builder block = innerBlocks.get(index);
        writeChild(block.lastKey, block.output, index + 1);
        block.clear();
    }

    private void writeChild(byte[] lastKey, ByteBuffer block, int parentIndex) throws IOException {
        long offset = file.getOffset();
        file.writeBlock(block.array(), block.position());
        if (parentIndex == innerBlocks.size()) innerBlocks.add(new PrefixBlock.Builder());
        if (innerBlocks.get(parentIndex).isFull()) writeInnerBlock(parentIndex);
        innerBlocks.get(parentIndex).addEntry(lastKey, offset, Ints.toByteArray(block.position()));
    }
}
