package io.fenceq.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.fenceq.client.FenceqAdmin;
import io.fenceq.client.FenceqClient;
import io.fenceq.client.StepRequest;
import io.fenceq.client.TaskFailedException;
import io.fenceq.client.TaskRequest;
import io.fenceq.client.WorkerOptions;
import io.fenceq.protocol.TaskErrors;
import io.fenceq.protocol.v1.ListEventsResponse;
import io.fenceq.protocol.v1.TaskEvent;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.v1.TaskStatus;
import io.fenceq.protocol.v1.UpdateGroupRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArraySet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/** Runs the manual's recipes for reporting what happened, through the Java SDK. */
@ExtendWith(FenceqExtension.class)
@Timeout(120)
class ReportingRecipesTest {
    private static final Duration WAIT = Duration.ofSeconds(60);

    @Test
    void loadsEventsIntoAWarehouse(FenceqClient client) {
        client.createQueue("refunds", "refunds");
        FenceqAdmin admin = client.getAdmin();
        admin.updateGroup(UpdateGroupRequest.newBuilder()
                .setGroup("refunds")
                .setEventRetentionMillis(604_800_000)
                .build());
        client.startWorker("refunds", WorkerOptions.getDefaults(), task -> {});
        client.enqueueTask("refunds", TaskRequest.of("refund-81", "12.50 EUR"));
        List<TaskEvent.Type> types = new ArrayList<>();
        for (String cursor = ""; types.size() < 3; ) {
            ListEventsResponse page = admin.listEvents("refunds", cursor, WAIT);
            cursor = page.getCursor();
            page.getEventsList().forEach(event -> types.add(event.getType()));
        }
        assertEquals(List.of(TaskEvent.Type.ENQUEUED, TaskEvent.Type.LEASED, TaskEvent.Type.COMPLETED), types);
    }

    @Test
    void waitsForTheOutcomeOfAPayment(FenceqClient client) {
        client.createQueue("charges", "charges");
        client.startWorker(
                "charges",
                WorkerOptions.getDefaults(),
                task -> task.setResult(task.attempt() == 1 ? "x".repeat(5_000) : "approved"));
        client.enqueueTask("charges", TaskRequest.of("charge-81", "12.50 EUR").withOrderingKey("account-7"));
        TaskStatus charge = client.waitForTask("charges", "charge-81", "account-7", WAIT);
        assertEquals("approved", charge.getResult().toStringUtf8());
        assertTrue(
                TaskErrors.getLastError(charge).startsWith("the result was refused: PAYLOAD_TOO_LARGE"),
                charge::toString);
    }

    @Test
    void waitsForAWebhook(FenceqClient client) {
        client.createQueue("payouts", "payouts");
        client.createQueue("settlements", "payouts");
        client.startWorker(
                "payouts",
                WorkerOptions.getDefaults(),
                task -> task.continueWith(
                        "settlements",
                        StepRequest.of(task.payload()).withAwaitedSignal("settled", Duration.ofHours(1))));
        client.startWorker(
                "settlements",
                WorkerOptions.getDefaults(),
                task -> task.setResult(task.signal().getPayload()));
        client.enqueueTask("payouts", TaskRequest.of("payout-81", "9 EUR").withOrderingKey("account-7"));
        client.sendSignal("payouts", "payout-81", "account-7", "settled", ByteString.copyFromUtf8("paid"));
        assertEquals(
                "paid",
                client.waitForTask("payouts", "payout-81", "account-7", WAIT)
                        .getResult()
                        .toStringUtf8());
    }

    @Test
    void correctsABlockedTask(FenceqClient client) {
        client.createQueue("wires", "wires");
        var idempotencyKeys = new CopyOnWriteArraySet<String>();
        client.startWorker("wires", WorkerOptions.getDefaults(), task -> {
            idempotencyKeys.add(task.idempotencyKey());
            if (task.payload().toStringUtf8().equals("wrong")) throw TaskFailedException.permanent("unknown IBAN");
        });
        client.enqueueTask("wires", TaskRequest.of("wire-81", "wrong"));
        TaskStatus task;
        do {
            task = client.waitForTask("wires", "wire-81", null, Duration.ofMillis(20));
        } while (task.getState() != TaskState.BLOCKED);
        client.getAdmin().correctTask(task, ByteString.copyFromUtf8("right"), "IBAN corrected");
        assertEquals(
                TaskState.COMPLETED,
                client.waitForTask("wires", "wire-81", null, WAIT).getState());
        assertEquals(2, idempotencyKeys.size());
    }
}
