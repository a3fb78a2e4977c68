package io.fenceq.simulation;

import static java.util.Objects.requireNonNullElse;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.GroupEvent;
import io.fenceq.protocol.v1.ListEventsResponse;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.UpdateGroupRequest;
import io.fenceq.simulation.check.CommittedState;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/** Reads a group's change feed while its shards lose commits. A cursor must never continue in a shard that has had a loss. */
final class FeedLossClient {
    private final Function<Request, Response> transport;
    private final String group;
    private final Map<Integer, Long> nextOffsetsByPartition = new HashMap<>();
    private final BitSet cursorShards = new BitSet();
    private String cursor = "";
    private boolean isCursorInvalid;
    private int historyChangeCount;

    /** {@code transport} sends one try. */
    FeedLossClient(Function<Request, Response> transport, String group) {
        this.transport = transport;
        this.group = group;
    }

    int getHistoryChangeCount() {
        return historyChangeCount;
    }

    void recordLoss(BitSet shards) {
        isCursorInvalid |= !cursor.isEmpty() && cursorShards.intersects(shards);
    }

    /** Turns the feed on if the group exists without one, and reads to its end. */
    void readEvents(CommittedState state, int shardCount) {
        Request.Builder request = Request.newBuilder();
        while (true) {
            request.getListEventsBuilder().setGroup(group).setCursor(cursor).setPageSize(20);
            Response response = transport.apply(request.build());
            if (response.getProblem().getRetryable()) continue;
            if (response.hasProblem()) {
                if (!restartReading(response.getProblem())) return;
                continue;
            }
            ListEventsResponse page = response.getListEvents();
            for (GroupEvent event : page.getEventsList()) {
                Long expectedOffset = nextOffsetsByPartition.put(event.getPartition(), event.getOffset() + 1);
                assertEquals(requireNonNullElse(expectedOffset, 0L), event.getOffset(), event::toString);
            }
            cursor = page.getCursor();
            if (page.getHasMore()) continue;
            assertFalse(isCursorInvalid, "a cursor of group=" + group + " has survived a loss");
            recordShards(state, shardCount);
            return;
        }
    }

    /** Returns false if there is no feed to read. */
    private boolean restartReading(Problem problem) {
        ErrorCode code = problem.getCode();
        assertTrue(
                code == ErrorCode.GROUP_NOT_FOUND || code == ErrorCode.FEED_DISABLED || !cursor.isEmpty(),
                problem::toString);
        if (code == ErrorCode.HISTORY_CHANGED) {
            assertTrue(isCursorInvalid, "no shard of group=" + group + " has had a loss");
            historyChangeCount++;
        }
        cursor = "";
        isCursorInvalid = false;
        nextOffsetsByPartition.clear();
        if (code != ErrorCode.FEED_DISABLED) return code != ErrorCode.GROUP_NOT_FOUND;
        var update = UpdateGroupRequest.newBuilder()
                .setGroup(group)
                .setEventRetentionMillis(Duration.ofDays(1).toMillis());
        return transport
                .apply(Request.newBuilder().setUpdateGroup(update).build())
                .hasUpdateGroup();
    }

    private void recordShards(CommittedState state, int shardCount) {
        cursorShards.clear();
        for (QueueDescriptor queue : state.getQueues()) {
            if (!queue.getGroup().getName().equals(group)) continue;
            for (int partition = 0; partition < queue.getGroup().getPartitionCount(); partition++)
                cursorShards.set((queue.getGroup().getFirstShard() + partition) % shardCount);
        }
    }
}
