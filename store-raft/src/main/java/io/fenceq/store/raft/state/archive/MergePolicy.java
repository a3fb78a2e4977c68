package io.fenceq.store.raft.state.archive;

import com.google.common.annotations.VisibleForTesting;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Set;

/** Selects the files to merge. Each method returns an empty list if there is nothing to do. */
final class MergePolicy {
    static final int SEGMENTS_PER_MERGE = 32;

    /** Bounds the disk space that a merge needs. A segment of a quarter of this size is never rewritten. */
    private static final long FULL_SEGMENT_BYTES = 1L << 30;

    /** Under load, the writer's own segments are this large. Rewriting them costs nearly as much as writing them. */
    private static final long LARGE_SEGMENT_BYTES = 4 << 20;

    /** Large segments are merged only above this count, which bounds the open files and the seeks of an export. */
    private static final int MAX_SEGMENT_COUNT = 512;

    /** A segment spans at most this part of its rows' lifetime, which bounds the expired rows on disk. */
    private static final int PERIODS_PER_LIFETIME = 16;

    private static final int RUNS_PER_MERGE = 8;
    private static final int MAX_RUN_SIZE_RATIO = 5;
    private static final double MAX_READS_PER_ABSENT_KEY = 1.08;
    private static final double MIN_LIVE_ENTRY_FRACTION = 0.75;

    /** Bounds the writes when the filters have far too little memory; look-ups then read more. */
    private static final int MAX_REWRITTEN_PER_NEW_ENTRY = 64;

    /** While shards move away one by one, a segment is rewritten whenever this part of its shards has left. */
    private static final double MIN_DROPPED_SHARD_FRACTION = 0.2;

    private MergePolicy() {}

    /** A segment that has only dropped shards is deleted instead. */
    static boolean needsRewrite(Segment segment, BitSet droppedShards) {
        int droppedCount = droppedShards.cardinality();
        return droppedCount >= MIN_DROPPED_SHARD_FRACTION * segment.countShards()
                && droppedCount < segment.countShards();
    }

    /** Returns adjacent segments of one lifetime class. They are merged only to limit the number of files. */
    static List<Segment> selectSegments(ArchiveView view, Set<ArchiveFile> busyFiles) {
        return selectSegments(view, busyFiles, LARGE_SEGMENT_BYTES, MAX_SEGMENT_COUNT);
    }

    @VisibleForTesting
    static List<Segment> selectSegments(
            ArchiveView view, Set<ArchiveFile> busyFiles, long largeSegmentBytes, int maxSegmentCount) {
        boolean hasTooManySegments = view.segmentsByFirstId.size() > maxSegmentCount;
        Deque<Segment> selected = new ArrayDeque<>();
        for (Segment segment : view.segmentsByFirstId.values()) {
            boolean mayRewriteLarge = hasTooManySegments || segment.origin.mergeCount() > 0;
            long maxBytes = mayRewriteLarge ? FULL_SEGMENT_BYTES / 4 : largeSegmentBytes;
            if (busyFiles.contains(segment) || segment.sizeBytes >= maxBytes) {
                selected.clear();
                continue;
            }
            while (!selected.isEmpty() && !canMerge(selected.element().origin, segment.origin)) selected.remove();
            selected.add(segment);
            long sizeBytes = selected.stream().mapToLong(file -> file.sizeBytes).sum();
            if (selected.size() == SEGMENTS_PER_MERGE || sizeBytes >= FULL_SEGMENT_BYTES) return List.copyOf(selected);
        }
        return List.of();
    }

    /** Returns runs of a similar size, whose merge saves each look-up from probing their filters. */
    static List<IndexRun> selectSimilarRuns(List<IndexRun> idleRuns) {
        for (int end = RUNS_PER_MERGE; end <= idleRuns.size(); end++) {
            long maxEntryCount = MAX_RUN_SIZE_RATIO * idleRuns.get(end - RUNS_PER_MERGE).entryCount;
            if (idleRuns.get(end - 1).entryCount <= maxEntryCount) return idleRuns.subList(end - RUNS_PER_MERGE, end);
        }
        return List.of();
    }

    /** Returns all runs if look-ups read too many pages, or else a run with many entries of expired segments. */
    static List<IndexRun> selectCostlyRuns(ArchiveView view, List<IndexRun> idleRuns, FilterPlan plan) {
        if (idleRuns.isEmpty()) return List.of();
        IndexRun largest = view.runs.get(view.runs.size() - 1);
        long newEntryCount = idleRuns.stream().mapToLong(run -> run.entryCount).sum() - largest.entryCount;
        boolean canMergeAll =
                idleRuns.contains(largest) && newEntryCount * MAX_REWRITTEN_PER_NEW_ENTRY > largest.entryCount;
        if (canMergeAll && plan.estimateReadsPerAbsentKey() > MAX_READS_PER_ABSENT_KEY) return idleRuns;
        return idleRuns.stream()
                .filter(run -> view.countLiveEntries(run) < MIN_LIVE_ENTRY_FRACTION * run.entryCount)
                .limit(1)
                .toList();
    }

    private static boolean canMerge(Segment.Origin first, Segment.Origin last) {
        return first.getLifetimeClass() == last.getLifetimeClass()
                && first.mergeCount() == last.mergeCount()
                && last.startWallMillis() - first.startWallMillis()
                        <= (1L << first.getLifetimeClass()) / PERIODS_PER_LIFETIME;
    }
}
