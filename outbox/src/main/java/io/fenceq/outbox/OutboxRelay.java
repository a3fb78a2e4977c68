package io.fenceq.outbox;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import io.fenceq.client.ClientOptions;
import io.fenceq.client.FenceqClient;
import io.fenceq.client.TaskRequest;
import io.fenceq.outbox.RelaySession.Row;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import javax.sql.DataSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Enqueues the rows of an {@link Outbox}, on its own thread, client and database connection. Of several relays, one is active
 * and the others wait to replace it.
 *
 * <p>It visits the keys in turn, and sends one batch of each key's oldest rows, so a busy or failing key delays no other.
 * Invariant: a key has at most one batch in flight, which starts at its oldest unconfirmed row. The client keeps the order within
 * the batch, and the task keys remove the duplicates after a crash or from a replaced relay.
 *
 * <p>A result is recorded only on the connection that read its row: after a failover, the database can have given that row's ID to
 * another task. See journal/outbox.md.
 */
public final class OutboxRelay implements AutoCloseable {
    /** The default retention of task keys, beyond which a replay could create a task again. */
    public static final Duration DEFAULT_RETENTION = Duration.ofDays(7);

    private static final long MAX_BATCH_BYTES = 2 << 20;
    private static final int MAX_EXPIRED_ROWS = 5_000;
    private static final long POLL_INTERVAL_MILLIS = 20;
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
    private static final Duration EXPIRY_INTERVAL = Duration.ofSeconds(1);
    private static final Duration WARNING_INTERVAL = Duration.ofSeconds(10);
    /** Precedes every relay key. */
    private static final String FIRST_CURSOR = "";

    private static final Logger LOG = LoggerFactory.getLogger(OutboxRelay.class);

    private record Enqueue(Row row, EnqueueTaskRequest request, CompletableFuture<?> result) {}

    private record Batch(RelaySession session, String relayKey, List<Enqueue> enqueues) {}

    private final DataSource dataSource;
    private final Duration retention;
    private final FenceqClient client;
    private final Thread thread = new Thread(this::runUntilClosed, "fenceq-outbox-relay");
    private final BlockingQueue<Batch> finishedBatches = new LinkedBlockingQueue<>();
    private volatile boolean isClosed;

    // The relay's thread only.
    private final RelayWindows windows = new RelayWindows();
    private String cursor = FIRST_CURSOR;
    private long nextExpiryNanos = System.nanoTime();
    private long nextWarningNanos = System.nanoTime();

    private OutboxRelay(DataSource dataSource, ClientOptions options, Duration retention) {
        this.dataSource = dataSource;
        this.retention = retention;
        client = FenceqClient.connect(options);
    }

    /** Starts a relay with the {@link #DEFAULT_RETENTION}. */
    public static OutboxRelay start(DataSource dataSource, ClientOptions options) throws SQLException {
        return start(dataSource, options, DEFAULT_RETENTION);
    }

    /**
     * Starts a relay, which keeps one connection of {@code dataSource} and retries all later failures.
     *
     * @param retention how long relayed rows stay available to {@link Outbox#replayTasks}
     * @throws SQLException if the database is unreachable, or lacks the tables of {@link Outbox#createSchema}
     */
    public static OutboxRelay start(DataSource dataSource, ClientOptions options, Duration retention)
            throws SQLException {
        checkArgument(
                !retention.isNegative() && retention.toDays() <= 36_500,
                "retention=%s must be between 0 and 36500 days",
                retention);
        new RelaySession(dataSource).close();
        var relay = new OutboxRelay(dataSource, options, retention);
        relay.thread.start();
        return relay;
    }

    /** Stops after the current statement. The next relay repeats the enqueues that were in flight. */
    @Override
    public void close() {
        isClosed = true;
        thread.interrupt();
        Uninterruptibles.joinUninterruptibly(thread);
        client.close();
    }

    private void runUntilClosed() {
        try {
            while (!isClosed) {
                try (var session = new RelaySession(dataSource)) {
                    while (!session.tryLock()) Thread.sleep(RETRY_INTERVAL.toMillis());
                    while (!isClosed) runStep(session);
                } catch (SQLException | RuntimeException e) {
                    if (isClosed) return;
                    LOG.warn("The outbox relay has failed, and reconnects", e);
                    Thread.sleep(RETRY_INTERVAL.toMillis());
                }
            }
        } catch (InterruptedException closed) {
            // The thread ends.
        }
    }

    private void runStep(RelaySession session) throws SQLException, InterruptedException {
        boolean hasMoreRows = sendPage(session);
        if (System.nanoTime() - nextExpiryNanos >= 0
                && session.deleteExpiredRows(retention, MAX_EXPIRED_ROWS) < MAX_EXPIRED_ROWS)
            nextExpiryNanos = System.nanoTime() + EXPIRY_INTERVAL.toNanos();

        Batch firstBatch = finishedBatches.poll(hasMoreRows ? 0 : POLL_INTERVAL_MILLIS, MILLISECONDS);
        if (firstBatch == null) return;
        List<Batch> batches = new ArrayList<>(List.of(firstBatch));
        finishedBatches.drainTo(batches);
        recordResults(session, batches);
    }

