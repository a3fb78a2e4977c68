package io.fenceq.core.gateway.feed;

import io.fenceq.core.access.Permissions;
import io.fenceq.core.common.Context;
import io.fenceq.core.common.GroupSplits;
import io.fenceq.core.common.Timers;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.gateway.feed.FeedCursor.Position;
import io.fenceq.core.gateway.routing.Call;
import io.fenceq.core.metrics.CoreMetrics.Counter;
import io.fenceq.core.proto.FeedPage;
import io.fenceq.core.proto.FeedSettings;
import io.fenceq.core.proto.GroupRecord;
import io.fenceq.core.proto.ReadFeed;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.GroupEvent;
import io.fenceq.protocol.v1.ListEventsRequest;
import io.fenceq.protocol.v1.ListEventsResponse;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * One page of a change feed. If the cursor has reached its snapshot of the partitions' end offsets, the listing takes the next
 * snapshot, and waits while that has no event. It then divides the page among the partitions that have events.
 *
 * <p>A key that a split moves has committed its last event in the ancestor before its first in the later partition. So a snapshot reads
 * the generations of partitions newest first, and the pages deliver them oldest first.
 */
final class EventListing {
    private static final int DEFAULT_PAGE_SIZE = 1_000;

    /** Each partition can exceed its share by one event. */
    private static final int MAX_PAGE_BYTES = 2 << 20;

    /** Keeps a page below gRPC's default limit, however many partitions exceed their shares. */
    private static final int MAX_RESPONSE_BYTES = 3 << 20;

    /** A typical event, as it is scanned, sent and parsed. A scan for larger ones returns fewer. */
    private static final int EVENT_BYTES = 512;

    private final EventListings listings;
    private final Context context;
    private final Call call;
    private final ListEventsRequest request;
    private final long waitEndNanos;
    private final Timers.Timer waitTimer;
    private final List<ShardRequest> watches = new ArrayList<>();
    private GroupRecord group = GroupRecord.getDefaultInstance();
    private FeedCursor cursor = new FeedCursor(0);
    private boolean hasOwnSnapshot;
    private int reservedPartitionCount;

    /** The call of the subrequests since the start or the latest wait. */
    private Call round;

    EventListing(EventListings listings, Call call, ListEventsRequest request) {
        this.listings = listings;
        this.call = call;
        this.request = request;
        context = listings.router.context;
        waitEndNanos = call.deadlineNanos - Call.TIMEOUT_NANOS;
        waitTimer = context.timers.create(this::replyWithoutEvents);
        round = createRound();
    }

    void start() {
        if (!request.getCursor().isEmpty()) {
            FeedCursor parsed =
                    FeedCursor.parse(request.getGroup(), request.getCursor(), context.layout.getShardCount());
            if (parsed == null) {
                call.fail(ErrorCode.INVALID_ARGUMENT, "cursor is malformed, or is not of group=" + request.getGroup());
                return;
            }
            cursor = parsed;
        }
        call.addAnswerListener(() -> {
            endWait();
            listings.releasePartitions(reservedPartitionCount);
        });
        if (reservePartitions(cursor.positions.size())) lookUpGroup();
    }

    /** Returns false, and the call is answered, if the gateway has no memory for a reader of {@code partitionCount} partitions. */
    private boolean reservePartitions(int partitionCount) {
        if (call.isAnswered()) return false;
        if (partitionCount <= reservedPartitionCount) return true;
        if (listings.tryReservePartitions(reservedPartitionCount, partitionCount)) {
            reservedPartitionCount = partitionCount;
            return true;
        }
        context.metrics.increment(Counter.OVERLOADED_REQUESTS);
        call.fail(
                ErrorCode.OVERLOADED,
                "broker " + context.nodeName + " has too many feed readers for another of partitionCount="
                        + partitionCount);
        return false;
    }

    void onWatchEnded(Response response) {
        if (watches.isEmpty()) return;
        endWait();
        round = createRound();
        if (response.hasProblem()) round.reply(response);
        else if (call.caller.isDisconnected()) replyWithoutEvents();
        else lookUpGroup();
    }

    /** A read changes nothing, so its outcome is never in doubt. */
    private Call createRound() {
        return new Call(context, call.principal, failure -> {
            Problem problem = failure.getProblem();
            call.fail(
                    problem.getCode() == ErrorCode.OUTCOME_UNKNOWN ? ErrorCode.UNAVAILABLE : problem.getCode(),
                    problem.getDetail());
        });
    }

