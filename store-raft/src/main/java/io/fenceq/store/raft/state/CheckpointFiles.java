package io.fenceq.store.raft.state;

import com.google.common.primitives.Longs;
import io.fenceq.store.Store;
import io.fenceq.store.raft.consensus.disk.Disk;
import io.fenceq.store.raft.state.archive.Archive;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** Verifies a RocksDB checkpoint. */
final class CheckpointFiles {
    // From RocksDB's db/blob/blob_log_format.h and util/crc32c.h. Its Java API cannot read a blob file.
    private static final int BLOB_MAGIC_NUMBER = 2395959;
    private static final int BLOB_FORMAT_VERSION = 1;
    private static final int BLOB_FILE_HEADER_BYTES = 30;
    private static final int BLOB_FILE_FOOTER_BYTES = 32;
    private static final int BLOB_HEADER_BYTES = 32;
    private static final int CRC_MASK_ROTATION = 15;
    private static final int CRC_MASK_DELTA = 0xa282ead8;

    /** Keeps the verification from loading the index of every table. */
    private static final int MAX_OPEN_FILES = 64;

    private CheckpointFiles() {}

    /** Opens the database without changing it, which checks its manifest and that each of its files exists. */
    static void verifyDatabase(Path directory, long minAppliedIndex) throws IOException {
        try (DBOptions options = new DBOptions().setMaxOpenFiles(MAX_OPEN_FILES);
                ColumnFamilyOptions familyOptions = new ColumnFamilyOptions();
                ReadOptions readOptions = new ReadOptions()) {
            List<ColumnFamilyDescriptor> descriptors = Stream.concat(
                            Stream.of(RocksDB.DEFAULT_COLUMN_FAMILY),
                            Stream.of(RowFamily.values()).map(RowDatabase::getFamilyName))
                    .map(name -> new ColumnFamilyDescriptor(name, familyOptions))
                    .toList();
            // Closing the database closes its column family handles.
            try (RocksDB database =
                    RocksDB.openReadOnly(options, directory.toString(), descriptors, new ArrayList<>())) {
                long appliedIndex = Metadata.readFrom(database, readOptions).appliedIndex();
                // RocksDB takes some damage to the manifest's last records for a torn write, and opens an older state.
                if (appliedIndex < minAppliedIndex) {
                    throw new RocksDBException(
                            "its MANIFEST ends at appliedIndex=" + appliedIndex + ", before " + minAppliedIndex);
                }
            }
        } catch (RocksDBException e) {
            throw new IOException("the checkpoint in " + directory + " is corrupt: " + e.getMessage(), e);
        }
    }

    /** Checks every block of a table, blob or archive file. */
    static void verifyFile(Path file) throws IOException {
        Archive.verifyFile(file);
        if (file.toString().endsWith(".blob")) verifyBlobFile(file);
        if (!file.toString().endsWith(".sst")) return;
        try (Options options = new Options();
                SstFileReader reader = new SstFileReader(options)) {
            reader.open(file.toString());
            reader.verifyChecksum();
        } catch (RocksDBException e) {
            throw new IOException(file + " is corrupt: " + e.getMessage(), e);
        }
    }

    /** A record's header begins with the lengths of its key and value, and ends with its own checksum and theirs. */
    private static void verifyBlobFile(Path file) throws IOException {
        long endOffset = Files.size(file) - BLOB_FILE_FOOTER_BYTES;
        try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
            // The file's header has no checksum. Without compression and expiry, only its first three fields are not 0.
            ByteBuffer expectedHeader = ByteBuffer.allocate(BLOB_FILE_HEADER_BYTES)
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .putInt(BLOB_MAGIC_NUMBER)
                    .putInt(BLOB_FORMAT_VERSION)
                    .putInt(1 + List.of(RowFamily.values()).indexOf(RowFamily.SCANNED))
                    .rewind();
            checkIntact(readBytes(input, BLOB_FILE_HEADER_BYTES).equals(expectedHeader), file, 0);
            for (long offset = BLOB_FILE_HEADER_BYTES; offset < endOffset; ) {
                ByteBuffer header = readBytes(input, BLOB_HEADER_BYTES);
                long length = header.getLong() + header.getLong();
                ByteBuffer record = readBytes(input, (int) Longs.constrainToRange(length, 0, Store.MAX_REQUEST_BYTES));
                checkIntact(
                        hasChecksumAt(header, BLOB_HEADER_BYTES - 2 * Integer.BYTES)
                                && record.remaining() == length
                                && computeMaskedCrc(record) == header.getInt(BLOB_HEADER_BYTES - Integer.BYTES),
                        file,
                        offset);
                offset += BLOB_HEADER_BYTES + length;
            }
            ByteBuffer footer = readBytes(input, BLOB_FILE_FOOTER_BYTES);
            checkIntact(
                    footer.remaining() == BLOB_FILE_FOOTER_BYTES
                            && hasChecksumAt(footer, BLOB_FILE_FOOTER_BYTES - Integer.BYTES),
                    file,
                    endOffset);
        }
    }

    private static ByteBuffer readBytes(InputStream input, int length) throws IOException {
        return ByteBuffer.wrap(input.readNBytes(length)).order(ByteOrder.LITTLE_ENDIAN);
    }

    private static boolean hasChecksumAt(ByteBuffer bytes, int offset) {
        return computeMaskedCrc(bytes.slice(0, offset)) == bytes.getInt(offset);
    }

    private static int computeMaskedCrc(ByteBuffer bytes) {
        return Integer.rotateRight(Disk.computeCrc(bytes), CRC_MASK_ROTATION) + CRC_MASK_DELTA;
    }

    private static void checkIntact(boolean isIntact, Path file, long offset) throws IOException {
        if (!isIntact) throw new IOException(file + " is corrupt at offset " + offset);
    }
}
