package io.fenceq.examples;

import io.fenceq.client.FenceqClient;
import io.fenceq.client.FenceqException;
import io.fenceq.client.TaskRequest;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * A transactional outbox in PostgreSQL: a task is enqueued if and only if the transaction that added it commits, and
 * the tasks of one ordering key are enqueued in the commit order of their transactions.
 */
public final class Outbox {
    public static final String SCHEMA = """
            CREATE TABLE outbox (
                id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
                queue text NOT NULL,
                ordering_key text NOT NULL,
                task_key text NOT NULL,
                payload bytea NOT NULL)""";

    private static final int MAX_BATCH_ROWS = 1_000;

    /** Retryable failures of this many keys indicate an outage, in which further batches would fail too. */
    private static final int MAX_UNAVAILABLE_KEYS = 100;

    private record Enqueue(long rowId, String orderingKey, CompletableFuture<?> result) {}

    private Outbox() {}

    /** Adds a task within the caller's {@code transaction}. */
    public static void addTask(Connection transaction, String queue, String orderingKey, String taskKey, byte[] payload)
            throws SQLException {
        // IDs are assigned before the commit. The lock lasts until the commit, so a key's IDs are in commit order.
        try (PreparedStatement lock =
                        transaction.prepareStatement("SELECT pg_advisory_xact_lock(hashtextextended(?, 0))");
                PreparedStatement insert =
                        transaction.prepareStatement("INSERT INTO outbox VALUES (DEFAULT, ?, ?, ?, ?)")) {
            lock.setString(1, orderingKey);
            lock.execute();
            insert.setString(1, queue);
            insert.setString(2, orderingKey);
            insert.setString(3, taskKey);
            insert.setBytes(4, payload);
            insert.executeUpdate();
        }
    }

    /**
     * Enqueues the oldest rows, deletes those that fenceq has confirmed, and returns their number. Call it in a loop, on
     * a connection in auto-commit mode. After a crash, or with several relays, the task keys remove the duplicates.
     * It resumes the keys of failed rows, so {@code client} must enqueue those keys only through the outbox.
     *
     * @throws FenceqException if a row was not enqueued; it and the later rows of its key stay for the next call
     */
    public static int relayTasks(Connection connection, FenceqClient client) throws SQLException {
        Map<String, FenceqException> failuresByKey = new LinkedHashMap<>();
        List<Enqueue> batch;
        int earlierFailureCount;
        // The rows of failed keys stay the oldest, so the next batch skips them. They would otherwise fill every batch.
        do {
            earlierFailureCount = failuresByKey.size();
            batch = enqueueOldestRows(connection, client, failuresByKey.keySet());
            deleteConfirmedRows(connection, batch, failuresByKey);
        } while (batch.size() == MAX_BATCH_ROWS
                && failuresByKey.size() > earlierFailureCount
                && failuresByKey.values().stream()
                                .filter(FenceqException::isRetryable)
                                .count()
                        < MAX_UNAVAILABLE_KEYS);
        if (!failuresByKey.isEmpty()) throw failuresByKey.values().iterator().next();
        return batch.size();
    }

    private static List<Enqueue> enqueueOldestRows(Connection connection, FenceqClient client, Set<String> skippedKeys)
            throws SQLException {
        List<Enqueue> batch = new ArrayList<>();
        // A row is enqueued only after its predecessor is confirmed, because another relay can resume the key at any
        // time.
        Map<String, CompletableFuture<?>> lastResultsByKey = new HashMap<>();
        // It keeps no watermark, which would skip a row whose transaction commits after one with a higher ID.
        try (PreparedStatement query =
                connection.prepareStatement("SELECT * FROM outbox WHERE ordering_key <> ALL (?) ORDER BY id LIMIT ?")) {
            query.setArray(1, connection.createArrayOf("text", skippedKeys.toArray()));
            query.setInt(2, MAX_BATCH_ROWS);
            try (ResultSet row = query.executeQuery()) {
                while (row.next()) {
                    String key = row.getString("ordering_key");
                    TaskRequest task = TaskRequest.of(row.getString("task_key"), row.getBytes("payload"))
                            .withOrderingKey(key);
                    String queue = row.getString("queue");
                    CompletableFuture<?> result = lastResultsByKey
                            .getOrDefault(key, CompletableFuture.completedFuture(null))
                            .thenCompose(unused -> enqueueRow(client, queue, key, task));
                    lastResultsByKey.put(key, result);
                    batch.add(new Enqueue(row.getLong("id"), key, result));
                }
            }
        }
        return batch;
    }

    /** The table keeps the order. A suspension would outlast a row that an operator corrects or deletes. */
    private static CompletableFuture<?> enqueueRow(FenceqClient client, String queue, String key, TaskRequest task) {
        return client.enqueueTaskAsync(queue, task).whenComplete((response, failure) -> {
            if (failure != null) client.resumeOrderingKey(queue, key);
        });
    }

    /** Waits for the results of {@code batch}, and adds each key's first failure to {@code failuresByKey}. */
    private static void deleteConfirmedRows(
            Connection connection, List<Enqueue> batch, Map<String, FenceqException> failuresByKey)
            throws SQLException {
        List<Long> confirmedIds = new ArrayList<>();
        for (Enqueue enqueue : batch) {
            try {
                enqueue.result().join();
                confirmedIds.add(enqueue.rowId());
            } catch (CompletionException e) {
                failuresByKey.putIfAbsent(enqueue.orderingKey(), (FenceqException) e.getCause());
            }
        }
        try (PreparedStatement delete = connection.prepareStatement("DELETE FROM outbox WHERE id = ANY (?)")) {
            delete.setArray(1, connection.createArrayOf("bigint", confirmedIds.toArray()));
            delete.executeUpdate();
        }
    }
}
