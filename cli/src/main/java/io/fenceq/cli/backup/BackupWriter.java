package io.fenceq.cli.backup;

import com.google.common.hash.Hashing;
import com.google.common.hash.HashingOutputStream;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.StoreExporter;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Writes a backup file. Numbers are big-endian.
 *
 * <pre>
 * file  = magic (8 bytes), version (4), creation time in Unix milliseconds (8), shard count (4), shard*, SHA-256
 * shard = index (4), (length (4), puts in the encoding of Mutations)*, 0 (4), epoch (8), shard time (8)
 * </pre>
 */
public final class BackupWriter {
    /** "FENCEQBK". */
    static final long MAGIC = 0x46454e434551424bL;

    static final int FORMAT_VERSION = 1;

    public interface ExporterFactory {
        StoreExporter openExporter() throws IOException, InterruptedException;
    }

    private BackupWriter() {}

    /** Creates {@code file}, readable only by its owner, once it is complete, verified and durable. */
    public static BackupSummary createBackup(ExporterFactory store, Path file)
            throws IOException, InterruptedException {
        if (Files.exists(file)) throw new FileAlreadyExistsException(file.toString());
        Path directory = file.toAbsolutePath().resolveSibling("").normalize();
        Path partialFile = Files.createTempFile(directory, file.getFileName() + ".", ".partial");
        partialFile.toFile().deleteOnExit(); // A signal skips the finally block.
        try {
            try (FileChannel channel = FileChannel.open(partialFile, StandardOpenOption.WRITE)) {
                var hashing = new HashingOutputStream(Hashing.sha256(), Channels.newOutputStream(channel));
                var output = new DataOutputStream(new BufferedOutputStream(hashing));
                writeContent(store, output);
                output.flush();
                Channels.newOutputStream(channel).write(hashing.hash().asBytes());
                channel.force(true);
            }
            BackupSummary summary = BackupSummary.verifyFile(partialFile);
            Files.move(partialFile, file);
            try (FileChannel channel = FileChannel.open(directory)) {
                channel.force(true);
            }
            return summary;
        } finally {
            Files.deleteIfExists(partialFile);
        }
    }

    private static void writeContent(ExporterFactory store, DataOutputStream output)
            throws IOException, InterruptedException {
        output.writeLong(MAGIC);
        output.writeInt(FORMAT_VERSION);
        long startMillis = System.currentTimeMillis();
        try (StoreExporter exporter = store.openExporter()) {
            output.writeLong(Math.min(startMillis, exporter.getEndOfHistoryMillis()));
            output.writeInt(exporter.getShardCount());
            for (int shard = 0; shard < exporter.getShardCount(); shard++) writeShard(exporter, shard, output);
        }
    }

    private static void writeShard(StoreExporter exporter, int shard, DataOutputStream output)
            throws IOException, InterruptedException {
        output.writeInt(shard);
        LeaseRecord lease = exporter.exportShard(shard, rows -> {
            if (rows.getEncoded().length == 0) return;
            output.writeInt(rows.getEncoded().length);
            output.write(rows.getEncoded());
        });
        output.writeInt(0);
        output.writeLong(lease.epoch());
        output.writeLong(lease.shardTimeMillis());
    }
}
