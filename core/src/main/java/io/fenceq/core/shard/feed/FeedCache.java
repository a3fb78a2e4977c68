package io.fenceq.core.shard.feed;

import static com.google.common.base.Preconditions.checkState;
import static io.fenceq.core.common.Context.MILLISECOND;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.fenceq.core.common.Timers;
import io.fenceq.core.environment.Preloadable;
import io.fenceq.core.format.FeedRows;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.FeedRecord;
import io.fenceq.core.shard.operation.Operation;
import io.fenceq.core.shard.partition.Partitions;
import io.fenceq.core.shard.storage.ReadWaiter;
import io.fenceq.core.shard.storage.Row;
import io.fenceq.core.shard.storage.ShardStorage;
import io.fenceq.store.Mutations;
import io.fenceq.store.ReadResult;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The feeds of one shard that are in memory. While they fit the owner's {@link Budget}, those are all, and a group without one has no
 * record. Beyond it, the cache is partial: unused feeds stay in the store, and a group's record is read before its first use.
 *
 * <p>Invariant: the group of each partition in memory {@link #isLoaded}, if the partition is loaded and the shard is past its takeover's
 * scan. A feed is evicted only if the store has its current record.
 */
public final class FeedCache implements Preloadable {
    /** The feeds of all shards of an owner. */
    public static final class Budget {
        private long feedCount;
    }

    private static final long EVICTION_DELAY_NANOS = 100 * MILLISECOND;

    private final ShardStorage storage;
    private final Partitions partitions;
    private final Budget budget;
    private final Long2ObjectOpenHashMap<Feed> feedsByGroupId = new Long2ObjectOpenHashMap<>();
    private final Timers.Timer evictionTimer;
    private boolean isPartial;
    private boolean isClosed;

    /** The feeds that the latest eviction has found in use. The next one waits for as many further feeds. */
    private int retainedCount;

    FeedCache(ShardStorage storage, Partitions partitions, Budget budget) {
        this.storage = storage;
        this.partitions = partitions;
        this.budget = budget;
        evictionTimer = storage.context.timers.create(this::evictUnusedFeeds);
    }

    @Override
    public int preloadMemory() {
        return feedsByGroupId.size();
    }

    public boolean isPartial() {
        return isPartial;
    }

    /** Returns whether the group's record, or its absence, is known without a read. */
    public boolean isLoaded(long groupId) {
        return !isPartial || feedsByGroupId.containsKey(groupId);
    }

    /** Adds a row of the takeover's scan, or leaves it and all later ones in the store. */
    public void addScannedRecord(ReadResult.Row row) {
        isPartial |= isFull();
        if (!isPartial) putFeed(FeedRows.getGroupId(row.key()), RowValues.parseValue(FeedRecord.parser(), row.value()));
    }

    /** Returns whether the group {@link #isLoaded}. Otherwise {@code operation} waits for that. */
    public boolean requireFeed(Operation operation, long groupId) {
        if (isLoaded(groupId)) return true;
        operation.requireRow(createKey(groupId), (unused, key) -> new RecordRow(key, groupId));
        return false;
    }

    /** Runs {@code onLoaded} once the group {@link #isLoaded}, which it is not yet. Returns the action that cancels the wait. */
    @CanIgnoreReturnValue
    public Runnable loadFeed(long groupId, Runnable onLoaded) {
        checkState(!isLoaded(groupId), "the feed of groupId=%s is loaded", groupId);
        RecordRow row = storage.rows.acquireRow(createKey(groupId), (unused, key) -> new RecordRow(key, groupId));
        var waiter = new ReadWaiter() {
            @Override
            public void beginWait() {}

            @Override
            public void endWait() {
                onLoaded.run();
                storage.rows.unpin(row);
            }

            @Override
            public int preloadMemory() {
                return 0;
            }
        };
        row.awaitLoad(waiter);
        return () -> {
            // An earlier waiter can cancel this one while the row resumes them.
            if (row.isLoaded()) return;
            row.removeWaiter(waiter);
            storage.rows.unpin(row);
        };
    }

    public void close() {
        isClosed = true;
        evictionTimer.cancel();
        budget.feedCount -= feedsByGroupId.size();
    }

    /** Returns null if the group's feed is not in memory. */
    @Nullable
    Feed findFeed(long groupId) {
        return feedsByGroupId.isEmpty() ? null : feedsByGroupId.get(groupId);
    }

    /** Returns null only if the group, which {@link #isLoaded}, has no record. */
    @Nullable
    Feed findLoadedFeed(long groupId) {
        Feed feed = findFeed(groupId);
        checkState(feed != null || !isPartial, "the feed of groupId=%s was used without being required", groupId);
        return feed;
    }

    Feed addFeed(long groupId, FeedRecord record) {
        Feed feed = putFeed(groupId, record);
        if (!isClosed && isFull() && feedsByGroupId.size() > 2L * retainedCount)
            evictionTimer.scheduleWithin(EVICTION_DELAY_NANOS);
        return feed;
    }

    @CanIgnoreReturnValue
    private Feed putFeed(long groupId, FeedRecord record) {
        var feed = new Feed(groupId, record);
        checkState(feedsByGroupId.put(groupId, feed) == null, "the feed of groupId=%s was loaded twice", groupId);
        if (!isClosed) budget.feedCount++;
        return feed;
    }

    /** A shard can always have its share, so the first shards of an owner do not make all later ones partial. */
    private boolean isFull() {
        int maxCount = storage.context.options.getMaxFeeds();
        return budget.feedCount >= maxCount
                && feedsByGroupId.size() >= maxCount / storage.context.layout.getShardCount();
    }

    /** Only this timer evicts, so a feed never leaves memory while an operation runs. */
    private void evictUnusedFeeds() {
        LongSet usedGroupIds = partitions.listGroupIds();
        int previousCount = feedsByGroupId.size();
        feedsByGroupId
                .values()
                .removeIf(feed -> !usedGroupIds.contains(feed.groupId)
                        && !feed.isPinned
                        && feed.writeSequence <= storage.tenure.getReleasedSequence()
                        && !storage.waiters.contains(feed));
        budget.feedCount -= previousCount - feedsByGroupId.size();
        if (!isPartial && feedsByGroupId.size() < previousCount) {
            isPartial = true;
            usedGroupIds.forEach((LongConsumer) groupId -> {
                if (!isLoaded(groupId)) putFeed(groupId, FeedRecord.getDefaultInstance());
            });
        }
        feedsByGroupId.trim();
        retainedCount = feedsByGroupId.size();
    }

    private static ByteString createKey(long groupId) {
        return ByteString.copyFrom(FeedRows.createRecordKey(groupId));
    }

    /** The read of a record. It pins its feed until all who have waited for it are done, so a loaded one implies a loaded feed. */
    private final class RecordRow extends Row {
        private final long groupId;
        private @Nullable Feed feed;

        RecordRow(ByteString key, long groupId) {
            super(FeedCache.this.storage, key);
            this.groupId = groupId;
        }

        @Override
        public void decode(byte[] value) {
            addPinnedFeed(RowValues.parseValue(FeedRecord.parser(), value));
        }

        @Override
        protected void onAbsent() {
            addPinnedFeed(FeedRecord.getDefaultInstance());
        }

        private void addPinnedFeed(FeedRecord record) {
            feed = addFeed(groupId, record);
            feed.isPinned = true;
        }

        @Override
        protected void onEvicted() {
            if (feed != null) feed.isPinned = false;
        }

        @Override
        public void encodeChanges(Mutations.Builder mutations) {
            throw new IllegalStateException("only Feeds writes the record of groupId=" + groupId);
        }

        @Override
        public int estimateBytes() {
            return 0;
        }

        @Override
        protected boolean isCacheable() {
            return false;
        }
    }
}
