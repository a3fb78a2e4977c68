package io.fenceq.outbox;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import io.fenceq.client.ClientOptions;
import io.fenceq.client.FenceqClient;
import io.fenceq.client.TaskRequest;
import io.fenceq.outbox.RelaySession.Content;
import io.fenceq.outbox.RelaySession.Row;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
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
 * another task.
 *
 * <p>A refused row is locked while it is retried, so an operator's correction or deletion either precedes that try or follows its
 * result. Those tries have a short timeout, because the locks' transaction also delays the commit of all other results. See
 * journal/outbox.md.
 */
public final class OutboxRelay implements AutoCloseable {
    /** The default retention of task keys, beyond which a replay could create a task again. */
    public static final Duration DEFAULT_RETENTION = Duration.ofDays(7);

    private static final long MAX_BATCH_BYTES = 2 << 20;
    private static final int MAX_EXPIRED_ROWS = 5_000;
    private static final long POLL_INTERVAL_MILLIS = 20;
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
    /** The timeout of a refused row's retry, and the time for which a transaction begins further ones. */
    private static final Duration LOCKED_TRY_TIMEOUT = Duration.ofSeconds(1);

    private static final Duration EXPIRY_INTERVAL = Duration.ofSeconds(1);
    private static final Duration WARNING_INTERVAL = Duration.ofSeconds(10);
    /** Precedes every relay key. */
    private static final String FIRST_CURSOR = "";

    private static final Logger LOG = LoggerFactory.getLogger(OutboxRelay.class);

    private record Enqueue(Content content, CompletableFuture<?> result) {}

    private record Batch(RelaySession session, Row firstRow, List<Enqueue> enqueues) {}

    private final DataSource dataSource;
    private final Duration retention;
    private final FenceqClient client;
    private final FenceqClient lockedRowClient;
    private final QueueGroups groups;
    private final Thread thread = new Thread(this::runUntilClosed, "fenceq-outbox-relay");
    private final BlockingQueue<Batch> finishedBatches = new LinkedBlockingQueue<>();
    private final CountDownLatch closeSignal = new CountDownLatch(1);

    // The relay's thread only.
    private final RelayWindows windows = new RelayWindows();
    private int lockedBatchCount;
    private long lockDeadlineNanos;
    /** While this is positive, no row is locked, so that those that await a standby get a whole pass over the keys. */
    private int remainingUnlockedPassCount;

    private String cursor = FIRST_CURSOR;
    private long nextExpiryNanos = System.nanoTime();
    private long nextWarningNanos = System.nanoTime();

