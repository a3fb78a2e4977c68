package io.fenceq.verification.load;

import io.fenceq.client.FenceqClient;
import io.fenceq.client.FenceqException;
import io.fenceq.protocol.v1.GroupEvent;
import io.fenceq.protocol.v1.ListEventsRequest;
import io.fenceq.protocol.v1.ListEventsResponse;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.UpdateGroupRequest;
import io.fenceq.verification.history.FeedChecker;
import io.fenceq.verification.history.ViolationLog;
import io.fenceq.verification.history.ViolationType;
import io.fenceq.verification.report.Counter;
import io.fenceq.verification.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Turns on the change feeds of a workload, and reads them in batches, as a warehouse would. */
final class FeedReaders implements AutoCloseable {
    private static final int MAX_CONCURRENT_UPDATES = 200;
    private static final int PAGE_SIZE = 10_000;
    private static final long WAIT_MILLIS = 2_000;
    private static final long BATCH_INTERVAL_NANOS = 200_000_000;

    private final RunContext context;
    private final List<FenceqClient> clients;
    private final List<FeedReader> readers = new ArrayList<>();
    private final int workloadGroupCount;
    private volatile boolean isLoadDrained;
    private boolean isClosed;

    FeedReaders(RunContext context, List<FenceqClient> clients) {
        this.context = context;
        this.clients = clients;
        workloadGroupCount = context.workload().queues().count()
                / context.workload().queues().countPerGroup();
    }

    /** The queues exist, and have no task of this run yet. */
    void startFeeds(Duration progressTimeout) throws IOException, InterruptedException {
        Workload.Feeds feeds = context.workload().feeds();
        Futures.runAll(
                Math.min(feeds.groupCount(), workloadGroupCount),
                MAX_CONCURRENT_UPDATES,
                progressTimeout,
                "turn on the feeds",
                index -> {
                    var update = UpdateGroupRequest.newBuilder()
                            .setGroup(getGroupName(index))
                            .setEventRetentionMillis(feeds.retentionMillis());
                    return clients.get(index % clients.size())
                            .callAsync(
                                    Request.newBuilder().setUpdateGroup(update).build());
                });
        for (int index = 0; index < Math.min(feeds.readerCount(), workloadGroupCount); index++)
            readers.add(new FeedReader(clients.get(index % clients.size()), getGroupName(index)));
        readers.forEach(FeedReader::readPage);
    }

    /** Call once every task is finished. Reads the feeds to their ends, which must have all tasks. */
    void finishFeeds(long deadlineNanos) throws InterruptedException {
        isLoadDrained = true;
        ViolationLog violations = context.checker().getViolations();
        for (FeedReader reader : readers) {
            if (!reader.end.await(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
                violations.addViolation(
                        ViolationType.WRONG_FEED,
                        "the reader did not reach the end in time",
                        reader.listing.getGroup());
                return;
            }
        }
        long enqueuedCount = readers.stream()
                .mapToLong(reader -> reader.checker.getEnqueuedCount())
                .sum();
        long acknowledgedCount = context.statistics().getCount(Counter.ACKNOWLEDGED);
        if (readers.size() == workloadGroupCount && enqueuedCount < acknowledgedCount)
            violations.addViolation(
                    ViolationType.WRONG_FEED,
                    "the feeds lack acknowledged tasks",
                    enqueuedCount + " of " + acknowledgedCount);
    }

    /** Call before the clients are closed. */
    @Override
    public synchronized void close() {
        isClosed = true;
    }

    private String getGroupName(int groupIndex) {
        return context.codec()
                .getGroupName(groupIndex * context.workload().queues().countPerGroup());
    }

    /** It has one call at a time. */
    private final class FeedReader {
        final ListEventsRequest.Builder listing = ListEventsRequest.newBuilder().setPageSize(PAGE_SIZE);
        final FeedChecker checker = new FeedChecker(context.checker().getViolations());
        final CountDownLatch end = new CountDownLatch(1);
        private final FenceqClient client;

        FeedReader(FenceqClient client, String group) {
            this.client = client;
            listing.setGroup(group);
        }

        void readPage() {
            listing.setWaitMillis(isLoadDrained ? 0 : WAIT_MILLIS);
            synchronized (FeedReaders.this) {
                if (isClosed) return;
                // The event loops also run the workers, whose latency is measured.
                var unused = client.callAsync(
                                Request.newBuilder().setListEvents(listing).build())
                        .whenCompleteAsync((response, error) -> {
                            if (error == null) handlePage(response.getListEvents());
                            else handleError(error);
                        });
            }
        }

        private void handlePage(ListEventsResponse page) {
            for (GroupEvent event : page.getEventsList()) {
                context.statistics().incrementCounter(Counter.FEED_EVENT);
                checker.checkOffset(event);
                if (context.codec().parseTaskIndex(event.getTaskKey()) != TaskCodec.FOREIGN)
                    checker.checkTaskEvent(event);
            }
            listing.setCursor(page.getCursor());
            if (page.getHasMore()) {
                readPage();
            } else if (listing.getWaitMillis() > 0) {
                context.scheduleAction(BATCH_INTERVAL_NANOS, this::readPage);
            } else {
                checker.checkEnd();
                end.countDown();
            }
        }

        private void handleError(Throwable error) {
            context.checkRetryable(error, "ListEvents");
            if (RunContext.unwrapError(error) instanceof FenceqException failure && failure.isRetryable())
                context.scheduleAction(BATCH_INTERVAL_NANOS, this::readPage);
            else end.countDown();
        }
    }
}
