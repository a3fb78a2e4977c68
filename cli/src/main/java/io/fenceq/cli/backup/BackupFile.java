package io.fenceq.cli.backup;

import java.io.IOException;
import java.nio.file.Path;

/** A file of {@link BackupWriter}. */
final class BackupFile extends Backup {
    BackupFile(Path file) {
        super(file);
    }

    @Override
    public int readShardCount() throws IOException {
        return BackupReader.readHeader(getPath()).shardCount();
    }

    @Override
    Description verifyContent() throws IOException, InterruptedException {
        BackupSummary summary = BackupSummary.verifyFile(getPath());
        return new Description(summary.createdAt(), summary.shardCount(), summary.maxEpoch(), summary.formatContent());
    }

    @Override
    void readRows(BackupReader.Visitor visitor) throws IOException, InterruptedException {
        BackupReader.readFile(getPath(), visitor);
    }
}
