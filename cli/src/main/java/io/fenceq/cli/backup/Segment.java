package io.fenceq.cli.backup;

import com.google.common.hash.Hashing;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Mutations;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * One file of a continuous backup. Numbers are big-endian, and times are in Unix milliseconds.
 *
 * <pre>
 * file   = header, length (4), deflated FollowerState, (shard (4), length (4), Mutations)*, SHA-256
 * header = magic (8), version (4), file size (4), number (8), previous checksum (8), shard count (4), base number (8),
 *          start and end of the cut or zeros (8 each), CRC-32C (4)
 * </pre>
 *
 * @param records pages of rows and commits, in the order in which they apply
 */
record Segment(SegmentHeader header, FollowerState state, List<ShardMutations> records) {
    /** "FENCEQCB". */
    private static final long MAGIC = 0x46454e4345514342L;

    private static final int FORMAT_VERSION = 2;
    private static final int MIN_FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 64;
    private static final int CHECKSUM_BYTES = 32;

    record ShardMutations(int shard, Mutations mutations) {}

    /** What is known of a file without reading all of it. {@code checksum} has the first 8 bytes of the stored one. */
    record Summary(SegmentHeader header, long checksum) {}

    /** Returns the lease that each shard has in the source after this segment. */
    SortedMap<Integer, LeaseRecord> collectLeases() {
        return state.shards.collectLeases(header.shardCount());
    }

    /** Passes on the mutations, except for the format rows of an unfinished restore into the source, which later ones replace. */
    void readRows(BackupReader.Visitor visitor) throws IOException, InterruptedException {
        BackupReader.Visitor filter = new BackupReader.Visitor() {
            @Override
            public void visitRow(int shard, byte[] key, byte[] value, long expiresAtMillis)
                    throws IOException, InterruptedException {
                if (!SourceFormats.isUnfinishedRow(key, value)) visitor.visitRow(shard, key, value, expiresAtMillis);
            }

            @Override
            public void deleteRow(int shard, byte[] key) throws IOException, InterruptedException {
                visitor.deleteRow(shard, key);
            }
        };
        for (ShardMutations record : records) BackupReader.readRows(record.shard(), record.mutations(), filter);
    }

    byte[] encode() throws IOException {
        var compressedState = new ByteArrayOutputStream();
        try (var deflater = new DeflaterOutputStream(compressedState)) {
            deflater.write(state.encode());
        }
        int fileBytes = HEADER_BYTES + Integer.BYTES + compressedState.size() + CHECKSUM_BYTES;
        for (ShardMutations record : records)
            fileBytes += 2 * Integer.BYTES + record.mutations().getByteCount();
        SegmentHeader.Cut cut = header.cut();
        ByteBuffer output = ByteBuffer.allocate(fileBytes);
        output.putLong(MAGIC).putInt(FORMAT_VERSION).putInt(fileBytes);
        output.putLong(header.number()).putLong(header.previousChecksum());
        output.putInt(header.shardCount()).putLong(header.baseNumber());
        output.putLong(cut == null ? 0 : cut.start().toEpochMilli());
        output.putLong(cut == null ? 0 : cut.end().toEpochMilli());
        output.putInt(computeHeaderCrc(output.array()));
        output.putInt(compressedState.size()).put(compressedState.toByteArray());
        for (ShardMutations record : records) {
            Mutations mutations = record.mutations();
            mutations.copyTo(
                    output.putInt(record.shard())
                            .putInt(mutations.getByteCount())
                            .array(),
                    output.position());
            output.position(output.position() + mutations.getByteCount());
        }
        return output.put(computeChecksum(output.array())).array();
    }

    /** Checks the header and the size of {@code file}. */
    static Summary readSummary(Path file) throws IOException {
        try (var input = new RandomAccessFile(file.toFile(), "r")) {
            byte[] start = new byte[(int) Math.min(HEADER_BYTES, input.length())];
            input.readFully(start);
            SegmentHeader header = decodeHeader(file, start, input.length());
            input.seek(input.length() - CHECKSUM_BYTES);
            return new Summary(header, input.readLong());
        }
    }

    /** Reads and checks all of {@code file}. */
    static Segment readFile(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        SegmentHeader header = decodeHeader(file, bytes, bytes.length);
        int contentBytes = bytes.length - CHECKSUM_BYTES;
        if (!Arrays.equals(computeChecksum(bytes), Arrays.copyOfRange(bytes, contentBytes, bytes.length)))
            throw createDamageError(file);
        ByteBuffer input = ByteBuffer.wrap(bytes, HEADER_BYTES, contentBytes - HEADER_BYTES);
        int stateBytes = input.getInt();
        FollowerState state;
        try (var inflater = new InflaterInputStream(new ByteArrayInputStream(bytes, input.position(), stateBytes))) {
            state = FollowerState.decode(inflater.readAllBytes(), input.getInt(Long.BYTES));
        }
        input.position(input.position() + stateBytes);
        List<ShardMutations> records = new ArrayList<>();
        while (input.hasRemaining()) {
            int shard = input.getInt();
            int byteCount = input.getInt();
            records.add(new ShardMutations(shard, new Mutations(bytes, input.position(), byteCount)));
            input.position(input.position() + byteCount);
        }
        return new Segment(header, state, records);
    }

    private static SegmentHeader decodeHeader(Path file, byte[] bytes, long actualFileBytes) throws IOException {
        if (bytes.length < HEADER_BYTES) throw createDamageError(file);
        ByteBuffer input = ByteBuffer.wrap(bytes);
        if (input.getLong() != MAGIC) throw new IOException(file + " is not a file of a continuous fenceq backup");
        int version = input.getInt();
        if (version < MIN_FORMAT_VERSION || version > FORMAT_VERSION) {
            throw new IOException(file + " has format version " + version + ", but this release reads only versions "
                    + MIN_FORMAT_VERSION + " to " + FORMAT_VERSION);
        }
        if (input.getInt(HEADER_BYTES - Integer.BYTES) != computeHeaderCrc(bytes) || input.getInt() != actualFileBytes)
            throw createDamageError(file);
        return new SegmentHeader(input.getLong(), input.getLong(), input.getInt(), input.getLong(), decodeCut(input));
    }

    private static SegmentHeader.@Nullable Cut decodeCut(ByteBuffer input) {
        var cut = new SegmentHeader.Cut(Instant.ofEpochMilli(input.getLong()), Instant.ofEpochMilli(input.getLong()));
        return cut.end().equals(Instant.EPOCH) ? null : cut;
    }

    private static int computeHeaderCrc(byte[] file) {
        return Hashing.crc32c().hashBytes(file, 0, HEADER_BYTES - Integer.BYTES).asInt();
    }

    private static byte[] computeChecksum(byte[] file) {
        return Hashing.sha256().hashBytes(file, 0, file.length - CHECKSUM_BYTES).asBytes();
    }

    private static IOException createDamageError(Path file) {
        return new IOException(file + " is damaged or truncated: its checksum does not match");
    }
}