    /** Sends a batch for each key of the next page. Returns whether a further page can be sent at once. */
    private boolean sendPage(RelaySession session) throws SQLException {
        windows.reclassifyOverdueBatches();
        if (windows.isFull(/* isRetry= */ false)) return false;
        List<Row> page = session.readPage(cursor);
        Map<String, List<Row>> rowsByKey = new LinkedHashMap<>();
        for (Row row : page)
            rowsByKey.computeIfAbsent(row.relayKey(), key -> new ArrayList<>()).add(row);

        List<List<Row>> batches = new ArrayList<>();
        int visitedKeyCount = 0;
        for (List<Row> rows : rowsByKey.values()) {
            if (windows.isFull(/* isRetry= */ false)) break;
            visitedKeyCount++;
            // The next page skips the further rows of this key.
            cursor = rows.get(0).relayKey();
            boolean isRetry = rows.get(0).hasFailed();
            if (windows.containsKey(cursor) || rows.get(0).isDelayed() || windows.isFull(isRetry)) continue;
            List<Row> batch = selectBatch(rows);
            batches.add(batch);
            windows.addBatch(
                    cursor,
                    isRetry,
                    batch.size(),
                    batch.stream().mapToLong(Row::byteCount).sum());
        }
        boolean isLastPage = visitedKeyCount == rowsByKey.size() && page.size() < RelaySession.PAGE_ROWS;
        if (isLastPage) cursor = FIRST_CURSOR;
        if (!batches.isEmpty()) sendBatches(session, batches);
        return !isLastPage;
    }

    private void sendBatches(RelaySession session, List<List<Row>> batches) throws SQLException {
        Map<Long, EnqueueTaskRequest> requestsById;
        try {
            requestsById =
                    session.readRequests(batches.stream().flatMap(List::stream).toList());
        } catch (SQLException | RuntimeException e) {
            batches.forEach(batch -> windows.removeBatch(batch.get(0).relayKey()));
            throw e;
        }
        for (List<Row> batch : batches) sendBatch(session, batch, requestsById);
    }

    /** A refused row can fail its whole batch, so each row that has failed is sent alone. */
    private static List<Row> selectBatch(List<Row> rows) {
        int rowCount = 1;
        long byteCount = rows.get(0).byteCount();
        while (rowCount < rows.size()
                && byteCount < MAX_BATCH_BYTES
                && !rows.get(0).hasFailed()
                && !rows.get(rowCount).hasFailed())
            byteCount += rows.get(rowCount++).byteCount();
        return rows.subList(0, rowCount);
    }

    private void sendBatch(RelaySession session, List<Row> rows, Map<Long, EnqueueTaskRequest> requestsById) {
        List<Enqueue> enqueues = new ArrayList<>();
        for (Row row : rows) {
            EnqueueTaskRequest request = requestsById.get(row.id());
            // An operator has deleted the row.
            if (request == null) continue;
            enqueues.add(new Enqueue(
                    row, request, client.enqueueTaskAsync(request.getQueue(), TaskRequest.fromProto(request))));
        }
        var batch = new Batch(session, rows.get(0).relayKey(), enqueues);
        var unused = CompletableFuture.allOf(
                        enqueues.stream().map(Enqueue::result).toArray(CompletableFuture<?>[]::new))
                .whenComplete((result, failure) -> finishedBatches.add(batch));
    }

    /** Releases the keys first. The rows whose results are not recorded are sent again. */
    private void recordResults(RelaySession session, List<Batch> batches) throws SQLException {
        Map<Long, EnqueueTaskRequest> confirmedRequestsById = new LinkedHashMap<>();
        Map<Long, String> errorsByRowId = new LinkedHashMap<>();
        for (Batch batch : batches) {
            windows.removeBatch(batch.relayKey());
            for (Enqueue enqueue : batch.enqueues()) {
                Throwable failure =
                        enqueue.result().handle((result, cause) -> cause).join();
                // The table keeps the order. A suspension would outlast a row that an operator corrects or deletes.
                if (failure != null && enqueue.request().hasOrderingKey())
                    client.resumeOrderingKey(
                            enqueue.request().getQueue(), enqueue.request().getOrderingKey());
                if (batch.session() != session) continue;
                if (failure == null) confirmedRequestsById.put(enqueue.row().id(), enqueue.request());
                else errorsByRowId.put(enqueue.row().id(), failure.toString());
            }
        }
        session.recordConfirmations(confirmedRequestsById);
        session.recordFailures(errorsByRowId);
        if (errorsByRowId.isEmpty() || System.nanoTime() - nextWarningNanos < 0) return;
        nextWarningNanos = System.nanoTime() + WARNING_INTERVAL.toNanos();
        LOG.warn(
                "{} rows of fenceq_outbox were not enqueued, and hold back their keys; see last_error of the row id={}",
                errorsByRowId.size(),
                errorsByRowId.keySet().iterator().next());
    }
}
