package io.fenceq.store.raft.state.archive;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Chars;
import io.fenceq.store.ArchivedKeys;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The archived rows of one group. Rows stay in {@link Segment}s in the order of their arrival, so that they expire as whole
 * files. Only a small index of hashes, the {@link IndexRun}s, is merged across ages, so that one page answers for all segments.
 *
 * <p>The manifest, which lists the current files, is a row of the host's database. It therefore becomes durable atomically with
 * the applied index. A file is durable before a manifest names it, and is deleted only after a manifest without it is durable.
 */
public final class Archive implements Closeable {
    /** A stored key begins with its shard. */
    static final int SHARD_BYTES = Short.BYTES;

    static final int SCAN_PREFIX_BYTES = SHARD_BYTES + ArchivedKeys.SCAN_PREFIX_BYTES;

    /** What the archive needs from its database. The archive calls it only on the writer thread. */
    public interface Host {
        /** The manifest is durable after the next {@link Archive#flushManifest}. */
        void writeManifest(byte[] manifest) throws IOException;

        void waitForRunningReads();
    }

    /** An action of the host that makes every manifest written before it durable. */
    public interface Flush {
        void run() throws IOException;
    }

    private final Path directory;
    private final Host host;
    private final AtomicLong lastFileNumber = new AtomicLong();
    private final LongAdder writtenBytes = new LongAdder();
    private volatile ArchiveView view;

    // Guarded by this. A file has one reference until its removal is durable, and one for each retained view.
    private final Multiset<ArchiveFile> references = HashMultiset.create();
    private final Set<ArchiveFile> removedFiles = new HashSet<>();
    private final Queue<ArchiveFile> unusedFiles = new ArrayDeque<>();

    /** The files that each running {@link #saveCheckpoint} has retained. */
    private final Set<List<ArchiveFile>> checkpoints = Sets.newIdentityHashSet();

    /** Opens the files of {@code manifest}, which is empty at first, and deletes those that a crash left behind. */
    public Archive(Path directory, byte[] manifest, Host host) throws IOException {
        this.directory = directory;
        this.host = host;
        Set<String> names = new HashSet<>();
        for (String line : new String(manifest, UTF_8).lines().toList()) {
            // State formats 1 and 2 list names without fingerprints.
            String name = line.replaceFirst(" .*", "");
            ArchiveFile file = openFile(directory.resolve(name));
            if (!line.equals(name) && !line.equals(formatManifestLine(file))) {
                throw new IOException(file.path + " is corrupt or has been replaced by another file");
            }
            names.add(name);
            references.add(file);
        }
        view = new ArchiveView(references);
        try (var paths = Files.newDirectoryStream(directory, Archive::isArchiveFile)) {
            for (Path path : paths) {
                lastFileNumber.accumulateAndGet(getFileNumber(path), Math::max);
                if (!names.contains(String.valueOf(path.getFileName()))) Files.delete(path);
            }
        }
    }

    private static String formatManifestLine(ArchiveFile file) {
        return file.path.getFileName() + " " + file.fingerprint;
    }

    /** Checks every block of {@code path} if it is a file of an archive. */
    public static void verifyFile(Path path) throws IOException {
        if (!isArchiveFile(path)) return;
        ArchiveFile file = openFile(path);
        try {
            file.verifyBlocks();
        } finally {
            file.close();
        }
    }

    /** The result is valid until the caller's read ends, for which {@link Host#waitForRunningReads} waits. */
    public ArchiveView getView() {
        return view;
    }

    /** Returns a view whose {@link ArchiveView#openCursor} works until {@link #releaseView}. */
    public synchronized ArchiveView retainView() {
        references.addAll(view.files);
        return view;
    }

    public void releaseView(ArchiveView retained) {
        releaseFiles(retained.files);
    }

    /** Runs {@code flush}, after which the files that were removed before it can be deleted. */
    public void flushManifest(Flush flush) throws IOException {
        List<ArchiveFile> flushedFiles;
        synchronized (this) {
            flushedFiles = List.copyOf(removedFiles);
            removedFiles.clear();
        }
        flush.run();
        releaseFiles(flushedFiles);
    }

