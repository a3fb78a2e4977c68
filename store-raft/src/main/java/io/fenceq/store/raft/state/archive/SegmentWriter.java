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
@SuppressWarnings("ByteBufferBackingArray")
final class SegmentWriter implements Closeable {
    private static final int FIXED_FOOTER_BYTES = 48;

    private final Path path;
    private final Segment.Origin origin;
    private final BlockWriter file;

    /** The leaf first. None is empty between calls, once it has had an entry. */
    private final List<RowBlock.Builder> levels = new ArrayList<>();

    private final Map<Integer, Long> maxExpiryByShard = new TreeMap<>();
    private int shard = -1;
    private long maxExpiryMillis;

    SegmentWriter(Path path, Segment.Origin origin, Runnable afterStep) throws IOException {
        this.path = path;
        this.origin = origin;
        file = new BlockWriter(path, afterStep);
    }

    void addRow(byte[] key, int keyLength, long expiresAtMillis, byte[] value, int valueOffset, int valueLength)
            throws IOException {
        if (Archive.decodeShard(key) != shard || expiresAtMillis > maxExpiryMillis) {
            shard = Archive.decodeShard(key);
            maxExpiryMillis = expiresAtMillis;
            maxExpiryByShard.put(shard, expiresAtMillis);
        }
        prepareBlock(0).addEntry(key, keyLength, expiresAtMillis, value, valueOffset, valueLength);
    }

    Segment finishSegment() throws IOException {
        for (int level = 0; level < levels.size() - 1; level++) writeBlock(level);
        ByteBuffer root = levels.get(levels.size() - 1).output;
        ByteBuffer footer = ByteBuffer.allocate(
                        FIXED_FOOTER_BYTES + maxExpiryByShard.size() * (Character.BYTES + Long.BYTES))
                .putLong(origin.firstId())
                .putLong(origin.lastId())
                .putInt(origin.mergeCount())
                .putLong(origin.startWallMillis())
                .putInt(levels.size())
                .putLong(file.getOffset())
                .putInt(root.position())
                .putInt(maxExpiryByShard.size());
        maxExpiryByShard.forEach(
                (index, expiryMillis) -> footer.putShort(index.shortValue()).putLong(expiryMillis));
        file.writeBlock(root.array(), root.position());
        file.finishFile(footer);
        return new Segment(path);
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private RowBlock.Builder prepareBlock(int level) throws IOException {
        if (level == levels.size()) levels.add(new RowBlock.Builder());
        if (levels.get(level).isFull()) writeBlock(level);
        return levels.get(level);
    }

    private void writeBlock(int level) throws IOException {
        RowBlock.Builder block = levels.get(level);
        long offset = file.getOffset();
        byte[] length = Ints.toByteArray(block.output.position());
        file.writeBlock(block.output.array(), block.output.position());
        prepareBlock(level + 1).addEntry(block.lastKey, block.lastKeyLength, offset, length, 0, length.length);
        block.clear();
    }
}