    private void lookUpGroup() {
        var lookUp = ShardRequest.newBuilder().setShard(Context.CATALOG_SHARD);
        lookUp.getRequestBuilder().getGetGroupBuilder().setGroup(request.getGroup());
        listings.router.send(round, lookUp, response -> {
            group = response.getGroup();
            if (!reservePartitions(group.getPartitionCount())) return;
            if (cursor.positions.isEmpty())
                cursor = new FeedCursor(group.getFeed().getFeedId());
            if (!checkCursor(response.getClusterId())) return;
            cursor.clusterId = response.getClusterId();
            if (cursor.hasRemainingEvents()) readPage();
            else takeSnapshot(GroupSplits.countSplits(group), List.of());
        });
    }

    /** Fails the call, and returns false, unless the cursor is of the group's present feed. Other clusters can have the same feed ID. */
    private boolean checkCursor(long clusterId) {
        FeedSettings feed = group.getFeed();
        boolean isOfOtherCluster = cursor.clusterId == 0
                ? feed.getRequiresClusterId() && !cursor.positions.isEmpty() && cursor.feedId == feed.getFeedId()
                : cursor.clusterId != clusterId;
        if (feed.getFeedId() == 0)
            call.fail(ErrorCode.FEED_DISABLED, "group=" + group.getName() + " has eventRetentionMillis=0");
        else if (isOfOtherCluster)
            call.fail(
                    ErrorCode.HISTORY_CHANGED,
                    "cursor is of another cluster, or precedes a restore into this one; read again without a cursor");
        else if (cursor.feedId != feed.getFeedId())
            call.fail(ErrorCode.CURSOR_EXPIRED, "cursor is of an earlier feed of group=" + group.getName());
        else if (cursor.positions.size() > group.getPartitionCount())
            call.fail(ErrorCode.HISTORY_CHANGED, "cursor has more partitions than group=" + group.getName());
        return !call.isAnswered();
    }

    private void takeSnapshot(int generation, List<Position> laterPositions) {
        List<Integer> bounds = GroupSplits.listGenerationBounds(group);
        listings.fanOutLimiter.<Position>runSubrequests(
                round,
                bounds.get(generation + 1) - bounds.get(generation),
                (index, onPosition) -> {
                    ShardRequest.Builder read = createRead(bounds.get(generation) + index);
                    // A reader that waits is woken by the partition's real owner.
                    read.getReadFeedBuilder()
                            .setIsLinearizable(request.getWaitMillis() == 0 || !laterPositions.isEmpty());
                    listings.router.send(
                            round,
                            read,
                            response -> onPosition.accept(new Position(
                                    response.getHistoryId(),
                                    response.getFeedPage().getOffset(),
                                    response.getFeedPage().getEndOffset())));
                },
                generationPositions -> {
                    List<Position> positions = Stream.concat(generationPositions.stream(), laterPositions.stream())
                            .toList();
                    if (generation > 0) {
                        takeSnapshot(generation - 1, positions);
                        return;
                    }
                    hasOwnSnapshot = true;
                    cursor.positions.clear();
                    cursor.positions.addAll(positions);
                    if (cursor.hasRemainingEvents()) readPage();
                    else if (context.getNanos() >= waitEndNanos) replyWithoutEvents();
                    else if (!call.isAnswered()) beginWait();
                });
    }

    private void beginWait() {
        waitTimer.scheduleBy(waitEndNanos);
        listings.recordWaitStart(this, reservedPartitionCount);
        for (int partition = 0; partition < cursor.positions.size(); partition++) {
            ShardRequest.Builder watch = createRead(partition);
            watch.getReadFeedBuilder().setWaits(true).setPartitionCount(group.getPartitionCount());
            watches.add(watch.build());
        }
        // A watch can fail at once, which ends the wait.
        for (int index = 0; index < watches.size(); index++) listings.addWatch(watches.get(index), this);
    }

    private void endWait() {
        waitTimer.cancel();
        listings.recordWaitEnd(this);
        for (ShardRequest watch : watches) listings.removeWatch(watch, this);
        watches.clear();
    }

    private void readPage() {
        int[] eventCounts = dividePage();
        listings.pageLimiter.runCall(round, (long) IntStream.of(eventCounts).sum() * EVENT_BYTES, reservation -> {
            call.addAnswerListener(reservation::release);
            if (call.isAnswered()) reservation.release();
            else readEvents(eventCounts);
        });
    }

