package io.fenceq.cli.backup;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** One state of a store that can be restored: a backup file, or a cut of a continuous backup. */
public abstract sealed class Backup permits BackupFile, ContinuousBackup {
    /**
     * @param createdAt every commit that was confirmed before this time is included
     * @param maxEpoch the highest epoch of any shard
     * @param text describes the content, and ends with the time
     */
    record Description(Instant createdAt, int shardCount, long maxEpoch, String text) {}

    private final Path path;

    Backup(Path path) {
        this.path = path;
    }

    /** Reads no file yet. {@code until} selects a cut of a continuous backup; null selects the last. */
    public static Backup locateBackup(Path path, @Nullable Instant until) {
        if (Files.isDirectory(path)) return new ContinuousBackup(path, until);
        checkArgument(until == null, "--until needs the directory of a continuous backup, but %s is none", path);
        return new BackupFile(path);
    }

    public Path getPath() {
        return path;
    }

    /** Reads only headers. */
    public abstract int readShardCount() throws IOException;

    /** Reads everything that a restore needs, and throws unless it is undamaged and this release can restore it. */
    abstract Description verifyContent() throws IOException, InterruptedException;

    /** Passes on the puts and deletes that turn an empty store into the state, and finishes each shard after its last. */
    abstract void readRows(BackupReader.Visitor visitor) throws IOException, InterruptedException;
}
