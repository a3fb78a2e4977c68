package io.fenceq.store.raft.consensus;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** Delays each fsync by the number of milliseconds in a file, which a fault test changes while the node runs. */
public final class SlowDisk extends Disk {
    /**
     * The system property that names that file. Unset by default, because it slows commits on purpose; `fenceq chaos`
     * sets it to test slow disks without privileges. See journal/history-checker.md.
     */
    public static final String DELAY_FILE_PROPERTY = "fenceq.syncDelayFile";

    private final Path delayFile;

    private SlowDisk(Path delayFile) {
        this.delayFile = delayFile;
    }

    /** Returns a slow disk if {@link #DELAY_FILE_PROPERTY} is set, and otherwise a normal one. */
    static Disk createConfiguredDisk() {
        String delayFile = System.getProperty(DELAY_FILE_PROPERTY);
        return delayFile == null ? new Disk() : new SlowDisk(Path.of(delayFile));
    }

    @Override
    void syncFile(FileChannel file) throws IOException {
        Long delayMillis = Files.exists(delayFile) ? Longs.tryParse(Files.readString(delayFile)) : null;
        if (delayMillis != null) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(delayMillis));
        }
        super.syncFile(file);
    }
}
