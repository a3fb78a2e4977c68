package io.fenceq.store.raft.consensus.log;

import com.alipay.sofa.jraft.entity.LogEntry;
import io.fenceq.store.raft.consensus.disk.CorruptDataException;
import io.fenceq.store.raft.consensus.disk.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/**
 * One file of consecutive log entries. Only the process that created a segment appends to it, and no entry is ever
 * overwritten: the first index of the next segment defines where this one ends.
 *
 * <p>One thread appends; any thread reads.
 */
public final class LogSegment implements Closeable {
    static final String FILE_SUFFIX = ".segment";
    /** The checksum, the format version, the salt and the first index. */
    public static final int HEADER_BYTES = 24;

    private static final SecureRandom RANDOM = new SecureRandom();

    private final Disk disk;
    private final Path path;
    private final FileChannel file;
    private final long salt;
    private final long firstIndex;
    private long preallocatedBytes;

    // Entry firstIndex + i occupies offsets[i] <= offset < offsets[i + 1], for i < entryCount.
    private int[] offsets = {HEADER_BYTES};
    private int entryCount;

    private LogSegment(Disk disk, Path path, FileChannel file, long salt, long firstIndex) throws IOException {
        this.disk = disk;
        this.path = path;
        this.file = file;
        this.salt = salt;
        this.firstIndex = firstIndex;
        this.preallocatedBytes = file.size();
    }

    static String formatFileName(long firstIndex) {
        return String.format(Locale.ROOT, "%020d%s", firstIndex, FILE_SUFFIX);
    }

    /** Turns {@code source}, whatever it contains, into an empty segment. It replaces one with the same first index. */
    static LogSegment createSegment(Disk disk, Path source, long firstIndex) throws IOException {
        long salt = RANDOM.nextLong();
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
        header.putInt(0).putInt(Disk.FORMAT_VERSION).putLong(salt).putLong(firstIndex);
        header.putInt(0, Disk.computeCrc(header.slice(4, HEADER_BYTES - 4)));
        Path path = source.resolveSibling(formatFileName(firstIndex));
        FileChannel file =
                FileChannel.open(source, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
        try {
            Disk.writeFully(file, header.flip(), 0);
            disk.syncFile(file);
            disk.renameFile(source, path);
            return new LogSegment(disk, path, file, salt, firstIndex);
        } catch (IOException e) {
            file.close();
            throw e;
        }
    }

    /** Opens an existing segment. It has no entries until {@link #recoverEntries}. */
    static LogSegment openSegment(Disk disk, Path path) throws IOException {
        FileChannel file = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE);
        try {
            ByteBuffer header = Disk.readBytes(file, 0, HEADER_BYTES);
            if (header.remaining() < HEADER_BYTES || header.getInt() != Disk.computeCrc(header)) {
                throw new CorruptDataException("The header of " + path + " fails its checksum");
            }
            Disk.checkVersion(path, header.getInt());
            return new LogSegment(disk, path, file, header.getLong(), header.getLong());
        } catch (IOException e) {
            file.close();
            throw e;
        }
    }

    /**
     * Verifies the entries before {@code endIndex} and passes each to {@code visitor}.
     *
     * @param endIndex the first index of the next segment, or {@link Long#MAX_VALUE} for the last segment, whose torn
     *     tail is dropped
     */
    void recoverEntries(long endIndex, Consumer<LogEntry> visitor) throws IOException {
        ByteBuffer bytes = Disk.readBytes(file, 0, Math.toIntExact(file.size()));
        int syncedOffset = HEADER_BYTES;
        while (getEndIndex() < endIndex) {
            LogRecord record = LogRecord.parseHeader(bytes, getEndOffset(), salt);
            LogEntry entry = record == null ? null : record.parseEntry(bytes, getEndOffset());
            if (record == null || entry == null || record.index() != getEndIndex()) {
                if (endIndex != Long.MAX_VALUE || wasSyncedBeyond(bytes, getEndOffset())) {
                    throw createCorruptEntryException(getEndIndex());
                }
                // After a failed fsync the page cache can hold a batch that the disk lacks, so write it again.
                Disk.writeFully(
                        file,
                        bytes.limit(Math.min(getEndOffset(), bytes.limit())).position(syncedOffset),
                        syncedOffset);
                disk.syncFile(file);
                return;
            }
            syncedOffset = record.syncedOffset();
            addEntry(record.getTotalBytes());
            visitor.accept(entry);
        }
    }

