package io.fenceq.core;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.UnknownFieldSet;
import io.fenceq.core.access.Action;
import io.fenceq.core.access.Principal;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.TaskRecords;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.TaskEvent;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.store.testing.KnownIssue;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CorrectionTest {
    private final SingleBroker broker = new SingleBroker();
    private LeasedTask original;

    @BeforeEach
    void blockTask() {
        broker.createQueue("payouts", "");
        broker.call(
                "enqueue_task {queue: 'payouts' ordering_key: 'account' task_key: 'a' payload: 'payload of a' headers {key: 'bank' value: 'b'}}");
        broker.enqueueTasks("payouts", "account", "b");
        original = broker.leaseTask("a");
        broker.failTask(original, "permanent: true");
    }

    @Test
    void correctedTaskKeepsItsPositionAndGetsANewIdempotencyKey() {
        broker.restart();
        broker.call(createCorrection("right"));
        broker.assertFails(ErrorCode.TASK_STATE_CONFLICT, createCorrection("other"));
        broker.restart();
        broker.enqueueTasks("payouts", "account", "a");
        broker.assertFails(
                ErrorCode.TASK_KEY_CONFLICT,
                "enqueue_task {queue: 'payouts' ordering_key: 'account' task_key: 'a' payload: 'right'}");
        LeasedTask corrected = broker.leaseTask("a");
        assertEquals("right", corrected.getPayload().toStringUtf8());
        assertEquals(original.getHeadersMap(), corrected.getHeadersMap());
        assertEquals(original.getTaskId(), corrected.getTaskId());
        // Downstream systems store these keys, and sdk-typescript/test/task.test.js has the same ones.
        assertEquals("b9b0c880c35b4cad40a8bade3e9dd9aebbfc8d9a1faa6fd8daa92e80f48c9313", original.getIdempotencyKey());
        assertEquals("afb40453564cc47b110c1f6d8e3adfba3103349ab700d98415bcff661ed63218", corrected.getIdempotencyKey());
        TaskEvent event = broker.getTask("payouts", "a").getHistory(3);
        assertEquals("CORRECTED IBAN corrected", event.getType() + " " + event.getDetail());
        broker.completeTask(corrected);
        assertEquals(List.of("b"), broker.drainTasks());
    }

    @Test
    void unchangedPayloadKeepsTheIdempotencyKey() {
        broker.call(createCorrection("payload of a"));
        assertEquals(original.getIdempotencyKey(), broker.leaseTask("a").getIdempotencyKey());
    }

    @Test
    void correctionThatARestoreHasUndoneGetsTheSameKeyAgain() {
        var snapshot = broker.takeSnapshot();
        broker.call(createCorrection("right"));
        LeasedTask lost = broker.leaseTask("a");
        broker.restoreShards(snapshot, shard -> true);
        broker.call(createCorrection("right"));
        LeasedTask repeated = broker.leaseTask("a");
        assertEquals(lost.getIdempotencyKey(), repeated.getIdempotencyKey());
        assertTrue(repeated.getAttempt() > lost.getAttempt());
    }

    @Test
    void correctionOfRelease050ThatARestoreHasUndoneGetsTheSameKeyAgain() {
        var snapshot = broker.takeSnapshot();
        broker.call(createCorrection("right"));
        broker.restartWithWrites(broker.convertSnapshot((key, value) -> {
            if (key[0] != RowKeys.TASK) return value;
            var task = TaskRecords.parseRecord(value).toBuilder();
            if (task.hasCorrections())
                task.getCorrectionsBuilder().clearId().clearFirstPayloadDigest().clearFirstId();
            return task.build().toByteArray();
        }));
        String lostKey = broker.leaseTask("a").getIdempotencyKey();
        broker.restoreShards(snapshot, shard -> true);
        broker.call(createCorrection("right"));

        String repeatedKey = broker.leaseTask("a").getIdempotencyKey();

        KnownIssue.expectFailure("idempotencyKey", () -> assertEquals(lostKey, repeatedKey, "idempotencyKey"));
    }

    @Test
    void keyDependsOnThePayloadAndNotOnTheCorrectionsThatARestoreHasUndone() {
        var snapshot = broker.takeSnapshot();
        String typoKey = correctAndFail("typo").getIdempotencyKey();
        String paidKey = correctAndFail("right").getIdempotencyKey();
        assertEquals(
                original.getIdempotencyKey(), correctAndFail("payload of a").getIdempotencyKey());

        broker.restoreShards(snapshot, shard -> true);
        assertEquals(paidKey, correctAndFail("right").getIdempotencyKey());
        String otherKey = correctAndFail("other").getIdempotencyKey();
        assertEquals(4, new HashSet<>(List.of(original.getIdempotencyKey(), typoKey, paidKey, otherKey)).size());
    }

    /** The Java and TypeScript SDKs of 0.5.0 hash field 51 of the hand-out, as a signed 32-bit number. */
    @Test
    void workersOfRelease050DeriveTheSameKey() throws IOException {
        for (int index = 0; index < 20; index++) {
            LeasedTask task = correctAndFail("payload " + index);
            long field = UnknownFieldSet.parseFrom(task.toByteString())
                    .getField(51)
                    .getVarintList()
                    .get(0);
            Hasher hasher = Hashing.sha256().newHasher();
            for (String part : List.of("payouts", "account", "a"))
                hasher.putInt(part.length()).putString(part, UTF_8);
            assertEquals(hasher.putInt(Math.toIntExact(field)).hash().toString(), task.getIdempotencyKey());
            assertEquals(index + 1, task.getCorrectionCount());
        }
    }

    @Test
    void purgeThatHasBegunCancelsTheCorrectedTask() {
        String purge =
                "repair_tasks {queue: 'payouts' all_states: true action: CANCEL successors: RELEASE_SUCCESSORS page_size: 1 page_token: '%s'}";
        String pageToken = broker.call(purge.formatted("")).getRepairTasks().getNextPageToken();
        broker.call(createCorrection("right"));
        while (!pageToken.isEmpty())
            pageToken = broker.call(purge.formatted(pageToken)).getRepairTasks().getNextPageToken();
        assertEquals(TaskState.CANCELLED, broker.getTask("payouts", "a").getState());
    }

    @Test
    void nextStepHasNoCorrection() {
        broker.call(createCorrection("right"));
        broker.call("complete_task {receipt: '" + broker.leaseTask("a").getReceipt()
                + "' next_step {queue: 'payouts' payload: ''}}");
        assertFalse(broker.leaseTasks().get(0).hasCorrectionCount());
    }

    @Test
    void refusesOtherActionsLargePayloadsAndTokensThatCannotProduce() {
        broker.assertFails(ErrorCode.INVALID_ARGUMENT, createCorrection("right").replace("RETRY", "REDRIVE"));
        broker.assertFails(ErrorCode.PAYLOAD_TOO_LARGE, createCorrection("x".repeat((1 << 20) + 1)));
        broker.setPrincipal(new Principal("operator", "ID", Set.of(Action.ADMINISTER), List.of("*")));
        broker.assertFails(ErrorCode.PERMISSION_DENIED, createCorrection("right"));
        broker.setPrincipal(
                new Principal("operator", "ID", Set.of(Action.ADMINISTER, Action.PRODUCE), List.of("payouts")));
        assertEquals(
                1,
                broker.call(createCorrection("x".repeat(1 << 20)))
                        .getRepairTask()
                        .getCorrectionCount());
    }

    private LeasedTask correctAndFail(String payload) {
        broker.call(createCorrection(payload));
        LeasedTask task = broker.leaseTask("a");
        broker.failTask(task, "permanent: true");
        return task;
    }

    private static String createCorrection(String payload) {
        return "repair_task {queue: 'payouts' task_key: 'a' action: RETRY reason: 'IBAN corrected' payload: '" + payload
                + "'}";
    }
}
