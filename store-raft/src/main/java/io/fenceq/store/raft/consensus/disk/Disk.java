package io.fenceq.store.raft.consensus.disk;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.fenceq.store.raft.consensus.common.Ticks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Durable file operations. Every fsync of this package goes through {@link #syncFile}, so that tests can fail it. */
public class Disk {
    /** The version of every file in the consensus directory. */
    public static final int FORMAT_VERSION = 1;

    private final SlowDiskAllowance allowance = new SlowDiskAllowance();

    /** Follows the duration of {@link #writeRecord}. */
    public final SlowDiskAllowance getAllowance() {
        return allowance;
    }

    public void syncFile(FileChannel file) throws IOException {
        file.force(false);
    }

    public void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory)) {
            channel.force(true);
        }
    }

    public final void createDirectory(Path directory) throws IOException {
        Path parent = directory.toAbsolutePath().getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDirectory(parent);
            Files.createDirectory(directory);
            syncDirectory(parent);
        }
    }

    /** Renames {@code source} atomically, without an fsync. */
    public void movePath(Path source, Path target) throws IOException {
        Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    }

    /** Renames {@code source} durably within its directory, replacing {@code target}. */
    public final void renameFile(Path source, Path target) throws IOException {
        movePath(source, target);
        syncDirectory(target.resolveSibling("."));
    }

    /** Atomically replaces {@code path} with a checksum, the format version and {@code message}. */
    public final void writeRecord(Path path, MessageLite message) throws IOException {
        long startMillis = Ticks.getMonotonicMillis();
        ByteBuffer bytes = ByteBuffer.allocate(8 + message.getSerializedSize());
        bytes.putInt(0).putInt(FORMAT_VERSION).put(message.toByteArray());
        bytes.putInt(0, computeCrc(bytes.slice(4, bytes.capacity() - 4)));
        Path temporaryPath = path.resolveSibling(path.getFileName() + ".tmp");
        try (FileChannel file = FileChannel.open(
                temporaryPath,
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE,
                StandardOpenOption.TRUNCATE_EXISTING)) {
            writeFully(file, bytes.flip(), 0);
            syncFile(file);
        }
        renameFile(temporaryPath, path);
        allowance.recordWrite(Ticks.getMonotonicMillis() - startMillis);
    }

    /** Reads what {@link #writeRecord} wrote, or returns null if {@code path} does not exist. */
    public static <M> @Nullable M readRecord(Path path, Parser<M> parser) throws IOException {
        if (!Files.exists(path)) {
            return null;
        }
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(path));
        if (bytes.remaining() < 8 || bytes.getInt() != computeCrc(bytes)) {
            throw new CorruptDataException(path + " fails its checksum");
        }
        checkVersion(path, bytes.getInt());
        return parser.parseFrom(bytes);
    }

    public static void checkVersion(Path path, int version) throws IOException {
        if (version != FORMAT_VERSION) {
            throw new IOException(
                    path + " has format version " + version + ", but this release reads version " + FORMAT_VERSION);
        }
    }

    public static void writeFully(FileChannel file, ByteBuffer bytes, long offset) throws IOException {
        long position = offset;
        while (bytes.hasRemaining()) {
            position += file.write(bytes, position);
        }
    }

    /** Reads {@code length} bytes, or fewer at the end of the file. */
    public static ByteBuffer readBytes(FileChannel file, long offset, int length) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(length);
        while (bytes.hasRemaining()) {
            if (file.read(bytes, offset + bytes.position()) < 0) {
                break;
            }
        }
        return bytes.flip();
    }

    public static void deleteDirectory(Path directory) throws IOException {
        if (Files.exists(directory)) {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    public static List<Path> listFiles(Path directory) throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.sorted().toList();
        }
    }

    /** Returns the SHA-256 of the file's content. */
    public static ByteString computeDigest(Path file) throws IOException {
        return ByteString.copyFrom(
                MoreFiles.asByteSource(file).hash(Hashing.sha256()).asBytes());
    }

    /** Returns the CRC-32C of the remaining bytes, without consuming them. */
    public static int computeCrc(ByteBuffer bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes.duplicate());
        return (int) crc.getValue();
    }
}
