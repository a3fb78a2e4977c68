package io.fenceq.store.raft.state.archive;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Drops expired files, merges files and sizes filters. {@link #THREAD_COUNT} threads call {@link #runNextJob}, so that a long
 * merge of the index and one of segments do not delay the short jobs. A file is an input of at most one job.
 */
public final class ArchiveMaintenance {
    public static final int THREAD_COUNT = 3;

    /** Freeing a large file at once would delay the Raft log's fsync. See journal/background-io.md. */
    private static final long DELETE_CHUNK_BYTES = 4 << 20;

    /** With more runs than this, the merges are falling behind, and run at full speed. */
    private static final int MAX_PACED_RUN_COUNT = 64;

    /** All replicas merge segments at about the same time, and no look-up waits for that. */
    private static final int SEGMENT_PAUSE_FACTOR = 3;

    private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** The database's background tasks. */
    public interface Tasks {
        /** Runs {@code task} on the writer thread, and waits for it. */
        void runOnWriterThread(Job task);

        /** Throws if the tasks have failed or are stopping. */
        void checkRunning();
    }

    /** A step that reads or writes files. */
    public interface Job {
        void run() throws IOException;
    }

    private final Archive archive;
    private final Tasks tasks;
    private final IntToLongFunction getShardTimeMillis;
    private final long memoryBudgetBytes;

    /** Guarded by this. */
    private final Set<ArchiveFile> busyFiles = new HashSet<>();

    /** @param getShardTimeMillis returns a shard time that is durable no later than the next manifest */
    public ArchiveMaintenance(
            Archive archive, Tasks tasks, IntToLongFunction getShardTimeMillis, long memoryBudgetBytes) {
        this.archive = archive;
        this.tasks = tasks;
        this.getShardTimeMillis = getShardTimeMillis;
        this.memoryBudgetBytes = memoryBudgetBytes;
    }

    /** Returns false if there was nothing to do. */
    public boolean runNextJob() throws IOException {
        ArchiveFile unusedFile = archive.takeUnusedFile();
        Job job = unusedFile != null ? () -> deleteFile(unusedFile) : selectJob();
        if (job != null) job.run();
        return job != null;
    }

    private synchronized @Nullable Job selectJob() {
        ArchiveView view = archive.getView();
        List<ArchiveFile> expiredFiles = view.files.stream()
                .filter(file -> !busyFiles.contains(file) && isExpired(file, view))
                .toList();
        if (!expiredFiles.isEmpty()) return reserveFiles(expiredFiles, () -> replaceFiles(expiredFiles, List.of()));

        List<IndexRun> idleRuns =
                view.runs.stream().filter(run -> !busyFiles.contains(run)).toList();
        List<IndexRun> similarRuns = MergePolicy.selectSimilarRuns(idleRuns);
        if (!similarRuns.isEmpty()) return reserveFiles(similarRuns, () -> mergeRuns(similarRuns, view));

        FilterPlan plan = planFilters(view, view.runs.stream().mapToLong(run -> run.entryCount));
        List<IndexRun> costlyRuns = MergePolicy.selectCostlyRuns(view, idleRuns, plan);
        for (IndexRun run : idleRuns) {
            if (plan.needsNewFilter(run)) return reserveFiles(List.of(run), () -> rebuildFilter(run, plan));
        }
        if (!costlyRuns.isEmpty()) return reserveFiles(costlyRuns, () -> mergeRuns(costlyRuns, view));

        for (Segment segment : view.segmentsByFirstId.values()) {
            BitSet droppedShards = segment.findDroppedShards(getShardTimeMillis);
            if (!busyFiles.contains(segment) && MergePolicy.needsRewrite(segment, droppedShards))
                return reserveFiles(List.of(segment), () -> mergeSegments(List.of(segment), droppedShards));
        }

        List<Segment> segments = MergePolicy.selectSegments(view, busyFiles);
        return segments.isEmpty() ? null : reserveFiles(segments, () -> mergeSegments(segments, new BitSet()));
    }

    private boolean isExpired(ArchiveFile file, ArchiveView view) {
        return file instanceof Segment segment
                ? segment.isExpired(getShardTimeMillis)
                : view.countLiveEntries((IndexRun) file) == 0;
    }

    private Job reserveFiles(List<? extends ArchiveFile> inputs, Job job) {
        busyFiles.addAll(inputs);
        return () -> {
            job.run();
            synchronized (this) {
                inputs.forEach(busyFiles::remove);
            }
        };
    }

    private void mergeSegments(List<Segment> inputs, BitSet omittedShards) throws IOException {
        replaceFiles(
                inputs,
                List.of(FileMerger.mergeSegments(
                        inputs,
                        omittedShards,
                        archive.createPath(Segment.EXTENSION),
                        new Pacer(SEGMENT_PAUSE_FACTOR))));
    }

    private void mergeRuns(List<IndexRun> inputs, ArchiveView view) throws IOException {
        long entryCount = inputs.stream().mapToLong(view::countLiveEntries).sum();
        LongStream otherCounts =
                view.runs.stream().filter(run -> !inputs.contains(run)).mapToLong(run -> run.entryCount);
        FilterPlan plan = planFilters(view, LongStream.concat(otherCounts, LongStream.of(entryCount)));
        var filter = new RunFilter(entryCount, plan.getBitsPerEntry(entryCount));
        replaceFiles(
                inputs,
                List.of(FileMerger.mergeRuns(
                        inputs, view, filter, archive.createPath(IndexRun.EXTENSION), new Pacer(1))));
    }

    private FilterPlan planFilters(ArchiveView view, LongStream entryCounts) {
        long fenceBytes = view.runs.stream().mapToLong(IndexRun::getFenceBytes).sum();
        return new FilterPlan(entryCounts.toArray(), Math.max(memoryBudgetBytes / 2, memoryBudgetBytes - fenceBytes));
    }

    private void rebuildFilter(IndexRun run, FilterPlan plan) throws IOException {
        var filter = new RunFilter(run.entryCount, plan.getBitsPerEntry(run.entryCount));
        try (var pages = new ReadAhead(run)) {
            for (int pageIndex = 0; filter.bitsPerEntry > 0 && pageIndex < run.getPageCount(); pageIndex++) {
                tasks.checkRunning();
                long[] entries = run.readPage(pages, pageIndex);
                filter.addEntries(entries, entries.length);
            }
            tasks.runOnWriterThread(() -> archive.replaceFilter(run, filter));
        } finally {
            if (!filter.equals(run.filter)) filter.releaseMemory();
        }
    }

    private void replaceFiles(List<? extends ArchiveFile> removed, List<? extends ArchiveFile> added) {
        tasks.runOnWriterThread(() -> archive.replaceFiles(removed, added));
    }

    private void deleteFile(ArchiveFile file) throws IOException {
        file.close();
        // A checkpoint may have a hard link to the file.
        if (file.sizeBytes > DELETE_CHUNK_BYTES
                && Files.getAttribute(file.path, "unix:nlink").equals(1)) {
            try (FileChannel channel = FileChannel.open(file.path, StandardOpenOption.WRITE)) {
                var pacer = new Pacer(1);
                while (channel.size() > DELETE_CHUNK_BYTES) {
                    channel.truncate(channel.size() - DELETE_CHUNK_BYTES).force(false);
                    pacer.run();
                }
            }
        }
        Files.delete(file.path);
    }

    /** Waits for a multiple of the time that the last step took, which limits a job's share of a core and of the disk. */
    private final class Pacer implements Runnable {
        private final int pauseFactor;
        private long stepStartNanos = System.nanoTime();

        Pacer(int pauseFactor) {
            this.pauseFactor = pauseFactor;
        }

        @Override
        public void run() {
            tasks.checkRunning();
            if (archive.getView().runs.size() <= MAX_PACED_RUN_COUNT) {
                LockSupport.parkNanos(Math.min(MAX_PAUSE_NANOS, pauseFactor * (System.nanoTime() - stepStartNanos)));
            }
            stepStartNanos = System.nanoTime();
        }
    }
}
