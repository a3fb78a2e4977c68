package io.fenceq.simulation.check;

import static io.fenceq.simulation.check.Violation.checkInvariant;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.fenceq.core.proto.GroupRecord;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.GroupEvent;
import io.fenceq.protocol.v1.ListEventsRequest;
import io.fenceq.protocol.v1.ListEventsResponse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks the pages of one reader, from its request without a cursor on: it gets every retained event once, each key's in commit
 * order, and an error only if it has missed an event or the feed was turned off.
 */
public final class FeedProgress {
    private final CommittedState state;
    private final String groupName;
    private final long initialVersion;
    private final long feedId;

    /** The events of a feed that had expired at the first request. */
    private final Map<CommittedFeeds.Part, Integer> initialExpiredCounts = new HashMap<>();

    private final Map<Integer, Integer> nextOffsetsByShard = new HashMap<>();
    private final Map<String, Integer> sequencesByOrderingKey = new HashMap<>();

    /** By shard, the events that had expired at the first response. The reader must get all others. */
    private final Map<Integer, Integer> maxSkippedCounts = new HashMap<>();

    public FeedProgress(CommittedState state, String groupName) {
        this.state = state;
        this.groupName = groupName;
        initialVersion = getGroup().getFeed().getVersion();
        feedId = getGroup().getFeed().getFeedId();
        for (CommittedFeeds.Part feed : state.feeds.entriesByFeed.keySet())
            initialExpiredCounts.put(feed, countExpiredEvents(feed));
    }

    /** Returns a value for {@link #checkPage}. Call it before each request. */
    public int getSequence() {
        return state.feeds.entriesByFeed.size();
    }

    /** Returns false once the feed has been turned off or on. The reader may then have read either feed. */
    public boolean isCheckable() {
        return feedId == 0
                ? getGroup().getFeed().getVersion() == initialVersion
                : getGroup().getFeed().getFeedId() == feedId;
    }

    public void checkPage(ListEventsRequest request, int requestSequence, ListEventsResponse page) {
        checkInvariant(
                page.getEventsCount() <= request.getPageSize(), "the page exceeds pageSize=%s", request.getPageSize());
        if (request.getCursor().isEmpty()) {
            for (CommittedShard shard : state.shards)
                maxSkippedCounts.put(shard.id, countExpiredEvents(getFeed(shard.id)));
        }
        for (GroupEvent event : page.getEventsList()) checkEvent(event);
        if (page.getHasMore() || request.getWaitMillis() > 0) return;
        checkInvariant(
                findFirstUnreadSequence() >= requestSequence,
                "the reader of group=%s was told that it is up to date",
                groupName);
    }

    private void checkEvent(GroupEvent event) {
        int shard = (getGroup().getFirstShard() + event.getPartition()) % state.shards.size();
        List<CommittedFeeds.Entry> entries = state.feeds.entriesByFeed.get(getFeed(shard));
        int offset = (int) event.getOffset();
        checkInvariant(
                offset < entries.size()
                        && entries.get(offset)
                                .event()
                                .equals(event.toBuilder()
                                        .clearPartition()
                                        .clearOffset()
                                        .build()),
                "%s is not committed",
                event);
        Integer expectedOffset = nextOffsetsByShard.put(shard, offset + 1);
        checkInvariant(
                expectedOffset == null ? offset <= maxSkippedCounts.getOrDefault(shard, 0) : offset == expectedOffset,
                "%s follows nextOffset=%s",
                event,
                expectedOffset);
        if (!event.hasOrderingKey()) return;
        int sequence = entries.get(offset).sequence();
        checkInvariant(
                requireNonNullElse(sequencesByOrderingKey.put(event.getOrderingKey(), sequence), -1) < sequence,
                "%s follows a later event of its key",
                event);
    }

    public void checkError(ErrorCode code) {
        boolean isJustified = switch (code) {
            case FEED_DISABLED -> getGroup().getFeed().getFeedId() == 0;
            case CURSOR_EXPIRED ->
                state.shards.stream()
                        .anyMatch(shard -> countExpiredEvents(getFeed(shard.id))
                                > nextOffsetsByShard.getOrDefault(
                                        shard.id, initialExpiredCounts.getOrDefault(getFeed(shard.id), 0)));
            default -> false;
        };
        checkInvariant(isJustified, "the reader of group=%s got %s", groupName, code);
    }

    public boolean hasReadAllEvents() {
        return findFirstUnreadSequence() == Integer.MAX_VALUE;
    }

    private int findFirstUnreadSequence() {
        int sequence = Integer.MAX_VALUE;
        for (CommittedShard shard : state.shards) {
            List<CommittedFeeds.Entry> entries = state.feeds.entriesByFeed.get(getFeed(shard.id));
            int offset = nextOffsetsByShard.getOrDefault(shard.id, maxSkippedCounts.getOrDefault(shard.id, 0));
            if (offset < entries.size())
                sequence = Math.min(sequence, entries.get(offset).sequence());
        }
        return sequence;
    }

    private int countExpiredEvents(CommittedFeeds.Part feed) {
        long nowMillis = state.shards.get(feed.shard()).timeMillis;
        return (int) state.feeds.entriesByFeed.get(feed).stream()
                .filter(entry -> entry.expiresAtMillis() <= nowMillis)
                .count();
    }

    private CommittedFeeds.Part getFeed(int shard) {
        return new CommittedFeeds.Part(shard, feedId);
    }

    private GroupRecord getGroup() {
        return requireNonNull(state.feeds.groupsByName.get(groupName));
    }
}
