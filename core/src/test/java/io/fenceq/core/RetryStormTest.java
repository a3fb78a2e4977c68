package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.fenceq.core.access.Principal;
import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.core.gateway.ClientListener;
import io.fenceq.protocol.Link;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.ServerFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Many streams whose refusals each fit their own budget. */
class RetryStormTest {
    private final SingleBroker broker = new SingleBroker(BrokerOptions.getDefaults());
    private final List<Producer> suspensionOrder = new ArrayList<>();
    private final List<Producer> resumptionOrder = new ArrayList<>();
    private int nextTaskIndex;

    @BeforeEach
    void createQueue() {
        broker.createQueue("q", "");
    }

    @ParameterizedTest
    @CsvSource({"100, 0, true, true", "10, 0, true, false", "100, 1, true, false", "100, 0, false, false"})
    void suspendsOnlyManyStreamsWithoutAClockAtALaggingGateway(
            int streamCount, int workerTimeMillis, boolean isLagging, boolean isSuspended) {
        startStorm(streamCount, workerTimeMillis, isLagging);

        assertEquals(isSuspended, !suspensionOrder.isEmpty());
    }

    @Test
    void servesOtherStreamsAndRefusesSuspendedOnesLate() {
        Producer suspended = startStorm(100, 0, true).get(99);
        broker.setSpaceLow(false);
        var other = new Producer(0);
        suspended.responses.clear();

        suspended.enqueueTasks(1);
        other.enqueueTasks(1);
        broker.advanceMillis(700);

        assertTrue(other.responses.get(0).hasEnqueueTask());
        assertEquals(List.of(), suspended.responses);
        broker.advanceMillis(500);
        assertEquals(
                ErrorCode.OVERLOADED, suspended.responses.get(0).getProblem().getCode());
        assertEquals(1, countReadyTasks());
    }

    @Test
    void resumesAllStreamsInOrderOnceNoTaskIsWasted() {
        startStorm(300, 0, true);

        broker.advanceMillis(3_000);

        assertTrue(suspensionOrder.size() > 250, "suspendedCount=" + suspensionOrder.size());
        assertEquals(suspensionOrder, resumptionOrder);
    }

