package io.fenceq.examples;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.fenceq.client.FenceqClient;
import io.fenceq.client.FenceqException;
import io.fenceq.client.TaskRequest;
import io.fenceq.embedded.FenceqExtension;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.v1.TaskStatus;
import io.fenceq.store.postgres.LocalPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.ExtendWith;

@EnabledIf("isPostgresInstalled")
@ExtendWith(FenceqExtension.class)
@Timeout(120)
class OutboxTest {
    private static LocalPostgres postgres;
    private static Connection relay;

    static boolean isPostgresInstalled() {
        if (System.getenv(LocalPostgres.BIN_VARIABLE) != null) return true;
        System.err.println("SKIPPED OutboxTest: set " + LocalPostgres.BIN_VARIABLE + " to the directory of initdb");
        return false;
    }

    @BeforeAll
    static void startPostgres() throws Exception {
        postgres = new LocalPostgres();
        postgres.startAsPrimary();
        relay = postgres.openConnection("postgres");
        try (var statement = relay.createStatement()) {
            statement.execute(Outbox.SCHEMA);
        }
    }

    @AfterAll
    static void stopPostgres() throws SQLException {
        relay.close();
        postgres.close();
    }

    @Test
    void relaysCommittedRowsOnceAlthoughRelayCrashes(FenceqClient client) throws Exception {
        client.createQueue("orders", "orders");
        try (Connection transaction = beginTransaction()) {
            addTask(transaction, "orders", "account-1", "rolled-back");
            transaction.rollback();
            addTask(transaction, "orders", "account-1", "charge");
            addTask(transaction, "orders", "account-1", "capture");
            assertEquals(0, Outbox.relayTasks(relay, client));
            transaction.commit();

            // The rollback undoes the deletion, as if the relay had crashed after its enqueues.
            assertEquals(2, Outbox.relayTasks(transaction, client));
            transaction.rollback();
        }
        assertEquals(2, Outbox.relayTasks(relay, client));
        assertEquals(0, Outbox.relayTasks(relay, client));
        assertEquals(List.of("charge", "capture"), listTaskKeys(client, "orders"));
    }

    @Test
    void keepsOrderOfConcurrentTransactions(FenceqClient client) throws Exception {
        client.createQueue("transfers", "transfers");
        try (Connection first = beginTransaction();
                Connection second = beginTransaction()) {
            addTask(first, "transfers", "account-2", "charge");
            var refund = new FutureTask<>(() -> {
                addTask(second, "transfers", "account-2", "refund");
                second.commit();
                return true;
            });
            new Thread(refund).start();
            postgres.waitUntilTrue("SELECT count(*) = 1 FROM pg_locks WHERE NOT granted");
            assertEquals(0, Outbox.relayTasks(relay, client));
            first.commit();
            refund.get();
        }
        assertEquals(2, Outbox.relayTasks(relay, client));
        assertEquals(List.of("charge", "refund"), listTaskKeys(client, "transfers"));
    }

    @Test
    void holdsBackOnlyTheKeyOfRefusedRow(FenceqClient client) throws Exception {
        client.createQueue("refunds", "accounts");
        try (Connection transaction = beginTransaction()) {
            addTask(transaction, "charges", "account-3", "charge");
            addTask(transaction, "refunds", "account-3", "refund");
            addTask(transaction, "refunds", "account-4", "independent");
            transaction.commit();
        }
        assertThrows(FenceqException.class, () -> Outbox.relayTasks(relay, client));
        assertEquals(List.of("independent"), listTaskKeys(client, "refunds"));

        client.createQueue("charges", "accounts");
        assertEquals(2, Outbox.relayTasks(relay, client));
        assertEquals(
                TaskState.WAITING, client.getTask("refunds", "refund", null).getState());
    }

    @Test
    void relaysKeyAfterItsRefusedRowIsCorrected(FenceqClient client) throws Exception {
        client.createQueue("payouts", "payouts");
        addTask(relay, "mistyped", "account-7", "first");
        addTask(relay, "payouts", "account-7", "second");
        assertThrows(FenceqException.class, () -> Outbox.relayTasks(relay, client));

        try (var statement = relay.createStatement()) {
            statement.execute("UPDATE outbox SET queue = 'payouts' WHERE queue = 'mistyped'");
        }
        assertEquals(2, Outbox.relayTasks(relay, client));
        assertEquals(List.of("first", "second"), listTaskKeys(client, "payouts"));
    }

    @Test
    void relaysOtherKeysBehindFullBatchOfConflictingKey(FenceqClient client) throws Exception {
        client.createQueue("fees", "fees");
        client.enqueueTask("fees", TaskRequest.of("fee-0", "another payload"));
        try (Connection transaction = beginTransaction()) {
            for (int index = 0; index < 1_100; index++) addTask(transaction, "fees", "account-5", "fee-" + index);
            addTask(transaction, "fees", "account-6", "independent");
            transaction.commit();
        }
        assertThrows(FenceqException.class, () -> Outbox.relayTasks(relay, client));
        assertEquals(List.of("fee-0", "independent"), listTaskKeys(client, "fees"));

        try (var statement = relay.createStatement()) {
            statement.execute("DELETE FROM outbox WHERE task_key = 'fee-0'");
        }
        assertEquals(1_099, Outbox.relayTasks(relay, client) + Outbox.relayTasks(relay, client));
    }

    private static Connection beginTransaction() throws SQLException {
        Connection connection = postgres.openConnection("postgres");
        connection.setAutoCommit(false);
        return connection;
    }

    private static void addTask(Connection transaction, String queue, String orderingKey, String taskKey)
            throws SQLException {
        Outbox.addTask(transaction, queue, orderingKey, taskKey, new byte[] {1});
    }

    private static List<String> listTaskKeys(FenceqClient client, String queue) {
        return Stream.of(TaskState.READY, TaskState.WAITING)
                .flatMap(state -> client.getAdmin().listTasks(queue, state))
                .map(TaskStatus::getTaskKey)
                .toList();
    }
}