    /** Tells a corrupt record from a torn write: only the former has a later record that proves its fsync. */
    private boolean wasSyncedBeyond(ByteBuffer bytes, int invalidOffset) {
        for (int offset = invalidOffset; offset < bytes.limit(); offset += LogRecord.ALIGNMENT_BYTES) {
            LogRecord record = LogRecord.parseHeader(bytes, offset, salt);
            if (record != null && record.syncedOffset() > invalidOffset) {
                return true;
            }
        }
        return false;
    }

    /** Writes {@code entries} through {@code buffer}, with one fsync. */
    void appendEntries(List<LogEntry> entries, ByteBuffer buffer) throws IOException {
        int syncedOffset = getEndOffset();
        int bufferOffset = syncedOffset;
        buffer.clear();
        for (LogEntry entry : entries) {
            ByteBuffer payload = LogRecord.encodePayload(entry);
            LogRecord record = new LogRecord(
                    salt,
                    entry.getId().getIndex(),
                    entry.getId().getTerm(),
                    syncedOffset,
                    entry.getType().getNumber(),
                    payload.remaining(),
                    Disk.computeCrc(payload));
            if (buffer.remaining() < LogRecord.HEADER_BYTES) {
                bufferOffset = writeBuffer(buffer, bufferOffset);
            }
            record.writeHeader(buffer);
            while (payload.remaining() > buffer.remaining()) {
                int length = buffer.remaining();
                buffer.put(payload.slice(payload.position(), length));
                payload.position(payload.position() + length);
                bufferOffset = writeBuffer(buffer, bufferOffset);
            }
            buffer.put(payload);
            buffer.position(buffer.position() + (-buffer.position() & (LogRecord.ALIGNMENT_BYTES - 1)));
            addEntry(record.getTotalBytes());
        }
        int endOffset = writeBuffer(buffer, bufferOffset);
        disk.syncFile(file);
        new LogRecord(salt, 0, 0, endOffset, LogRecord.SYNC_RECORD, 0, 0).writeHeader(buffer);
        writeBuffer(buffer, endOffset);
    }

    private int writeBuffer(ByteBuffer buffer, int offset) throws IOException {
        int endOffset = offset + buffer.position();
        Disk.writeFully(file, buffer.flip(), offset);
        buffer.clear();
        return endOffset;
    }

    LogEntry readEntry(long index) throws IOException {
        int offset = getOffset(index);
        ByteBuffer bytes = Disk.readBytes(file, offset, getOffset(index + 1) - offset);
        LogRecord record = LogRecord.parseHeader(bytes, 0, salt);
        LogEntry entry = record == null || record.index() != index ? null : record.parseEntry(bytes, 0);
        if (entry == null) {
            throw createCorruptEntryException(index);
        }
        return entry;
    }

    private CorruptDataException createCorruptEntryException(long index) {
        return new CorruptDataException(
                "Log entry " + index + " at offset " + getOffset(index) + " of " + path + " fails its checksum");
    }

    private synchronized void addEntry(int totalBytes) {
        if (entryCount + 1 == offsets.length) {
            offsets = Arrays.copyOf(offsets, 2 * offsets.length);
        }
        offsets[entryCount + 1] = offsets[entryCount] + totalBytes;
        entryCount++;
    }

    /** Forgets the entries from {@code endIndex} on. The segment must not be appended to afterwards. */
    synchronized void forgetEntriesFrom(long endIndex) {
        entryCount = (int) Math.min(entryCount, endIndex - firstIndex);
    }

    /** Returns the offset of the entry at {@code index}, limited to the range of this segment. */
    synchronized int getOffset(long index) {
        return offsets[(int) Math.max(0, Math.min(index - firstIndex, entryCount))];
    }

    synchronized int getEndOffset() {
        return offsets[entryCount];
    }

    synchronized long getEndIndex() {
        return firstIndex + entryCount;
    }

    long getSalt() {
        return salt;
    }

    long getFirstIndex() {
        return firstIndex;
    }

    long getPreallocatedBytes() {
        return preallocatedBytes;
    }

    /** Lowers the size that the manifest records if most of the file is unused. The segment must not be appended to afterwards. */
    void releaseUnusedBytes() {
        long usedBytes = (long) getEndOffset() + LogRecord.HEADER_BYTES; // Includes the sync record.
        if (usedBytes < preallocatedBytes / 2) preallocatedBytes = usedBytes;
    }

    /** Requires that the manifest has the size from {@link #releaseUnusedBytes}. */
    void truncateFile() throws IOException {
        file.truncate(preallocatedBytes);
    }

    Path getPath() {
        return path;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
