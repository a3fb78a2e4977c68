package io.fenceq.store.raft.consensus.log;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.fenceq.store.raft.consensus.ConsensusProto.Position;
import io.fenceq.store.raft.consensus.common.IoAction;
import io.fenceq.store.raft.consensus.common.Positions;
import io.fenceq.store.raft.consensus.disk.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The durable log of one group, as a directory of {@link LogSegment} files. One thread writes; any thread reads. */
public final class SegmentedLog implements LogStorage, Closeable {
    private static final int WRITE_BUFFER_BYTES = 1 << 20;

    private static final long SLOW_WRITE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long SLOW_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Receives the log's last entry after the fsync of an append, and before a removal of entries. */
    public interface EndListener {
        /** The term of {@code lastEntry} is 0 if the log does not have that entry. */
        void recordLastEntry(Position lastEntry) throws IOException;
    }

    private final Tuning tuning;
    private final EndListener endListener;
    private final SegmentManifest manifest;
    private final List<LogSegment> unlistedSegments = new ArrayList<>();
    private @Nullable String loss;
    private final Consumer<Throwable> onFatalError;
    private final String writeDescription;
    private final NavigableMap<Long, LogSegment> segmentsByFirstIndex = new ConcurrentSkipListMap<>();
    private final NavigableMap<Long, ConfigurationEntry> configurationsByIndex = new ConcurrentSkipListMap<>();
    private final RecentEntries recentEntries;
    private final ByteBuffer writeBuffer = ByteBuffer.allocateDirect(WRITE_BUFFER_BYTES);
    private final SegmentPool pool;
    private final AtomicLong appendedBytes = new AtomicLong();

    /** The last segment, once this process has created one. */
    private @Nullable LogSegment writableSegment;

    private volatile long slowPeriodEndNanos = System.nanoTime();

    /** The last fsynced entry. Its term is 0 if the log is empty. */
    private volatile LogId lastId = new LogId(0, 0);

