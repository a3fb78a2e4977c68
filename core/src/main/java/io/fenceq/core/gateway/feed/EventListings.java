package io.fenceq.core.gateway.feed;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.fenceq.core.access.Principal;
import io.fenceq.core.common.Context;
import io.fenceq.core.gateway.directory.FanOutLimiter;
import io.fenceq.core.gateway.routing.Call;
import io.fenceq.core.gateway.routing.CallLimiter;
import io.fenceq.core.gateway.routing.Router;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.protocol.v1.ListEventsRequest;
import io.fenceq.protocol.v1.Response;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Starts the reads of change feeds. Readers that wait at the same offset of a partition share one subrequest. */
public final class EventListings {
    private static final long WATCH_NANOS = 30 * Context.SECOND;

    /** A reader's position, watch and subrequest for one partition. */
    private static final int PARTITION_BYTES = 300;

    /** Readers of up to this many partitions are limited only by the number of requests, so they and the large ones cannot exclude each other. */
    private static final int SMALL_PARTITION_COUNT = 8;

    /** After this time, a waiting reader gives its part of the budget to one that would be refused. */
    private static final long MIN_WAIT_NANOS = 5 * Context.SECOND;

    final Router router;
    final FanOutLimiter fanOutLimiter;

    /** Counts the heap size of the pages that are being read. */
    final CallLimiter pageLimiter;

    private final Map<ShardRequest, Set<EventListing>> listingsByWatch = new HashMap<>();
    private final Map<EventListing, Long> waitStartNanosByLargeListing = new LinkedHashMap<>();
    private long reservedPartitionCount;

    public EventListings(Router router, FanOutLimiter fanOutLimiter) {
        this.router = router;
        this.fanOutLimiter = fanOutLimiter;
        pageLimiter = new CallLimiter(router.context, router.context.options.maxPendingBytes(), "requests for events");
    }

    /** The deadline of {@code call} is the time of a call after the end of the request's wait. */
    public void listEvents(Call call, ListEventsRequest request) {
        new EventListing(this, call, request).start();
    }

    /** Raises a reader's reservation from {@code heldCount} to {@code partitionCount}. A reader of any size fits while the limit is not reached. */
    boolean tryReservePartitions(int heldCount, int partitionCount) {
        if (isSmall(partitionCount)) return true;
        int chargedCount = isSmall(heldCount) ? 0 : heldCount;
        while ((reservedPartitionCount - chargedCount) * PARTITION_BYTES
                >= 2 * router.context.options.maxPendingBytes()) {
            if (!endLongestWait()) return false;
        }
        reservedPartitionCount += partitionCount - chargedCount;
        return true;
    }

    void releasePartitions(int partitionCount) {
        if (!isSmall(partitionCount)) reservedPartitionCount -= partitionCount;
        checkState(reservedPartitionCount >= 0, "feed readers have released more partitions than they reserved");
    }

    void recordWaitStart(EventListing listing, int partitionCount) {
        if (!isSmall(partitionCount)) waitStartNanosByLargeListing.put(listing, router.context.getNanos());
    }

    void recordWaitEnd(EventListing listing) {
        waitStartNanosByLargeListing.remove(listing);
    }

    /** Readers of idle feeds would otherwise hold the budget from one wait to the next. Returns false if no wait is long enough. */
    private boolean endLongestWait() {
        var longest = Iterables.getFirst(waitStartNanosByLargeListing.entrySet(), null);
        if (longest == null || router.context.getNanos() - longest.getValue() < MIN_WAIT_NANOS) return false;
        longest.getKey().replyWithoutEvents();
        return true;
    }

    private static boolean isSmall(int partitionCount) {
        return partitionCount <= SMALL_PARTITION_COUNT;
    }

    /** Calls {@link EventListing#onWatchEnded} when {@code watch} is answered, unless it is removed first. */
    void addWatch(ShardRequest watch, EventListing listing) {
        Set<EventListing> listings = listingsByWatch.get(watch);
        if (listings != null) {
            listings.add(listing);
            return;
        }
        listingsByWatch.put(watch, new LinkedHashSet<>(List.of(listing)));
        long deadlineNanos = router.context.getNanos() + WATCH_NANOS + Call.TIMEOUT_NANOS;
        var call = new Call(Principal.ANONYMOUS, deadlineNanos, 0, response -> {
            for (EventListing waiting : requireNonNull(listingsByWatch.remove(watch))) waiting.onWatchEnded(response);
        });
        router.send(call, watch.toBuilder(), response -> call.reply(Response.getDefaultInstance()));
    }

    void removeWatch(ShardRequest watch, EventListing listing) {
        Set<EventListing> listings = listingsByWatch.get(watch);
        if (listings != null) listings.remove(listing);
    }
}