    private OutboxRelay(DataSource dataSource, ClientOptions options, Duration retention) {
        this.dataSource = dataSource;
        this.retention = retention;
        client = FenceqClient.connect(options);
        lockedRowClient = FenceqClient.connect(options.withCallTimeout(LOCKED_TRY_TIMEOUT));
        groups = new QueueGroups(client);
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

    /** Sends no further row, and records the results of those in flight, which can take the client's call timeout. */
    @Override
    public void close() {
        closeSignal.countDown();
        Uninterruptibles.joinUninterruptibly(thread);
        client.close();
        lockedRowClient.close();
    }

    private void runUntilClosed() {
        do {
            try (var session = new RelaySession(dataSource)) {
                while (!session.tryLock()) {
                    if (waitForClose()) return;
                }
                while (closeSignal.getCount() > 0) runStep(session, sendPage(session));
                // Order does not depend on the lock, so another relay need not wait for the slowest batch.
                session.unlock();
                while (!windows.isEmpty()) runStep(session, /* hasMoreRows= */ false);
            } catch (SQLException | InterruptedException | RuntimeException e) {
                LOG.warn("The outbox relay has failed, and reconnects unless it is closed", e);
            }
        } while (!waitForClose());
    }

    private boolean waitForClose() {
        return Uninterruptibles.awaitUninterruptibly(closeSignal, RETRY_INTERVAL);
    }

    private void runStep(RelaySession session, boolean hasMoreRows) throws SQLException, InterruptedException {
        Batch firstBatch = finishedBatches.poll(hasMoreRows ? 0 : POLL_INTERVAL_MILLIS, MILLISECONDS);
        if (firstBatch != null) {
            List<Batch> batches = new ArrayList<>(List.of(firstBatch));
            finishedBatches.drainTo(batches);
            recordResults(session, batches);
        }
        if (lockedBatchCount > 0) return;
        session.unlockRows();
        // Within a transaction, this would keep keys locked that the application needs.
        if (System.nanoTime() - nextExpiryNanos >= 0
                && session.deleteExpiredRows(retention, MAX_EXPIRED_ROWS) < MAX_EXPIRED_ROWS)
            nextExpiryNanos = System.nanoTime() + EXPIRY_INTERVAL.toNanos();
    }

    /** Sends a batch for each key of the next page. Returns whether a further page can be sent at once. */
    private boolean sendPage(RelaySession session) throws SQLException {
        windows.reclassifyOverdueBatches();
        if (windows.isFull(/* isRetry= */ false)) return false;
        List<Row> page = session.readPage(cursor);
        if (!session.hasLockedRows()) lockDeadlineNanos = System.nanoTime() + LOCKED_TRY_TIMEOUT.toNanos();
        boolean canLockRows = System.nanoTime() - lockDeadlineNanos < 0 && remainingUnlockedPassCount == 0;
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
            if (rows.get(0).wasRefused() && !canLockRows) continue;
            if (rows.get(0).awaitsStandby() && session.hasLockedRows()) {
                remainingUnlockedPassCount = 2; // The rest of the present pass, and the next.
                continue;
            }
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
        if (isLastPage && remainingUnlockedPassCount > 0 && !session.hasLockedRows()) remainingUnlockedPassCount--;
        if (!batches.isEmpty()) sendBatches(session, batches);
        return !isLastPage;
    }

    private void sendBatches(RelaySession session, List<List<Row>> batches) throws SQLException {
        List<Row> rows = batches.stream().flatMap(List::stream).toList();
        Map<Long, Content> contentsById = new HashMap<>();
        try {
            contentsById.putAll(session.readContents(
                    rows.stream().filter(row -> !row.wasRefused()).toList()));
            if (rows.stream().anyMatch(Row::awaitsStandby)) session.awaitStandbys();
            contentsById.putAll(
                    session.lockContents(rows.stream().filter(Row::wasRefused).toList()));
        } catch (SQLException | RuntimeException e) {
            batches.forEach(batch -> windows.removeBatch(batch.get(0).relayKey()));
            throw e;
        }
        for (List<Row> batch : batches) sendBatch(session, batch, contentsById);
    }

    /**
     * A refused row can fail its whole batch, so each row that has failed is sent alone. The client keeps the order only within an
     * ordering group.
     */
    private List<Row> selectBatch(List<Row> rows) {
        int rowCount = 1;
        long byteCount = rows.get(0).byteCount();
        while (rowCount < rows.size()
                && byteCount < MAX_BATCH_BYTES
                && !rows.get(0).hasFailed()
                && !rows.get(rowCount).hasFailed()
                && groups.haveSameGroup(rows.get(0).queue(), rows.get(rowCount).queue()))
            byteCount += rows.get(rowCount++).byteCount();
        return rows.subList(0, rowCount);
    }

    private FenceqClient selectClient(Row firstRow) {
        return firstRow.wasRefused() ? lockedRowClient : client;
    }

    private void sendBatch(RelaySession session, List<Row> rows, Map<Long, Content> contentsById) {
        Row firstRow = rows.get(0);
        List<Enqueue> enqueues = new ArrayList<>();
        for (Row row : rows) {
            Content content = contentsById.get(row.id());
            // An operator has deleted the row, or has locked a failed one, which is alone in its batch.
            if (content == null) continue;
            EnqueueTaskRequest request = content.request();
            enqueues.add(new Enqueue(
                    content,
                    selectClient(firstRow).enqueueTaskAsync(request.getQueue(), TaskRequest.fromProto(request))));
        }
        if (firstRow.wasRefused()) lockedBatchCount++;
        var batch = new Batch(session, firstRow, enqueues);
        var unused = CompletableFuture.allOf(
                        enqueues.stream().map(Enqueue::result).toArray(CompletableFuture<?>[]::new))
                .whenComplete((result, failure) -> finishedBatches.add(batch));
    }

    /** Releases the keys first. The rows whose results are not recorded are sent again. */
    private void recordResults(RelaySession session, List<Batch> batches) throws SQLException {
        List<Content> confirmedContents = new ArrayList<>();
        Map<Long, String> errorsByRowId = new LinkedHashMap<>();
        Set<Long> firstRefusalRowIds = new HashSet<>();
        for (Batch batch : batches) {
            windows.removeBatch(batch.firstRow().relayKey());
            if (batch.firstRow().wasRefused()) lockedBatchCount--;
            for (Enqueue enqueue : batch.enqueues()) {
                EnqueueTaskRequest request = enqueue.content().request();
                Throwable failure =
                        enqueue.result().handle((result, cause) -> cause).join();
                // The table keeps the order. A suspension would outlast a row that an operator corrects or deletes.
                if (failure != null && request.hasOrderingKey())
                    selectClient(batch.firstRow()).resumeOrderingKey(request.getQueue(), request.getOrderingKey());
                if (batch.session() != session) continue;
                if (failure == null) {
                    confirmedContents.add(enqueue.content());
                    continue;
                }
                errorsByRowId.put(enqueue.content().rowId(), failure.toString());
                if (!batch.firstRow().hasFailed() && !failure.toString().contains("OUTCOME_UNKNOWN"))
                    firstRefusalRowIds.add(enqueue.content().rowId());
            }
        }
        // The other relay may still be trying such a row without its lock, so an operator must not take it for refused.
        if (!firstRefusalRowIds.isEmpty() && session.hasClosingRelay())
            errorsByRowId.keySet().removeAll(firstRefusalRowIds);
        session.recordConfirmations(confirmedContents);
        session.recordFailures(errorsByRowId);
        if (errorsByRowId.isEmpty() || System.nanoTime() - nextWarningNanos < 0) return;
        nextWarningNanos = System.nanoTime() + WARNING_INTERVAL.toNanos();
        LOG.warn(
                "{} rows of fenceq_outbox were not enqueued, and hold back their keys; see last_error of the row id={}",
                errorsByRowId.size(),
                errorsByRowId.keySet().iterator().next());
    }
}
