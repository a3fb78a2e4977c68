package io.fenceq.core.shard.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.fenceq.core.common.QueueChanges;
import io.fenceq.core.common.WriterPool;
import io.fenceq.core.environment.Preloadable;
import io.fenceq.core.format.FeedRows;
import io.fenceq.core.format.MutableTaskRecord;
import io.fenceq.core.format.RowEncoder;
import io.fenceq.core.lease.Tenure;
import io.fenceq.core.proto.FeedRecord;
import io.fenceq.core.proto.FeedSettings;
import io.fenceq.core.proto.GroupRecord;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.shard.partition.Partitions;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.core.shard.storage.ShardStorage;
import io.fenceq.protocol.v1.GroupEvent;
import io.fenceq.protocol.v1.TaskEvent;
import io.fenceq.protocol.wire.FieldWriter;
import io.fenceq.store.Mutations;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The change feeds of one shard. A commit writes one row with the events of each group, and that group's {@code FeedRecord}. It
 * reads nothing, and no reader affects it. See journal/change-feed.md.
 */
public final class Feeds implements Preloadable {
    /** A larger commit has several rows, so that a small page needs no large read. */
    public static final int MAX_ROW_BYTES = 32 << 10;

    private static final int ROW_OVERHEAD_BYTES = 96;

    public final FeedCache cache;

    private final ShardStorage storage;
    private int expectedRowBytes;
    private final Partitions partitions;
    private final List<Feed> changedFeeds = new ArrayList<>();
    private final List<EventRow> openRows = new ArrayList<>();

    public Feeds(ShardStorage storage, Partitions partitions, FeedCache.Budget budget) {
        this.storage = storage;
        this.partitions = partitions;
        cache = new FeedCache(storage, partitions, budget);
    }

    @Override
    public int preloadMemory() {
        return cache.preloadMemory() + changedFeeds.size();
    }

    /** Returns the group's feed, which has {@code settings} unless it knows later ones. The group {@link FeedCache#isLoaded}. */
    @CanIgnoreReturnValue
    public Feed applySettings(long groupId, FeedSettings settings) {
        Feed feed = cache.findLoadedFeed(groupId);
        if (feed == null) feed = cache.addFeed(groupId, FeedRecord.getDefaultInstance());
        if (settings.getVersion() <= feed.settings.getVersion()) return feed;
        feed.setSettings(settings);
        markChanged(feed);
        storage.waiters.wakeAfterCommit(feed);
        return feed;
    }

    /** Returns whether the tasks of {@code group} write events. */
    public boolean isEnabled(GroupRecord group) {
        Feed feed = cache.findFeed(group.getGroupId());
        if (feed != null && feed.settings.getVersion() >= group.getFeed().getVersion()) return feed.getId() != 0;
        return group.getFeed().getFeedId() != 0;
    }

    /** Ends the waits of the group's readers, which must also watch its new partitions. */
    public void wakeReaders(long groupId) {
        Feed feed = cache.findFeed(groupId);
        if (feed != null) storage.waiters.wakeAfterCommit(feed);
    }

    /** Records an event of the current step of an unfinished or dead-lettered task. */
    public void recordTaskEvent(
            TaskRow task, QueuePartition partition, TaskEvent.Type type, ByteString actor, String detail) {
        EventRow row = findRow(partition);
        if (row == null) return;
        MutableTaskRecord record = task.record;
        FieldWriter output = row.beginEvent(type, partition, actor);
        output.writeBytes(
                GroupEvent.TASK_KEY_FIELD_NUMBER,
                record.originQueueId == 0
                        ? record.taskKey
                        : partitions.formatTaskKey(task).getBytes(UTF_8));
        output.writeBytes(GroupEvent.ORDERING_KEY_FIELD_NUMBER, record.orderingKey);
        output.writeVarint(GroupEvent.TASK_ID_FIELD_NUMBER, record.taskId);
        output.writeVarint(GroupEvent.ATTEMPT_FIELD_NUMBER, record.attempt);
        if (!detail.isEmpty()) output.writeBytes(GroupEvent.DETAIL_FIELD_NUMBER, detail.getBytes(UTF_8));
        if (record.getStep() > 1) output.writeVarint(GroupEvent.STEP_FIELD_NUMBER, record.getStep());
        row.endEvent();
    }