    private void readEvents(int[] eventCounts) {
        int[] partitions = IntStream.range(0, eventCounts.length)
                .filter(partition -> eventCounts[partition] > 0)
                .toArray();
        int totalCount = IntStream.of(eventCounts).sum();
        listings.fanOutLimiter.<FeedPage>runSubrequests(
                round,
                partitions.length,
                (index, onPage) -> {
                    int eventCount = eventCounts[partitions[index]];
                    ShardRequest.Builder read = createRead(partitions[index]);
                    read.getReadFeedBuilder().setMaxEvents(eventCount).setMaxBytes((int)
                            ((long) MAX_PAGE_BYTES * eventCount / totalCount));
                    listings.router.send(round, read, response -> onPage.accept(response.getFeedPage()));
                },
                pages -> {
                    var result = ListEventsResponse.newBuilder();
                    int byteCount = 0;
                    for (int index = 0; index < partitions.length; index++) {
                        byteCount += pages.get(index).getEvents().size();
                        if (byteCount > MAX_RESPONSE_BYTES || !hasReadEarlierGenerations(partitions[index])) break;
                        addEvents(result, partitions[index], pages.get(index));
                    }
                    reply(result);
                });
    }

    private boolean hasReadEarlierGenerations(int partition) {
        return group.getEarlierPartitionCountsList().stream()
                .allMatch(count -> count > partition || countRemainingEvents(count) == 0);
    }

    /** Counts in the first {@code partitionCount} partitions. */
    private long countRemainingEvents(int partitionCount) {
        return cursor.positions.stream()
                .limit(partitionCount)
                .mapToLong(Position::countRemainingEvents)
                .sum();
    }

    /** Returns the number of partitions in the first generation that has events, and in as many further ones as fit the page whole. */
    private int countReadablePartitions(int pageSize) {
        int readableCount = 0;
        for (int bound : GroupSplits.listGenerationBounds(group)) {
            if (countRemainingEvents(readableCount) == 0 || countRemainingEvents(bound) <= pageSize)
                readableCount = bound;
        }
        return readableCount;
    }

    /** Returns each partition's share, in proportion to its remaining events, so that all advance at the same pace. */
    private int[] dividePage() {
        int pageSize = request.hasPageSize() ? request.getPageSize() : DEFAULT_PAGE_SIZE;
        long[] remainingCounts = cursor.positions.stream()
                .limit(countReadablePartitions(pageSize))
                .mapToLong(Position::countRemainingEvents)
                .toArray();
        double totalCount = LongStream.of(remainingCounts).asDoubleStream().sum();
        int[] eventCounts = new int[remainingCounts.length];
        int freeCount = pageSize;
        // Rounding up can fill the page early, so no partition is always last.
        int firstPartition = context.random.nextInt(eventCounts.length);
        for (int index = 0; index < eventCounts.length; index++) {
            int partition = (firstPartition + index) % eventCounts.length;
            long share = (long) Math.ceil(remainingCounts[partition] / totalCount * pageSize);
            eventCounts[partition] = (int) Math.min(freeCount, Math.min(share, remainingCounts[partition]));
            freeCount -= eventCounts[partition];
        }
        return eventCounts;
    }

    private void addEvents(ListEventsResponse.Builder result, int partition, FeedPage page) {
        List<GroupEvent> events = RowValues.parseValue(
                        ListEventsResponse.parser(), page.getEvents().toByteArray())
                .getEventsList();
        cursor.positions.set(partition, cursor.positions.get(partition).advance(events.size()));
        result.addAllEvents(
                Permissions.isRestricted(call.principal)
                        ? events.stream()
                                .filter(event -> call.principal.canReach(event.getQueue()))
                                .toList()
                        : events);
    }

    /** Returns a read of the offsets. A partition that is newer than the cursor is read from its beginning. */
    private ShardRequest.Builder createRead(int partition) {
        var read = ReadFeed.newBuilder()
                .setGroupId(group.getGroupId())
                .setSettings(group.getFeed())
                .setPartition(partition);
        if (partition < cursor.positions.size()) {
            Position position = cursor.positions.get(partition);
            read.setOffset(position.offset()).setHistoryId(position.historyId());
        } else if (!cursor.positions.isEmpty()) {
            read.setOffset(0);
        }
        return ShardRequest.newBuilder()
                .setShard((group.getFirstShard() + partition) % context.layout.getShardCount())
                .setReadFeed(read);
    }

    void replyWithoutEvents() {
        reply(ListEventsResponse.newBuilder());
    }

    private void reply(ListEventsResponse.Builder result) {
        call.reply(Response.newBuilder()
                .setListEvents(result.setCursor(cursor.format(request.getGroup()))
                        .setHasMore(!hasOwnSnapshot || cursor.hasRemainingEvents())));
    }
}