    /** Runs {@code createCheckpoint}, and links into its directory the files of every manifest that it may have saved. */
    public void saveCheckpoint(Path checkpointDirectory, Flush createCheckpoint) throws IOException {
        List<ArchiveFile> files = new ArrayList<>();
        synchronized (this) {
            files.addAll(retainView().files);
            checkpoints.add(files);
        }
        try {
            createCheckpoint.run();
            List<ArchiveFile> linkedFiles;
            synchronized (this) {
                linkedFiles = List.copyOf(files);
            }
            for (ArchiveFile file : linkedFiles) {
                Files.createLink(checkpointDirectory.resolve(directory.relativize(file.path)), file.path);
            }
        } finally {
            synchronized (this) {
                checkpoints.remove(files);
                releaseFiles(files);
            }
        }
    }

    public long getSizeBytes() {
        return view.files.stream().mapToLong(file -> file.sizeBytes).sum();
    }

    public Map<String, Long> getStatistics() {
        ArchiveView current = view;
        return Map.of(
                "archive_bytes", getSizeBytes(),
                "archive_segments", (long) current.segmentsByFirstId.size(),
                "archive_index_runs", (long) current.runs.size(),
                "archive_memory_bytes",
                        current.runs.stream()
                                .mapToLong(run -> run.filter.getSizeBytes() + run.getFenceBytes())
                                .sum(),
                "archive_written_bytes_total", writtenBytes.sum());
    }

    /** No other method may be running. */
    @Override
    public synchronized void close() throws IOException {
        for (IndexRun run : view.runs) run.filter.releaseMemory();
        for (ArchiveFile file : Iterables.concat(references.elementSet(), unusedFiles)) file.close();
    }

    /** Returns the high 48 bits of a hash that never changes. The keys of one scan prefix have the same. */
    static long hashKey(byte[] key, int keyLength) {
        int length = isScanned(key, 0) ? Math.min(keyLength, SCAN_PREFIX_BYTES) : keyLength;
        return Hashing.farmHashFingerprint64().hashBytes(key, 0, length).asLong() & ~IndexRun.SLOT_MASK;
    }

    static boolean isScanned(byte[] key, int keyOffset) {
        return key[keyOffset + SHARD_BYTES] == ArchivedKeys.SCANNED_TABLE;
    }

    static int decodeShard(byte[] key, int keyOffset) {
        return Chars.fromBytes(key[keyOffset], key[keyOffset + 1]);
    }

    static long getFileNumber(Path path) {
        return Long.parseLong(MoreFiles.getNameWithoutExtension(path));
    }

    Path createPath(String extension) {
        return directory.resolve(lastFileNumber.incrementAndGet() + extension);
    }

    /** Runs on the writer thread. The contents of {@code added} are durable. */
    void replaceFiles(List<? extends ArchiveFile> removed, List<? extends ArchiveFile> added) throws IOException {
        try (FileChannel channel = FileChannel.open(directory, StandardOpenOption.READ)) {
            channel.force(true);
        }
        Set<ArchiveFile> files = new LinkedHashSet<>(view.files);
        removed.forEach(files::remove);
        files.addAll(added);
        added.forEach(file -> writtenBytes.add(file.sizeBytes));
        String manifest = files.stream().map(Archive::formatManifestLine).collect(Collectors.joining("\n"));
        synchronized (this) {
            references.addAll(added);
            for (List<ArchiveFile> checkpointFiles : checkpoints) {
                references.addAll(added);
                checkpointFiles.addAll(added);
            }
            view = new ArchiveView(files);
            host.writeManifest(manifest.getBytes(UTF_8));
            removedFiles.addAll(removed);
        }
        if (removed.isEmpty()) return;
        host.waitForRunningReads();
        for (IndexRun run : Iterables.filter(removed, IndexRun.class)) run.filter.releaseMemory();
    }

    /** Runs on the writer thread. */
    void replaceFilter(IndexRun run, RunFilter filter) {
        RunFilter replaced = run.filter;
        run.filter = filter;
        host.waitForRunningReads();
        replaced.releaseMemory();
    }

    /** Returns a file that the caller must close and delete, or null. */
    synchronized @Nullable ArchiveFile takeUnusedFile() {
        return unusedFiles.poll();
    }

    private static boolean isArchiveFile(Path path) {
        return path.toString().endsWith(Segment.EXTENSION) || path.toString().endsWith(IndexRun.EXTENSION);
    }

    private static ArchiveFile openFile(Path path) throws IOException {
        return path.toString().endsWith(Segment.EXTENSION) ? new Segment(path) : new IndexRun(path);
    }

    private synchronized void releaseFiles(List<ArchiveFile> files) {
        for (ArchiveFile file : files) {
            int previousCount = references.remove(file, 1);
            checkState(previousCount > 0, "%s was released too often", file.path);
            if (previousCount == 1) unusedFiles.add(file);
        }
    }
}
