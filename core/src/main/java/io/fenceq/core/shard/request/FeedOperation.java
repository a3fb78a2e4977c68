package io.fenceq.core.shard.request;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.fenceq.core.call.ShardCall;
import io.fenceq.core.format.FeedRows;
import io.fenceq.core.proto.FeedPage;
import io.fenceq.core.proto.ReadFeed;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.core.shard.RequestOperation;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.feed.Feed;
import io.fenceq.core.shard.feed.Feeds;
import io.fenceq.core.shard.split.Split;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.GroupEvent;
import io.fenceq.protocol.v1.ListEventsResponse;
import io.fenceq.protocol.wire.FieldReader;
import io.fenceq.protocol.wire.FieldWriter;
import io.fenceq.store.ReadResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Copies the settings of a change feed to this shard, or reads the shard's part of the feed. */
final class FeedOperation extends RequestOperation {
    /** A scan that is too short makes the page short, and one that is too long is wasted. */
    private static final int EXPECTED_EVENT_BYTES = 128;

    private final ReadFeed read;
    private ReadResult.@Nullable Rows scannedRows;

    /** The feed's committed offset when the operation first ran. A scan includes the events before it. */
    private long endOffset;

    private long decidedOffset;

    FeedOperation(Shard shard, ShardCall call) {
        super(shard, call);
        read = request.getReadFeed();
    }

    @Override
    public void run() {
        if (request.hasSyncFeed()) {
            if (!shard.feeds.cache.requireFeed(this, request.getSyncFeed().getGroupId())) return;
            shard.feeds.applySettings(
                    request.getSyncFeed().getGroupId(), request.getSyncFeed().getFeed());
            replyAfterCommit(ShardResponse.newBuilder());
            return;
        }
        if (scannedRows != null) {
            replyWithRows(scannedRows.rows());
            return;
        }
        // A replaced owner would be wrong about each of these errors, so they await a commit.
        if (read.hasHistoryId() && read.getHistoryId() != shard.dataLoss.getHistoryId()) {
            failAfterCommit(
                    ErrorCode.HISTORY_CHANGED,
                    "cursor precedes a restore or recovery, which may have undone events; read again without a cursor");
            return;
        }
        if (!shard.feeds.cache.requireFeed(this, read.getGroupId())) return;
        Feed feed = shard.feeds.applySettings(read.getGroupId(), read.getSettings());
        endOffset = feed.getCommittedOffset();
        decidedOffset = feed.getEndOffset();
        if (feed.getId() != read.getSettings().getFeedId()) {
            failAfterCommit(
                    feed.getId() == 0 ? ErrorCode.FEED_DISABLED : ErrorCode.CURSOR_EXPIRED,
                    "the feed has been turned off");
        } else if (read.getMaxEvents() > endOffset - read.getOffset()) {
            failAfterCommit(ErrorCode.INVALID_ARGUMENT, "cursor was not issued by this cluster");
        } else if (read.getMaxEvents() > 0 || (!read.hasOffset() && endOffset > 0)) {
            scanRows();
        } else if (!read.getWaits()
                || read.getOffset() < endOffset
                || isSplitSinceLookUp()
                || !WaitingRequests.trySuspend(shard, call, feed)) {
            replyWithPage(FeedPage.newBuilder().setOffset(read.getOffset()));
        }
    }

    private boolean isSplitSinceLookUp() {
        Split split = shard.splits.findSplit(read.getGroupId());
        return split != null && split.group.getPartitionCount() > read.getPartitionCount();
    }

    private void scanRows() {
        long feedId = read.getSettings().getFeedId();
        int maxRows = Math.max(1, read.getMaxEvents());
        // The last row can also have these events, but a reader that keeps up has none.
        long laterEventCount = Math.max(0, endOffset - read.getOffset() - maxRows);
        beginWait();
        shard.reader
                .getBackgroundReader()
                .scanBytes(
                        FeedRows.createOffsetBound(feedId, read.getOffset()),
                        FeedRows.createOffsetBound(feedId, endOffset),
                        maxRows,
                        Math.max(1, Math.min(read.getMaxBytes(), maxRows * EXPECTED_EVENT_BYTES)),
                        (int) Math.min(Feeds.MAX_ROW_BYTES, laterEventCount * EXPECTED_EVENT_BYTES),
                        page -> {
                            scannedRows = page;
                            endWait();
                        });
    }

    private void replyWithRows(List<ReadResult.Row> rows) {
        long firstOffset =
                rows.isEmpty() ? endOffset : FeedRows.getFirstOffset(rows.get(0).key());
        if (!read.hasOffset()) {
            replyWithPage(FeedPage.newBuilder().setOffset(firstOffset));
        } else if (firstOffset > read.getOffset()) {
            failAfterCommit(
                    ErrorCode.CURSOR_EXPIRED,
                    "partition=" + read.getPartition() + " has lost " + (firstOffset - read.getOffset())
                            + " events after the cursor to their retention; read again without a cursor");
        } else {
            replyWithPage(FeedPage.newBuilder().setOffset(read.getOffset()).setEvents(copyEvents(rows, firstOffset)));
        }
    }

    private ByteString copyEvents(List<ReadResult.Row> rows, long firstOffset) {
        FieldWriter output = shard.storage.resources.rowEncoder.beginValue();
        long offset = firstOffset;
        for (ReadResult.Row row : rows) {
            checkState(
                    FeedRows.getFirstOffset(row.key()) == offset,
                    "the feed of groupId=%s lacks offset=%s",
                    read.getGroupId(),
                    offset);
            for (var input = new FieldReader(row.value(), 0, row.value().length); input.hasRemaining(); offset++) {
                int length = (int) input.readRawVarint();
                int eventOffset = input.skipBytes(length);
                if (offset < read.getOffset()) continue;
                if (offset == read.getOffset() + read.getMaxEvents() || output.size() > read.getMaxBytes())
                    return output.toByteString();
                int lengthOffset = output.beginMessage(ListEventsResponse.EVENTS_FIELD_NUMBER);
                output.writeRawBytes(row.value(), eventOffset, length);
                output.writeVarint(GroupEvent.PARTITION_FIELD_NUMBER, read.getPartition());
                output.writeVarint(GroupEvent.OFFSET_FIELD_NUMBER, offset);
                output.endMessage(lengthOffset);
            }
        }
        return output.toByteString();
    }

    private void replyWithPage(FeedPage.Builder page) {
        // The store can have applied a commit that is not confirmed yet.
        if (read.getIsLinearizable())
            replyAfterCommit(ShardResponse.newBuilder().setFeedPage(page.setEndOffset(decidedOffset)));
        else replyNow(ShardResponse.newBuilder().setFeedPage(page.setEndOffset(endOffset)));
    }
}
