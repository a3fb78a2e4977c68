package io.fenceq.core.gateway.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.protobuf.InvalidProtocolBufferException;
import io.fenceq.core.proto.FeedCursorState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A reader's position in each partition of one feed. */
final class FeedCursor {
    /** {@code endOffset} is from the latest snapshot of the partitions, and at least {@code offset}. */
    record Position(long historyId, long offset, long endOffset) {
        long countRemainingEvents() {
            return endOffset - offset;
        }

        Position advance(int eventCount) {
            return new Position(historyId, offset + eventCount, endOffset);
        }
    }

    /** Upper bounds on the text of a cursor: its fixed fields, and the two offsets and the history ID of each partition. */
    private static final int MAX_FIXED_CHARACTERS = 64;

    private static final int MAX_PARTITION_CHARACTERS = 40;

    final long feedId;

    /** 0 in a cursor of release 0.5.0. */
    long clusterId;

    /** By partition. Those that the group has gained since the latest snapshot are missing. */
    final List<Position> positions = new ArrayList<>();

    FeedCursor(long feedId) {
        this.feedId = feedId;
    }

    boolean hasRemainingEvents() {
        return positions.stream().anyMatch(position -> position.countRemainingEvents() > 0);
    }

    /** Returns null unless {@link #format} has returned {@code text} for {@code group}, which has at most {@code shardCount} partitions. */
    static @Nullable FeedCursor parse(String group, String text, int shardCount) {
        if (text.length() > MAX_FIXED_CHARACTERS + MAX_PARTITION_CHARACTERS * shardCount) return null;
        try {
            byte[] bytes = Base64.getUrlDecoder().decode(text);
            int length = bytes.length - Integer.BYTES;
            if (length < 0 || ByteBuffer.wrap(bytes).getInt(length) != computeChecksum(group, bytes, length))
                return null;
            FeedCursorState state = FeedCursorState.parser().parseFrom(bytes, 0, length);
            if (state.getOffsetsCount() > shardCount) return null;
            var cursor = new FeedCursor(state.getFeedId());
            cursor.clusterId = state.getClusterId();
            for (int partition = 0; partition < state.getOffsetsCount(); partition++) {
                long offset = state.getOffsets(partition);
                long endOffset =
                        offset + (state.getRemainingCountsCount() == 0 ? 0 : state.getRemainingCounts(partition));
                if (offset < 0 || endOffset < offset) return null;
                int historyIndex = state.getHistoryIndexesCount() == 0 ? 0 : state.getHistoryIndexes(partition);
                cursor.positions.add(new Position(state.getHistoryIds(historyIndex), offset, endOffset));
            }
            return cursor;
        } catch (IllegalArgumentException | IndexOutOfBoundsException | InvalidProtocolBufferException malformed) {
            return null;
        }
    }

    String format(String group) {
        List<Long> historyIds =
                positions.stream().map(Position::historyId).distinct().toList();
        boolean hasRemainingEvents = hasRemainingEvents();
        var state = FeedCursorState.newBuilder()
                .setFeedId(feedId)
                .setClusterId(clusterId)
                .addAllHistoryIds(historyIds);
        for (Position position : positions) {
            state.addOffsets(position.offset);
            if (hasRemainingEvents) state.addRemainingCounts(position.countRemainingEvents());
            if (historyIds.size() > 1) state.addHistoryIndexes(historyIds.indexOf(position.historyId));
        }
        byte[] bytes = state.build().toByteArray();
        return Base64.getUrlEncoder()
                .withoutPadding()
                .encodeToString(Bytes.concat(bytes, Ints.toByteArray(computeChecksum(group, bytes, bytes.length))));
    }

    private static int computeChecksum(String group, byte[] bytes, int length) {
        var checksum = new CRC32C();
        checksum.update(group.getBytes(UTF_8));
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }
}