    @Test
    void resumesFewStreamsWhileEnqueuesRemainUnanswered() {
        startStorm(300, 0, true);
        broker.setSpaceLow(false);
        broker.advanceMillis(100);
        broker.setWritesFailing(true);
        new Producer(0).enqueueTasks(10);

        broker.advanceMillis(2_000);

        assertTrue(
                resumptionOrder.size() >= 5 && resumptionOrder.size() < 15, "resumedCount=" + resumptionOrder.size());
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "1000, 21"})
    void refusesOnlyWhatAStreamBufferedDuringItsSuspension(int idleMillis, int expectedTaskCount) {
        startStorm(100, 0, true);
        broker.setSpaceLow(false);
        Producer producer = suspensionOrder.get(suspensionOrder.size() - 1);
        while (!resumptionOrder.contains(producer)) broker.advanceMillis(10);
        broker.advanceMillis(idleMillis);
        int lastEarlierId = nextTaskIndex;

        producer.enqueueTasks(20);
        broker.advanceMillis(100);
        producer.enqueueTasks(1);
        broker.advanceMillis(100);

        producer.responses.removeIf(response -> response.getId() <= lastEarlierId);
        assertEquals(21, producer.responses.size());
        assertEquals(
                expectedTaskCount,
                producer.responses.stream().filter(Response::hasEnqueueTask).count());
        assertEquals(expectedTaskCount, countReadyTasks());
    }

    @Test
    void admitsOnlyPartOfAResumedStreamsBacklogAtOnce() {
        startStorm(100, 0, true);
        broker.setSpaceLow(false);
        Producer producer = suspensionOrder.get(suspensionOrder.size() - 1);
        while (!resumptionOrder.contains(producer)) broker.advanceMillis(10);
        producer.enqueueTasks(1);
        broker.advanceMillis(100);

        producer.enqueueTasks(400);
        broker.advanceMillis(50);
        assertEquals(256, countReadyTasks());

        broker.advanceMillis(600);
        producer.enqueueTasks(400);
        broker.advanceMillis(50);
        assertEquals(256 + 400, countReadyTasks());
    }

    @Test
    void suspendsASingleStreamThatRepeatsItsConfirmedTasks() {
        var producer = new Producer(0);
        producer.enqueueTasks(400);
        broker.advanceMillis(100);
        broker.pauseMillis(200);
        broker.advanceMillis(1);

        nextTaskIndex = 0;
        producer.enqueueTasks(400);
        broker.advanceMillis(50);

        assertEquals(List.of(producer), suspensionOrder);
    }

    @ParameterizedTest
    @CsvSource({"1000, false, true", "6000, false, false", "6000, true, true"})
    void suspendsAReplayOnlyWhileItsStreamHasRetriedRecently(
            int delayMillis, boolean keepsRetrying, boolean isSuspended) {
        new Producer(0).enqueueTasks(800);
        broker.advanceMillis(100);
        var producer = new Producer(0);
        for (int millis = -200; millis < delayMillis; millis += 100) {
            nextTaskIndex = 0;
            if (millis < 0 || keepsRetrying) producer.enqueueTasks(400);
            broker.advanceMillis(100);
        }
        broker.pauseMillis(200);
        broker.advanceMillis(1);

        nextTaskIndex = 400;
        producer.enqueueTasks(400);
        broker.advanceMillis(50);

        assertEquals(isSuspended, producer.isSuspended);
    }

    @Test
    void endsTheSuspensionsOfAReplayThatFollowsRetriesAtOnce() {
        int oldTaskCount = 60_000;
        var original = new Producer(1);
        while (nextTaskIndex < oldTaskCount) {
            original.enqueueTasks(400);
            broker.advanceMillis(100);
        }
        var producer = new Producer(0);
        nextTaskIndex = 0;
        producer.enqueueTasks(400);
        broker.advanceMillis(100);
        nextTaskIndex = 0;

        int earlySuspensionCount = 0;
        while (nextTaskIndex < oldTaskCount) {
            broker.pauseMillis(110);
            broker.advanceMillis(1);
            if (!producer.isSuspended) producer.enqueueTasks(400);
            broker.advanceMillis(50);
            if (nextTaskIndex <= oldTaskCount / 2) earlySuspensionCount = suspensionOrder.size();
        }

        assertTrue(earlySuspensionCount > 0);
        assertEquals(earlySuspensionCount, suspensionOrder.size());
    }

    @Test
    void confirmsTheBacklogsOfManyStreamsWithinSeconds() {
        int backlogCount = 20;
        List<Producer> producers = startStorm(800, 0, true);
        broker.setSpaceLow(false);

        for (int millis = 0; millis < 4_000; millis += 20) {
            for (Producer producer : producers) {
                long confirmedCount = producer.responses.stream()
                        .filter(Response::hasEnqueueTask)
                        .count();
                if (!producer.isSuspended && confirmedCount < backlogCount)
                    producer.enqueueTasks(backlogCount - (int) confirmedCount);
            }
            broker.advanceMillis(20);
        }

        assertEquals((long) producers.size() * backlogCount, countReadyTasks());
    }

    @Test
    void resumesAStreamThatTakesTasks() {
        Producer producer = startStorm(100, 0, true).get(99);
        assertFalse(resumptionOrder.contains(producer));
        ClientFrame.Builder frame = ClientFrame.newBuilder();
        frame.getSubscriptionBuilder().addQueues("q").setSessionId(1);

        producer.stream.onFrame(frame.build());

        assertTrue(resumptionOrder.contains(producer));
    }

    private List<Producer> startStorm(int streamCount, int workerTimeMillis, boolean isLagging) {
        broker.setSpaceLow(true);
        if (isLagging) broker.pauseMillis(200);
        broker.advanceMillis(1);
        List<Producer> producers = Stream.generate(() -> new Producer(workerTimeMillis))
                .limit(streamCount)
                .toList();
        producers.forEach(producer -> producer.enqueueTasks(20));
        broker.advanceMillis(50);
        return producers;
    }

    private long countReadyTasks() {
        return broker.call("get_queue {queue: 'q'}").getGetQueue().getCounts().getReady();
    }

    private final class Producer implements Link<ServerFrame> {
        final List<Response> responses = new ArrayList<>();
        final ClientListener stream = broker.getGateway().acceptClient(Principal.ANONYMOUS, this);
        private final int workerTimeMillis;
        boolean isSuspended;

        Producer(int workerTimeMillis) {
            this.workerTimeMillis = workerTimeMillis;
        }

        void enqueueTasks(int taskCount) {
            ClientFrame.Builder frame = ClientFrame.newBuilder().setWorkerTimeMillis(workerTimeMillis);
            for (int index = 0; index < taskCount; index++)
                frame.addRequestsBuilder()
                        .setId(++nextTaskIndex)
                        .getEnqueueTaskBuilder()
                        .setQueue("q")
                        .setTaskKey("task-" + nextTaskIndex)
                        .setPayload(ByteString.EMPTY);
            stream.onFrame(frame.build());
        }

        @Override
        public void send(ServerFrame frame) {
            responses.addAll(frame.getResponsesList());
        }

        @Override
        public void setInputSuspended(boolean isSuspended) {
            this.isSuspended = isSuspended;
            (isSuspended ? suspensionOrder : resumptionOrder).add(this);
        }

        @Override
        public void close() {
            throw new AssertionError("the broker closed the stream");
        }
    }
}