    /** Records an event of an ordering key, or of the partition's queue if {@code orderingKey} is empty. */
    public void recordOperatorEvent(QueuePartition partition, TaskEvent.Type type, String orderingKey, String actor) {
        EventRow row = findRow(partition);
        if (row == null) return;
        row.beginEvent(type, partition, ByteString.copyFromUtf8(actor))
                .writeBytes(GroupEvent.ORDERING_KEY_FIELD_NUMBER, orderingKey.getBytes(UTF_8));
        row.endEvent();
    }

    /** Records the changes from {@code previous} to the partition's descriptor. Only a queue's first partition does. */
    public void recordQueueChanges(QueuePartition partition, QueueDescriptor previous) {
        if (partition.getIndex() != 0) return;
        for (TaskEvent.Type type : QueueChanges.listEvents(previous, partition.getDescriptor()))
            recordOperatorEvent(partition, type, "", "");
    }

    public void encodeChanges(Mutations.Builder mutations) {
        if (changedFeeds.isEmpty()) return;
        for (EventRow row : openRows) row.encode(mutations);
        openRows.clear();
        RowEncoder encoder = storage.resources.rowEncoder;
        for (Feed feed : changedFeeds) {
            feed.writeRecord(encoder.beginValue());
            encoder.putValue(mutations, FeedRows.createRecordKey(feed.groupId), Mutations.NEVER_EXPIRES);
            feed.isChanged = false;
            feed.openRow = null;
        }
        changedFeeds.clear();
    }

    /** Returns the row for the next event, or null if the partition's group has no feed. */
    private @Nullable EventRow findRow(QueuePartition partition) {
        GroupRecord group = partition.getDescriptor().getGroup();
        // A partition that the group has gained can have a task before any request has copied the settings here.
        Feed feed = group.hasFeed()
                ? applySettings(group.getGroupId(), group.getFeed())
                : cache.findLoadedFeed(group.getGroupId());
        if (feed == null || feed.getId() == 0) return null;
        if (feed.openRow == null || feed.openRow.output.size() >= MAX_ROW_BYTES) {
            feed.openRow = new EventRow(feed);
            openRows.add(feed.openRow);
            storage.tenure.afterCommit(feed.openRow);
            markChanged(feed);
        }
        return feed.openRow;
    }

    private void markChanged(Feed feed) {
        storage.tenure.requestCommit(ROW_OVERHEAD_BYTES);
        if (!feed.isChanged) changedFeeds.add(feed);
        feed.isChanged = true;
        feed.writeSequence = storage.tenure.getOpenSequence();
    }

    /** Consecutive events of one feed in one commit. */
    final class EventRow implements Tenure.CommitCallback {
        private final Feed feed;
        private final long feedId;
        private final long expiryMillis;

        /** Returns to its pool when the row is encoded. */
        private final FieldWriter output = storage.context.writers.acquireWriter(expectedRowBytes);

        private long endOffset;
        private int eventCount;
        private int lengthOffset;

        EventRow(Feed feed) {
            this.feed = feed;
            feedId = feed.getId();
            expiryMillis = feed.advanceExpiry(storage.tenure.getShardTimeMillis());
        }

        FieldWriter beginEvent(TaskEvent.Type type, QueuePartition partition, ByteString actor) {
            lengthOffset = output.beginDelimitedMessage();
            output.writeVarint(GroupEvent.TYPE_FIELD_NUMBER, type.getNumber());
            output.writeVarint(GroupEvent.TIME_FIELD_NUMBER, storage.context.getWallMillis());
            output.writeBytes(GroupEvent.QUEUE_FIELD_NUMBER, partition.getEncodedQueueName());
            output.writeBytes(GroupEvent.ACTOR_FIELD_NUMBER, actor);
            return output;
        }

        void endEvent() {
            output.endMessage(lengthOffset);
            eventCount++;
            endOffset = ++feed.endOffset;
            storage.tenure.requestCommit(output.size() - lengthOffset);
        }

        void encode(Mutations.Builder mutations) {
            mutations.put(
                    FeedRows.createEventsKey(feedId, endOffset, eventCount),
                    output.getArray(),
                    output.size(),
                    expiryMillis);
            expectedRowBytes = WriterPool.updateExpectedBytes(expectedRowBytes, output.size());
            storage.context.writers.releaseWriter(output);
        }

        @Override
        public void onCommitted() {
            if (feed.getId() != feedId) return;
            feed.committedOffset = endOffset;
            storage.waiters.wake(feed);
        }
    }
}
