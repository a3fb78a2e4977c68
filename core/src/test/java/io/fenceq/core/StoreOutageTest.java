package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.ServerFrame;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.store.ReadOperation;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The store answers no read, or no write. */
class StoreOutageTest {
    private SingleBroker broker = new SingleBroker();

    @BeforeEach
    void createQueue() {
        broker.createQueue("payouts", "lease_millis: 600000");
    }

    @Test
    void retainsNoEnqueueThatHasTimedOut() throws TextFormat.ParseException {
        broker.enqueueTasks("payouts", "a", "first");
        broker.setReadsFailing(true);

        WeakReference<Request> request = awaitTimeout("enqueue_task {queue: 'payouts' task_key: 'b' payload: ''}");
        awaitTimeout("enqueue_task {queue: 'payouts' task_key: 'c' payload: ''}");

        System.gc();
        assertNull(request.get());
    }

    @Test
    void retainsNoCompletionThatHasTimedOutAwaitingItsSuccessors() throws TextFormat.ParseException {
        broker.enqueueTasks("payouts", "a", "1", "2", "3", "4", "5", "6", "7", "8");
        broker.restart();
        broker.completeTask(broker.leaseTask("1"));
        LeasedTask task = broker.leaseTask("2");
        broker.setReadsFailing(true);

        String completion = "complete_task {receipt: '" + task.getReceipt() + "'}";
        WeakReference<Request> request = awaitTimeout(completion);
        awaitTimeout(completion);

        System.gc();
        assertNull(request.get());
        broker.setReadsFailing(false);
        broker.completeTask(task);
        assertEquals(List.of("3", "4", "5", "6", "7", "8"), broker.drainTasks());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void sendsNoReadOfARequestThatHasTimedOut(boolean usesFilters) throws TextFormat.ParseException {
        if (!usesFilters) {
            broker = SingleBroker.createWithoutFilters();
            createQueue();
        }
        broker.enqueueTasks("payouts", "a", "first");
        broker.setReadsFailing(true);
        for (int index = 0; index < 20; index++)
            awaitTimeout("enqueue_task {queue: 'payouts' task_key: '" + index + "' payload: ''}");
        broker.takeReads();

        broker.setReadsFailing(false);
        broker.advanceMillis(1_000);
        List<ReadOperation> reads = broker.takeReads();
        assertEquals(
                List.of(),
                usesFilters ? reads.stream().filter(this::requestsAbsentRow).toList() : reads);
        broker.enqueueTasks("payouts", "a", "0");
        assertEquals(List.of("first", "0"), broker.drainTasks());
    }

    @Test
    void startsALeaseWhenItsHandOutIsCommitted() {
        broker.createQueue("charges", "lease_millis: 1000 max_attempts: 1 dead_letter: true");
        broker.enqueueTasks("charges", "a", "charge", "refund");
        broker.setWritesFailing(true);
        List<Response> poll = broker.submit("lease_tasks {queues: 'charges' wait_millis: 20000}");
        broker.advanceMillis(2_500);
        broker.setWritesFailing(false);

        LeasedTask charge = broker.await(poll).getLeaseTasks().getTasks(0);
        broker.advanceMillis(999);
        assertEquals(List.of(), broker.leaseTasks());
        assertEquals(
                TaskState.LEASED, broker.getTask("charges", charge.getTaskKey()).getState());
        broker.advanceMillis(3);
        broker.leaseTask("refund");
    }

    @Test
    void sendsNoLeaseNoticeAheadOfItsDelayedHandOut() throws TextFormat.ParseException {
        broker.enqueueTasks("payouts", "a", "payout");
        broker.setWritesFailing(true);
        List<ServerFrame> frames = new ArrayList<>();
        broker.openStream(frames)
                .onFrame(TextFormat.parse(
                        "subscription {queues: 'payouts' session_id: 1 resumed: true lease_millis: 1000} credits: 1",
                        ClientFrame.class));
        broker.advanceMillis(500);
        broker.setWritesFailing(false);
        broker.advanceMillis(400);

        assertEquals(
                1,
                frames.stream()
                        .filter(frame -> frame.getTasksCount() + frame.getLeaseNoticesCount() > 0)
                        .findFirst()
                        .orElseThrow()
                        .getTasksCount());
    }

    /** An enqueue looks up the absent row of its task key. The load of a filter only scans, and reads stored rows. */
    private boolean requestsAbsentRow(ReadOperation read) {
        Set<ByteString> storedKeys = new HashSet<>();
        var unused = broker.convertSnapshot((key, value) -> {
            storedKeys.add(ByteString.copyFrom(key));
            return value;
        });
        return read instanceof ReadOperation.Get get
                && !get.keys().stream().map(ByteString::copyFrom).allMatch(storedKeys::contains);
    }

    private WeakReference<Request> awaitTimeout(String text) throws TextFormat.ParseException {
        Request request = TextFormat.parse(text, Request.class);
        assertEquals(
                ErrorCode.UNAVAILABLE,
                broker.await(broker.submit(request)).getProblem().getCode());
        return new WeakReference<>(request);
    }
}
