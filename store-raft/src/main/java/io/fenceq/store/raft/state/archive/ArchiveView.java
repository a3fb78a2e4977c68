package io.fenceq.store.raft.state.archive;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.fenceq.store.LeaseRules;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** An immutable set of segments, and the index runs that cover all of their rows. Keys are stored keys. */
public final class ArchiveView {
    final ImmutableList<ArchiveFile> files;
    final ImmutableSortedMap<Long, Segment> segmentsByFirstId;

    /** The smallest first. */
    final ImmutableList<IndexRun> runs;

    ArchiveView(Collection<ArchiveFile> files) {
        this.files = ImmutableList.copyOf(files);
        segmentsByFirstId = ImmutableSortedMap.copyOf(
                Maps.uniqueIndex(Iterables.filter(files, Segment.class), segment -> segment.origin.firstId()));
        runs = ImmutableList.sortedCopyOf(
                Comparator.comparingLong(run -> run.entryCount), Iterables.filter(files, IndexRun.class));
    }

    /** Returns the argument of {@link #prefetchFilters} and {@link #mayContain} for a stored key. */
    public static long hashKey(byte[] key) {
        return Archive.hashKey(key, key.length);
    }

    /** Loads what {@link #mayContain} reads into the CPU cache. The caller must use the result, which has no meaning. */
    public int prefetchFilters(long keyHash) {
        int sum = 0;
        for (int i = 0; i < runs.size(); i++) sum += runs.get(i).filter.prefetchBlock(keyHash);
        return sum;
    }

    /** Returns false if the filters prove that the key is absent. It reads no file. */
    public boolean mayContain(long keyHash) {
        for (int i = 0; i < runs.size(); i++) {
            if (runs.get(i).filter.mayContain(keyHash)) return true;
        }
        return false;
    }

    /** Returns null if the row is absent or expired. */
    public byte @Nullable [] getValue(byte[] key, long shardTimeMillis) throws IOException {
        var rows = openCursor(findSegments(key), key, Runnable::run);
        boolean isPresent = rows.hasRow()
                && rows.getRow().compareKey(key, 0, key.length) == 0
                && !LeaseRules.isExpired(rows.getExpiresAtMillis(), shardTimeMillis);
        return isPresent ? rows.getValue() : null;
    }

    /** Returns all rows from {@code fromKey} up to {@code toKey}, and then possibly some later ones. */
    public ArchiveCursor openScan(byte[] fromKey, byte[] toKey, Executor seekThreads) throws IOException {
        boolean isOnePrefix =
                Arrays.mismatch(fromKey, toKey) >= Archive.SCAN_PREFIX_BYTES && Archive.isScanned(fromKey, 0);
        if (!isOnePrefix) return openCursor(segmentsByFirstId.values(), fromKey, seekThreads);
        List<SegmentCursor> cursors = findSegments(fromKey).stream()
                .filter(segment -> segment.scanPositions.mayOverlap(fromKey, toKey))
                .map(segment -> new SegmentCursor(segment, segment, segment.scanPositions.createLowerBound(fromKey)))
                .toList();
        return new ArchiveCursor(cursors, fromKey, seekThreads);
    }

    /** Returns all rows from {@code fromKey} on. */
    public ArchiveCursor openCursor(byte[] fromKey) throws IOException {
        return openCursor(segmentsByFirstId.values(), fromKey, Runnable::run);
    }

    /** Returns null if the segment has expired. */
    @Nullable
    Segment findSegment(long id) {
        Map.Entry<Long, Segment> floor = segmentsByFirstId.floorEntry(id);
        return floor != null && id <= floor.getValue().origin.lastId() ? floor.getValue() : null;
    }

    /** Returns the number of entries whose segments have not expired. */
    long countLiveEntries(IndexRun run) {
        long entryCount = 0;
        for (int slot = 0; slot < run.segmentIds.length; slot++) {
            if (findSegment(run.segmentIds[slot]) != null) entryCount += run.entryCountsBySlot[slot];
        }
        return entryCount;
    }

    private static ArchiveCursor openCursor(Collection<Segment> segments, byte[] fromKey, Executor seekThreads)
            throws IOException {
        return new ArchiveCursor(segments.stream().map(SegmentCursor::new).toList(), fromKey, seekThreads);
    }

    private Set<Segment> findSegments(byte[] key) throws IOException {
        long hash = Archive.hashKey(key, key.length);
        Set<Segment> segments = new HashSet<>();
        for (IndexRun run : runs) {
            if (!run.filter.mayContain(hash)) continue;
            run.findSegmentIds(hash, id -> {
                Segment segment = findSegment(id);
                if (segment != null) segments.add(segment);
            });
        }
        return segments;
    }
}
