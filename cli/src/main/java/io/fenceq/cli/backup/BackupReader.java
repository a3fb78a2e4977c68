package io.fenceq.cli.backup;

import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import com.google.common.io.ByteStreams;
import io.fenceq.store.MutationReader;
import io.fenceq.store.Mutations;
import io.fenceq.store.Store;
import io.fenceq.store.raft.rpc.ReplicaSet;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;

/** Reads the format that {@link BackupWriter} describes. */
final class BackupReader {
    private static final int CHECKSUM_BYTES = 32;

    record Header(Instant createdAt, int shardCount) {}

    interface Visitor {
        default void visitRow(int shard, byte[] key, byte[] value, long expiresAtMillis)
                throws IOException, InterruptedException {}

        /** Only a continuous backup has deletes. */
        default void deleteRow(int shard, byte[] key) throws IOException, InterruptedException {}

        /** Follows the shard's rows. */
        default void finishShard(int shard, long epoch, long shardTimeMillis)
                throws IOException, InterruptedException {}
    }

    private BackupReader() {}

    static Header readHeader(Path file) throws IOException {
        try (var input = new DataInputStream(Files.newInputStream(file))) {
            return readHeader(file, input);
        }
    }

    /** Checks the version and the checksum, without parsing a row. */
    static void verifyChecksum(Path file) throws IOException {
        try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
            var hashing = new HashingInputStream(
                    Hashing.sha256(), ByteStreams.limit(input, Math.max(0, Files.size(file) - CHECKSUM_BYTES)));
            readHeader(file, new DataInputStream(hashing));
            ByteStreams.exhaust(hashing);
            checkChecksum(file, hashing, input);
        }
    }

    /** Throws after the last shard if the checksum differs, so the caller must not rely on a row before it returns. */
    static Header readFile(Path file, Visitor visitor) throws IOException, InterruptedException {
        try (InputStream fileInput = new BufferedInputStream(Files.newInputStream(file))) {
            var hashing = new HashingInputStream(Hashing.sha256(), fileInput);
            var input = new DataInputStream(hashing);
            Header header = readHeader(file, input);
            for (int i = 0; i < header.shardCount(); i++) {
                int shard = input.readInt();
                for (int length; (length = input.readInt()) != 0; ) {
                    if (length < 0 || length > Store.MAX_REQUEST_BYTES) throw createDamageError(file);
                    readRows(shard, new Mutations(input.readNBytes(length)), visitor);
                }
                visitor.finishShard(shard, input.readLong(), input.readLong());
            }
            checkChecksum(file, hashing, fileInput);
            return header;
        } catch (EOFException e) {
            throw createDamageError(file);
        }
    }

    private static Header readHeader(Path file, DataInputStream input) throws IOException {
        try {
            if (input.readLong() != BackupWriter.MAGIC) throw new IOException(file + " is not a fenceq backup");
            int version = input.readInt();
            if (version != BackupWriter.FORMAT_VERSION) {
                throw new IOException(file + " has backup format version " + version
                        + ", but this release reads only version " + BackupWriter.FORMAT_VERSION);
            }
            var header = new Header(Instant.ofEpochMilli(input.readLong()), input.readInt());
            if (header.shardCount() < 1 || header.shardCount() > ReplicaSet.IDENTITY_SHARD)
                throw createDamageError(file);
            return header;
        } catch (EOFException e) {
            throw createDamageError(file);
        }
    }

    static void readRows(int shard, Mutations rows, Visitor visitor) throws IOException, InterruptedException {
        byte[] encoded = rows.getEncoded();
        for (var row = new MutationReader(encoded, 0, encoded.length); row.readNext(); ) {
            byte[] key = Arrays.copyOfRange(encoded, row.getKeyOffset(), row.getKeyOffset() + row.getKeyLength());
            if (row.isDelete()) {
                visitor.deleteRow(shard, key);
                continue;
            }
            visitor.visitRow(
                    shard,
                    key,
                    Arrays.copyOfRange(encoded, row.getValueOffset(), row.getValueOffset() + row.getValueLength()),
                    row.getExpiresAtMillis());
        }
    }

    private static void checkChecksum(Path file, HashingInputStream content, InputStream remainder) throws IOException {
        if (!Arrays.equals(content.hash().asBytes(), remainder.readNBytes(CHECKSUM_BYTES + 1))) {
            throw createDamageError(file);
        }
    }

    private static IOException createDamageError(Path file) {
        return new IOException(file + " is damaged or truncated: its checksum does not match");
    }
}
