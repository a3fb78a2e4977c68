package io.fenceq.core.shard.filter;

import static io.fenceq.core.common.Context.MAX_DELAY_MILLIS;
import static io.fenceq.core.common.Context.SECOND;

import io.fenceq.core.common.Timers;
import io.fenceq.core.environment.PreloadBatch;
import io.fenceq.core.environment.Preloadable;
import io.fenceq.core.format.RowDigest;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.lease.Tenure;
import io.fenceq.core.proto.StreamPosition;
import io.fenceq.store.Mutations;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A filter of one shard's completed and cancelled tasks. To grow, and to forget expired keys, it is loaded again from the
 * {@link RetiredKeyLog}.
 *
 * <p>Invariant: {@link #filter} has the hash of every unexpired retired task whose row has been encoded.
 */
final class RetiredKeyFilter implements Preloadable {
    static final int PREFERRED_BITS_PER_KEY = 20;
    /** A filter that has fallen to this size is replaced. */
    private static final int FULL_BITS_PER_KEY = 10;
    /** With less memory, most batches would need a read anyway. */
    static final int MIN_BITS_PER_KEY = 5;

    private static final int MIN_SEGMENTS_PER_FILTER = 8;
    private static final long MIN_RELOAD_INTERVAL_NANOS = 10 * SECOND;

    private record StreamSize(long expiresAtMillis, long hashCount) {}

    private final FilterLoader loader;
    private final Tenure tenure;
    private final int segmentHashCount;
    private final RetiredKeyLog log;
    private final Timers.Timer shrinkTimer;

    private @Nullable BloomFilter filter;
    private @Nullable BloomFilter nextFilter;
    /** Whether {@link #nextFilter} is allocated, and receives the new hashes. */
    private boolean isFillingNextFilter;

    private boolean isLoading;
    private long maxHashCount;
    private long unfilteredProbeCount;
    private long nextLoadNanos;
    /** Whether the commit that is being encoded has a hash, and its shard time. */
    private boolean hasNewHashes;

    private long encodingMillis;

    RetiredKeyFilter(FilterLoader loader) {
        this.loader = loader;
        tenure = loader.tenure();
        segmentHashCount = loader.context().options.maxPageRows();
        log = new RetiredKeyLog(tenure.getTenureEpoch(), segmentHashCount);
        shrinkTimer = loader.context().timers.create(this::startLoad);
    }

    boolean mayContain(RowDigest digest) {
        if (filter == null) {
            if (++unfilteredProbeCount >= loader.getMinWastedReadCount()
                    && loader.context().getNanos() >= nextLoadNanos) startLoad();
            return true;
        }
        if (filter.getHashCount() > maxHashCount) startLoad();
        return filter.mayContain(RetiredKeyLog.computeHash(digest));
    }

    @Override
    public int preloadMemory() {
        return log.preloadMemory();
    }

    void preloadTask(RowDigest digest, PreloadBatch batch) {
        if (filter != null) filter.preloadWord(RetiredKeyLog.computeHash(digest), batch);
    }

    void addTask(RowDigest digest, long expiresAtMillis) {
        if (!hasNewHashes) encodingMillis = tenure.getShardTimeMillis();
        hasNewHashes = true;
        long hash = RetiredKeyLog.computeHash(digest);
        log.addHash(hash, expiresAtMillis, encodingMillis);
        if (filter != null) filter.addHash(hash);
        if (isFillingNextFilter && nextFilter != null) nextFilter.addHash(hash);
    }

    void encodeChanges(Mutations.Builder mutations) {
        if (hasNewHashes) log.encodeChanges(mutations, encodingMillis);
        hasNewHashes = false;
    }

    /** The log continues, because a closed shard still commits its decided changes. */
    void close() {
        shrinkTimer.cancel();
        replaceFilter(null);
        loader.budget().releaseFilter(nextFilter);
        nextFilter = null;
    }

    StreamPosition closeStreams() {
        log.closeStreams();
        return log.getNextPosition();
    }

    private void startLoad() {
        if (isLoading) return;
        isLoading = true;
        shrinkTimer.cancel();
        // The store has this time after the commit, so it too treats the skipped rows as expired.
        long startMillis = tenure.getShardTimeMillis();
        List<StreamSize> streams = new ArrayList<>();
        loader.runAfterCommit(() -> loader.scanTable(
                RetiredKeyLog.createStartKey(RowKeys.RETIRED_COUNT, startMillis),
                row -> streams.add(new StreamSize(
                        RetiredKeyLog.parseExpiryMillis(row.key()), RetiredKeyLog.parseHashCount(row.value()))),
                () -> createNextFilter(startMillis, streams)));
    }

    private void createNextFilter(long startMillis, List<StreamSize> streams) {
        long hashCount = streams.stream().mapToLong(StreamSize::hashCount).sum();
        long minHashCount = (long) MIN_SEGMENTS_PER_FILTER * segmentHashCount;
        long preferredBytes = Math.max(hashCount, minHashCount) * PREFERRED_BITS_PER_KEY / Byte.SIZE;
        if (preferredBytes > loader.budget().getAvailableBytes()) replaceFilter(null);
        long byteCount = Math.min(preferredBytes, loader.budget().getAvailableBytes());
        if (byteCount < Math.max(Long.BYTES, hashCount * MIN_BITS_PER_KEY / Byte.SIZE)) {
            endLoad();
            return;
        }
        BloomFilter created = loader.budget().createFilter(byteCount);
        nextFilter = created;
        allocateChunks(
                created,
                () -> fillNextFilter(created, startMillis, () -> {
                    if (hashCount > minHashCount) scheduleShrink(streams, hashCount);
                }));
    }

    private void allocateChunks(BloomFilter created, Runnable onAllocated) {
        if (created.allocateChunk()) onAllocated.run();
        else loader.runStep(() -> allocateChunks(created, onAllocated));
    }

    /** A hash is in a row that precedes the commit and no longer changes, or is added when it is encoded. */
    private void fillNextFilter(BloomFilter created, long startMillis, Runnable onLoaded) {
        isFillingNextFilter = true;
        log.closeStreams();
        loader.runAfterCommit(() -> loader.scanTable(
                RetiredKeyLog.createStartKey(RowKeys.RETIRED_HASHES, startMillis),
                row -> RetiredKeyLog.addHashesOfRow(row.value(), created),
                () -> {
                    replaceFilter(created);
                    // A filter that the budget has kept small gets a quarter more keys, so that loads stay rare.
                    maxHashCount = Math.max(
                            created.getByteCount() * Byte.SIZE / FULL_BITS_PER_KEY, created.getHashCount() * 5 / 4);
                    endLoad();
                    onLoaded.run();
                }));
    }

    private void endLoad() {
        nextFilter = null;
        isFillingNextFilter = false;
        isLoading = false;
        nextLoadNanos = loader.context().getNanos() + MIN_RELOAD_INTERVAL_NANOS;
    }

    /** Loads again when half of the loaded keys have expired, so that a shard whose traffic has ended frees its memory. */
    private void scheduleShrink(List<StreamSize> streams, long hashCount) {
        long expiredCount = 0;
        for (StreamSize stream : streams) {
            expiredCount += stream.hashCount();
            if (2 * expiredCount < hashCount) continue;
            if (stream.expiresAtMillis() - tenure.getShardTimeMillis() <= MAX_DELAY_MILLIS)
                shrinkTimer.scheduleBy(Math.max(nextLoadNanos, tenure.toBrokerNanos(stream.expiresAtMillis())));
            return;
        }
    }

    private void replaceFilter(@Nullable BloomFilter replacement) {
        loader.budget().releaseFilter(filter);
        filter = replacement;
    }
}