    /**
     * Verifies every entry and drops a torn tail. Call {@link #finishRecovery} before the first write.
     *
     * @throws CorruptDataException if an entry that was fsynced is missing or corrupt
     */
    public SegmentedLog(Path directory, Tuning tuning, EndListener endListener, Consumer<Throwable> onFatalError)
            throws IOException {
        this.tuning = tuning;
        this.recentEntries = new RecentEntries(tuning.recentEntryBytes());
        this.endListener = endListener;
        this.onFatalError = onFatalError;
        this.writeDescription = "Writing the log in " + directory;
        tuning.disk().createDirectory(directory);
        this.manifest = new SegmentManifest(directory, tuning.disk());
        this.pool = new SegmentPool(directory, tuning, onFatalError);
        try {
            recoverSegments(directory);
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    private void recoverSegments(Path directory) throws IOException {
        for (Path path : Disk.listFiles(directory)) {
            if (path.toString().endsWith(LogSegment.FILE_SUFFIX)) {
                LogSegment segment = LogSegment.openSegment(tuning.disk(), path);
                if (manifest.includesSegment(segment)) {
                    segmentsByFirstIndex.put(segment.getFirstIndex(), segment);
                } else {
                    unlistedSegments.add(segment);
                }
            }
        }
        loss = manifest.findLoss(segmentsByFirstIndex);
        lastId = new LogId(getFirstLogIndex() - 1, 0);
        for (LogSegment segment : segmentsByFirstIndex.values()) {
            Long endIndex = segmentsByFirstIndex.higherKey(segment.getFirstIndex());
            segment.recoverEntries(endIndex == null ? Long.MAX_VALUE : endIndex, this::recordDurableEntry);
        }
    }

    /** Makes the next open accept the segments that exist. */
    public static void deleteManifest(Path directory) throws IOException {
        Files.deleteIfExists(directory.resolve(SegmentManifest.FILE_NAME));
    }

    /** Describes a file that was missing or shortened at the start although the rest is readable, or returns null. */
    public @Nullable String findLoss() {
        return loss;
    }

    /** Accepts the remaining segments as the whole log, which erases the evidence of {@link #findLoss}. */
    public void finishRecovery() throws IOException {
        // Each start begins a new segment, so a restart loop would otherwise fill the disk.
        segmentsByFirstIndex.values().forEach(LogSegment::releaseUnusedBytes);
        manifest.saveSegments(segmentsByFirstIndex.values());
        for (LogSegment segment : segmentsByFirstIndex.values()) segment.truncateFile();
        unlistedSegments.forEach(pool::recycleSegment);
        unlistedSegments.clear();
        pool.awaitPendingRemovals();
    }

    private void recordDurableEntry(LogEntry entry) {
        lastId = entry.getId().copy();
        if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION) {
            Configuration oldPeers =
                    entry.getOldPeers() == null ? new Configuration() : new Configuration(entry.getOldPeers());
            configurationsByIndex.put(
                    lastId.getIndex(), new ConfigurationEntry(lastId, new Configuration(entry.getPeers()), oldPeers));
        }
    }

    @Nullable
    public ConfigurationEntry findLastConfiguration() {
        Map.Entry<Long, ConfigurationEntry> last = configurationsByIndex.lastEntry();
        return last == null ? null : last.getValue();
    }

    @Override
    public boolean init(LogStorageOptions options) {
        configurationsByIndex.values().forEach(options.getConfigurationManager()::add);
        return true;
    }

    public LogId getLastId() {
        return lastId;
    }

    /** Returns the size of all entries that this process has appended. */
    public long getAppendedBytes() {
        return appendedBytes.get();
    }

    /** Returns the size of the entries after {@code index}. */
    public long countBytesAfter(long index) {
        long byteCount = 0;
        for (LogSegment segment : segmentsByFirstIndex.values()) {
            byteCount += segment.getEndOffset() - segment.getOffset(index + 1);
        }
        return byteCount;
    }

    @Override
    public long getFirstLogIndex() {
        Map.Entry<Long, LogSegment> first = segmentsByFirstIndex.firstEntry();
        return first == null ? 1 : first.getKey();
    }

    @Override
    public long getLastLogIndex() {
        return lastId.getIndex();
    }

    @Override
    public @Nullable LogEntry getEntry(long index) {
        LogEntry recentEntry = recentEntries.findEntry(index);
        if (recentEntry != null) {
            return recentEntry;
        }
        Map.Entry<Long, LogSegment> segment = segmentsByFirstIndex.floorEntry(index);
        if (segment == null || index > getLastLogIndex()) {
            return null;
        }
        try {
            return segment.getValue().readEntry(index);
        } catch (ClosedChannelException e) {
            return null; // The entry was truncated during this call.
        } catch (IOException e) {
            onFatalError.accept(e);
            return null;
        }
    }

    @Override
    @SuppressWarnings("deprecation") // The interface still requires this method.
    public long getTerm(long index) {
        LogEntry entry = getEntry(index);
        return entry == null ? 0 : entry.getId().getTerm();
    }

    @Override
    public boolean appendEntry(LogEntry entry) {
        return appendEntries(List.of(entry)) == 1;
    }

    @Override
    public int appendEntries(List<LogEntry> entries) {
        long startNanos = System.nanoTime();
        boolean isWritten = runWrite(() -> writeEntries(entries));
        long endNanos = System.nanoTime();
        if (endNanos - startNanos > SLOW_WRITE_NANOS) slowPeriodEndNanos = endNanos + SLOW_PERIOD_NANOS;
        return isWritten ? entries.size() : 0;
    }

    /** Returns whether a write in the last seconds took as long as a heartbeat interval. */
    public boolean wasSlowRecently() {
        return System.nanoTime() - slowPeriodEndNanos < 0;
    }

    private void writeEntries(List<LogEntry> entries) throws IOException {
        long firstIndex = entries.get(0).getId().getIndex();
        if (firstIndex != getLastLogIndex() + 1) {
            throw new IllegalStateException("Entry " + firstIndex + " cannot follow entry " + getLastLogIndex());
        }
        LogSegment segment = writableSegment;
        if (segment == null
                || segment.getEndOffset() >= tuning.segmentBytes()
                || (segment.getEndOffset() >= segment.getPreallocatedBytes() && pool.hasSpare())) {
            segment = startSegment(firstIndex);
        }
        int startOffset = segment.getEndOffset();
        segment.appendEntries(entries, writeBuffer);
        appendedBytes.addAndGet(segment.getEndOffset() - startOffset);
        LogId newLastId = entries.get(entries.size() - 1).getId();
        endListener.recordLastEntry(Positions.of(newLastId.getTerm(), newLastId.getIndex()));
        recentEntries.addEntries(entries);
        entries.forEach(this::recordDurableEntry);
    }

    private LogSegment startSegment(long firstIndex) throws IOException {
        manifest.saveSegments(segmentsByFirstIndex.headMap(firstIndex).values());
        LogSegment segment = LogSegment.createSegment(tuning.disk(), pool.takeFile(), firstIndex);
        LogSegment replacedSegment = segmentsByFirstIndex.put(firstIndex, segment);
        if (replacedSegment != null) {
            replacedSegment.close();
        }
        manifest.saveSegments(segmentsByFirstIndex.values());
        writableSegment = segment;
        return segment;
    }

    /** Removes whole segments only, so entries before {@code firstIndexKept} can remain. */
    @Override
    public boolean truncatePrefix(long firstIndexKept) {
        if (firstIndexKept > getLastLogIndex() + 1) {
            return reset(firstIndexKept);
        }
        Long firstKeptSegment = segmentsByFirstIndex.floorKey(firstIndexKept);
        return firstKeptSegment == null
                || runWrite(() -> {
                    removeSegments(segmentsByFirstIndex.headMap(firstKeptSegment, false));
                    configurationsByIndex.headMap(firstKeptSegment).clear();
                });
    }

    @Override
    public boolean truncateSuffix(long lastIndexKept) {
        return runWrite(() -> {
            long endIndex = lastIndexKept + 1;
            lastId = new LogId(lastIndexKept, getTerm(lastIndexKept));
            removeSuffix(segmentsByFirstIndex.tailMap(endIndex, false));
            segmentsByFirstIndex.values().forEach(segment -> segment.forgetEntriesFrom(endIndex));
            configurationsByIndex.tailMap(endIndex).clear();
            startSegment(endIndex);
        });
    }

    @Override
    public boolean reset(long nextLogIndex) {
        return runWrite(() -> {
            lastId = new LogId(nextLogIndex - 1, 0);
            removeSuffix(segmentsByFirstIndex);
            configurationsByIndex.clear();
            startSegment(nextLogIndex);
        });
    }

    /** Requires that {@code lastId} is already lowered. */
    private void removeSuffix(NavigableMap<Long, LogSegment> segments) throws IOException {
        endListener.recordLastEntry(Positions.of(lastId.getTerm(), lastId.getIndex()));
        recentEntries.clear();
        removeSegments(segments);
        pool.awaitPendingRemovals();
    }

    private void removeSegments(NavigableMap<Long, LogSegment> segments) throws IOException {
        manifest.saveSegments(Maps.filterKeys(segmentsByFirstIndex, index -> !segments.containsKey(index))
                .values());
        while (!segments.isEmpty()) {
            pool.recycleSegment(segments.pollFirstEntry().getValue());
        }
    }

    private boolean runWrite(IoAction action) {
        return action.runOrReport(writeDescription, onFatalError);
    }

    /** Does nothing: the log outlives the Raft node, and its owner calls {@link #close}. */
    @Override
    public void shutdown() {}

    @Override
    public void close() throws IOException {
        pool.close();
        for (LogSegment segment : Iterables.concat(segmentsByFirstIndex.values(), unlistedSegments)) {
            segment.close();
        }
    }
}
