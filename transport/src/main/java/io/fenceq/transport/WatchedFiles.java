package io.fenceq.transport;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A value that is loaded from small files, and again whenever their content changes. If a reload fails, the previous
 * value stays. Polling the content also detects replaced symbolic links, which secret managers use.
 */
public final class WatchedFiles<T> implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WatchedFiles.class);
    private static final long POLL_INTERVAL_MILLIS = 1_000;

    public interface Loader<T> {
        /** Throws with a one-line message that quotes no secret. */
        T loadValue() throws IOException;
    }

    private final List<Path> paths;
    private final Loader<T> loader;
    private final ScheduledExecutorService poller;
    private volatile T value;
    private volatile @Nullable String failure;
    private HashCode loadedDigest;

    /** Throws if the first load fails. */
    public WatchedFiles(List<Path> paths, Loader<T> loader) throws IOException {
        this.paths = paths;
        this.loader = loader;
        loadedDigest = computeDigest();
        value = loader.loadValue();
        poller = Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("fenceq-file-watcher", true));
        var unused = poller.scheduleWithFixedDelay(
                this::reloadIfChanged, POLL_INTERVAL_MILLIS, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    public T getValue() {
        return value;
    }

    /** Returns whether the files are unreadable or invalid, so that {@link #getValue} is of earlier files. */
    public boolean isReloadFailing() {
        return failure != null;
    }

    @Override
    public void close() {
        poller.shutdown();
    }

    private void reloadIfChanged() {
        try {
            // The digest comes first, so that a change during the load is seen by the next poll.
            HashCode digest = computeDigest();
            if (!digest.equals(loadedDigest)) {
                value = loader.loadValue();
                loadedDigest = digest;
                LOG.info("Reloaded {}", paths);
            }
            failure = null;
        } catch (IOException | RuntimeException e) {
            String reason = e.toString();
            if (!reason.equals(failure)) LOG.error("Cannot reload {}; the previous content applies: {}", paths, reason);
            failure = reason;
        }
    }

    private HashCode computeDigest() throws IOException {
        Hasher hasher = Hashing.sha256().newHasher();
        for (Path path : paths) {
            if (Files.isDirectory(path)) throw new IOException(path + " is a directory, not a file");
            hasher.putBytes(Files.readAllBytes(path));
        }
        return hasher.hash();
    }
}
