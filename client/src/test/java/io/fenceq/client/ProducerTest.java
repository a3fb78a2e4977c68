package io.fenceq.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.fenceq.client.ScriptedEnvironment.ScriptedStream;
import io.fenceq.client.producer.Producer;
import io.fenceq.protocol.ContentDigest;
import io.fenceq.protocol.Enqueues;
import io.fenceq.protocol.Partitioning;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.CallOrder;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.EnqueueResult;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.EnqueueTaskResponse;
import io.fenceq.protocol.v1.EnqueueTasksResponse;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.GetQueueRequest;
import io.fenceq.protocol.v1.GetTaskRequest;
import io.fenceq.protocol.v1.Predecessor;
import io.fenceq.protocol.v1.QueueShards;
import io.fenceq.protocol.v1.RepairTaskRequest;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.ServerFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProducerTest {
    // The limits that the manual states.
    private static final int MAX_PIPELINED_TASKS = 100;
    private static final int MAX_REJECTED_PER_KEY = 10_000;
    private static final int MAX_FAILED_POSITIONS = 500_000;

    private static final ClientOptions OPTIONS = ClientOptions.of(List.of("a:1", "b:1"));

    private final ScriptedEnvironment environment = new ScriptedEnvironment();
    private Producer producer = ClientAssembly.createProducer(environment, OPTIONS);

    @Test
    void sendsFewEnqueuesOfAQueueWhileBrokersRefuseThemAndAllAfterwards() {
        enqueue("flooded", "first", "first");
        getStream().refuse(getStream().takeRequest(), ErrorCode.OVERLOADED);
        List<CompletableFuture<EnqueueTaskResponse>> results = new ArrayList<>();
        for (int index = 0; index < 1_000; index++) results.add(enqueue("flooded", "task" + index, "key" + index));
        enqueue("other", "charge", "account");

        List<Request> requests = getStream().takeRequests();
        assertTrue(requests.size() < 100, requests.size() + " requests");
        assertEquals("other", requests.get(requests.size() - 1).getEnqueueTask().getQueue());

        requests.forEach(getStream()::accept);
        for (int step = 0; step < 100; step++) {
            environment.advance(50);
            getStream().takeRequests().forEach(getStream()::accept);
        }
        assertTrue(results.stream().allMatch(result -> result.isDone() && !result.isCompletedExceptionally()));
    }

    /** The broker accepts 200 tasks per round trip, which is half of what one of the two partitions gets. */
    @Test
    void usesBrokersCapacityWithFewRefusalsAndSparesOtherPartitions() {
        enqueue("q", "first", "first");
        getStream()
                .deliver(ServerFrame.newBuilder()
                        .addQueueShards(QueueShards.newBuilder().setQueue("q").setPartitionCount(2)));
        getStream().takeRequests().forEach(getStream()::accept);
        int acceptedCount = 0;
        int refusedCount = 0;
        for (int round = 0; round < 100; round++) {
            for (int index = 0; index < 800; index++) enqueue("q", "task", round + "-" + index);
            environment.advance(20);
            int capacity = 200;
            int otherCount = 0;
            for (Request request : getStream().takeRequests()) {
                boolean isOther =
                        Partitioning.getPartition(request.getEnqueueTask().getOrderingKey(), 2) == 1;
                boolean isAccepted = isOther || capacity-- > 0;
                if (isAccepted) getStream().accept(request);
                else getStream().refuse(request, ErrorCode.OVERLOADED);
                if (isOther) otherCount++;
                else if (!isAccepted) refusedCount++;
                else if (round >= 20) acceptedCount++;
            }
            assertTrue(otherCount > 300, "round=" + round + ", otherCount=" + otherCount);
        }

        assertEquals(200 * 80, acceptedCount);
        assertTrue(refusedCount < acceptedCount / 5, "refusedCount=" + refusedCount);
    }

    /** The broker accepts a third of the load, and answers after 200 ms. */
    @Test
    void sendsNoEnqueueTooLateForItsResponseUnderLastingOverload() {
        producer = ClientAssembly.createProducer(environment, OPTIONS.withCallTimeout(Duration.ofSeconds(1)));
        List<CompletableFuture<EnqueueTaskResponse>> results = new ArrayList<>();
        List<List<Request>> requestsByStep = new ArrayList<>();
        int acceptedCount = 0;
        for (int step = 0; step < 500; step++) {
            for (int count = 0; count < 30; count++) results.add(enqueue("q", "task", "key" + results.size()));
            environment.advance(20);
            requestsByStep.add(getStream().takeRequests());
            int capacity = 10;
            for (Request request : step < 10 ? List.<Request>of() : requestsByStep.get(step - 10)) {
                if (capacity-- <= 0) {
                    getStream().refuse(request, ErrorCode.OVERLOADED);
                } else {
                    getStream().accept(request);
                    acceptedCount++;
                }
            }
        }

        long confirmedCount = results.stream()
                .filter(result -> result.isDone() && !result.isCompletedExceptionally())
                .count();
        assertTrue(acceptedCount > 4_500, "acceptedCount=" + acceptedCount);
        assertTrue(confirmedCount > 0.98 * acceptedCount, "confirmedCount=" + confirmedCount);
    }

    @Test
    void sendsFewerEnqueuesOnceTriesOfAnOverloadedQueueTimeOut() {
        producer = ClientAssembly.createProducer(environment, OPTIONS.withCallTimeout(Duration.ofMillis(400)));
        enqueue("q", "first", "first");
        getStream().refuse(getStream().takeRequest(), ErrorCode.OVERLOADED);
        int sentCount = 0;
        for (int step = 0; step < 200; step++) {
            for (int index = 0; index < 100; index++) enqueue("q", "task", step + "-" + index);
            getStream().deliver(ServerFrame.newBuilder());
            environment.advance(20);
            sentCount += getStream().takeRequests().size();
        }

        assertTrue(sentCount < 50, "sentCount=" + sentCount);
    }

    /** Each queue has one call, and they use up the retry budget. */
    @Test
    void endsTheBackoffOfTheOldestRefusedEnqueueAtEachSuccess() {
        List<CompletableFuture<EnqueueTaskResponse>> results = new ArrayList<>();
        for (int index = 0; index < 3_000; index++) {
            if (index == 50) environment.advance(1);
            results.add(enqueue("queue" + index, "task", "key" + index));
        }
        for (int step = 0; step < 6; step++) {
            getStream().takeRequests().forEach(request -> getStream().refuse(request, ErrorCode.OVERLOADED));
            environment.advance(100);
        }

        enqueue("other", "charge", "account");
        for (int step = 0; step < 100; step++) {
            getStream().takeRequests().forEach(getStream()::accept);
            environment.advance(1);
        }

        // The first calls have received the tokens that time has added since.
        assertTrue(results.subList(10, 50).stream().allMatch(CompletableFuture::isDone));
        assertFalse(results.get(results.size() - 1).isDone());
    }

    @Test
    void reportsTheBrokersRefusalForThrottledEnqueues() {
        producer = ClientAssembly.createProducer(environment, OPTIONS.withCallTimeout(Duration.ofMillis(400)));
        List<CompletableFuture<EnqueueTaskResponse>> results = new ArrayList<>();
        int sentCount = 0;
        for (int step = 0; step < 500; step++) {
            if (step < 100) results.add(enqueue("flooded", "task" + step, "key" + step));
            for (Request request : getStream().takeRequests()) {
                getStream().refuse(request, ErrorCode.OVERLOADED);
                sentCount++;
            }
            environment.advance(1);
        }

        assertTrue(sentCount < results.size(), "sentCount=" + sentCount);
        for (var result : results) {
            String message = String.valueOf(getFailure(result).getMessage());
            assertTrue(message.contains("scripted"), message);
        }
    }

    @Test
    void sendsAllPendingCallsInOneFrameWithoutQueueLookups() {
        for (int index = 0; index < 100; index++) enqueue("queue-" + index, "task", "key-" + index);

        assertEquals(1, getStream().frames.size());
        assertEquals(
                100,
                getStream().takeRequests().stream()
                        .filter(Request::hasEnqueueTask)
                        .count());
    }

    @Test
    void pipelinesTasksOfOneKeyAndNamesOnlyUnconfirmedPredecessors() {
        enqueue("q", "charge", "k");
        enqueue("q", "fee", "k");
        var refund = enqueue("q", "refund", "k");
        List<Request> requests = takePipelinedEnqueues("charge", "fee", "refund");

        assertEquals(
                TaskRequest.of("charge", "").withOrderingKey("k").toProto("q"),
                requests.get(0).getEnqueueTask());
        EnqueueTaskRequest fee = requests.get(1).getEnqueueTask();
        assertEquals(
                Predecessor.newBuilder()
                        .setTaskKey("charge")
                        .setContentDigest(new ContentDigest().digestContent("k", ByteString.EMPTY))
                        .build(),
                fee.getAfter());
        assertNotEquals(0, fee.getCallId());
        assertEquals(
                Predecessor.newBuilder()
                        .setTaskKey("fee")
                        .setCallId(fee.getCallId())
                        .build(),
                requests.get(2).getEnqueueTask().getAfter());
        requests.forEach(getStream()::accept);
        assertNotNull(refund.getNow(null));
        enqueue("q", "later", "k");
        assertFalse(takeEnqueue("later").getEnqueueTask().hasAfter());
    }

    @Test
    void pipelinesAcrossQueuesOfAKnownGroupAndBehindABatch() {
        for (String queue : List.of("pay.charges", "pay.refunds"))
            producer.call(
                    Request.newBuilder()
                            .setGetQueue(GetQueueRequest.newBuilder().setQueue(queue))
                            .build(),
                    new CompletableFuture<>());
        acceptLookups(2);
        enqueueBatchInto("pay.charges", "k", "debit", "credit");
        long callId =
                takeEnqueue("debit", "credit").getEnqueueTasks().getTasks(1).getCallId();
        enqueue("pay.refunds", "refund", "k");

        assertNotEquals(0, callId);
        assertEquals(
                Predecessor.newBuilder()
                        .setQueue("pay.charges")
                        .setTaskKey("credit")
                        .setCallId(callId)
                        .build(),
                takeEnqueue("refund").getEnqueueTask().getAfter());
    }

    @Test
    void limitsThePipelinedTasksOfAKey() {
        for (int index = 0; index < MAX_PIPELINED_TASKS + 2; index++) enqueue("q", "task-" + index, "k");
        List<Request> requests = getStream().takeRequests();
        assertEquals(MAX_PIPELINED_TASKS, requests.size());

        requests.forEach(getStream()::accept);
        takeEnqueue("task-100", "task-101");
    }

    @Test
    void pipelinesNothingWhileThePartitionIsOverloaded() {
        enqueue("q", "charge", "k");
        getStream().refuse(takeEnqueue("charge"), ErrorCode.OVERLOADED);
        enqueue("q", "refund", "k");
        environment.advance(100);

        takeEnqueue("charge");
    }

    @Test
    void resumeRejectsPipelinedCallWhoseTryIsInFlight() {
        enqueue("q", "charge", "k");
        var refund = enqueue("q", "refund", "k");
        List<Request> requests = takePipelinedEnqueues("charge", "refund");
        getStream().refuse(requests.get(0), ErrorCode.TASK_KEY_CONFLICT);
        producer.resumeOrderingKey("q", "k");
        getStream().refuse(requests.get(1), ErrorCode.PREDECESSOR_MISSING);

        assertInstanceOf(OrderingKeySuspendedException.class, getFailure(refund));
        assertTrue(getFailure(refund).isOutcomeUnknown());
        assertEquals(List.of(), getStream().takeRequests());
    }

    @Test
    void retriesAloneUntilTheApplicationsPredecessorIsCommitted() {
        enqueue("q", "fee", "k");
        EnqueueTaskRequest refund = TaskRequest.of("refund", "")
                .withOrderingKey("k")
                .withPredecessor("charges", "charge")
                .toProto("q");
        producer.enqueueTask(refund, new CompletableFuture<>());
        enqueue("q", "later", "k");
        getStream().accept(takeEnqueue("fee"));
        getStream().refuse(takeEnqueue("refund"), ErrorCode.PREDECESSOR_MISSING);
        environment.advance(100);

        Request retry = takeEnqueue("refund");
        assertEquals(refund, retry.getEnqueueTask());
        getStream().accept(retry);
        takeEnqueue("later");
    }

    @Test
    void holdsLaterTasksOfKeyAcrossRetriesAndThenSendsThemAsOneBatch() {
        enqueue("q", "charge", "k");
        enqueue("q", "refund", "k");
        var last = enqueue("q", "fee", "k");
        getStream().refuse(takeFirstAndRefuseSuccessors("charge", "refund", "fee"), ErrorCode.OUTCOME_UNKNOWN);
        environment.advance(100);
        getStream().accept(takeEnqueue("charge"));
        getStream().accept(takeEnqueue("refund", "fee"));

        assertEquals(2, last.getNow(null).getTaskId());
    }

    @Test
    void ordersQueuesOfOneGroupAndNotThoseOfAnother() {
        enqueue("pay.charges", "charge", "k");
        Request charge = takeEnqueue("charge");
        enqueue("pay.refunds", "refund", "k");
        enqueue("mail.receipts", "receipt", "k");
        acceptLookups(3);
        takeEnqueue("receipt");
        getStream().accept(charge);
        takeEnqueue("refund");
    }

    @Test
    void serializesQueuesWhoseGroupLookupFails() {
        enqueue("pay.charges", "charge", "k");
        Request charge = takeEnqueue("charge");
        enqueue("mail.receipts", "receipt", "k");
        getStream().takeRequests().forEach(lookup -> getStream().refuse(lookup, ErrorCode.PERMISSION_DENIED));
        assertEquals(List.of(), getStream().takeRequests());
        getStream().accept(charge);
        takeEnqueue("receipt");
    }

    @Test
    void suspendsKeyInItsGroupUntilFailedTaskSucceeds() {
        var charge = enqueue("pay.charges", "charge", "k");
        var queued = enqueue("pay.charges", "fee", "k");
        getStream().refuse(takeFirstAndRefuseSuccessors("charge", "fee"), ErrorCode.INVALID_ARGUMENT);
        var later = enqueue("pay.refunds", "refund", "k");
        enqueue("mail.receipts", "receipt", "k");
        acceptLookups(3);
        List<Request> requests = getStream().takeRequests();
        assertEquals(2, requests.size());
        assertEquals("charge", requests.get(0).getGetTask().getTaskKey());
        assertEquals("receipt", requests.get(1).getEnqueueTask().getTaskKey());
        getStream().refuse(requests.get(0), ErrorCode.TASK_NOT_FOUND);
        getStream().accept(requests.get(1));

        assertEquals(ErrorCode.INVALID_ARGUMENT, getFailure(charge).getCode());
        assertInstanceOf(OrderingKeySuspendedException.class, getFailure(queued));
        assertInstanceOf(OrderingKeySuspendedException.class, getFailure(later));
        assertFalse(getFailure(later).isOutcomeUnknown());

        enqueue("pay.charges", "charge", "k");
        enqueue("pay.refunds", "refund", "k");
        enqueue("pay.charges", "fee", "k");
        takeEnqueue("charge", "fee", "refund");
    }

    @Test
    void confirmsConcurrentDuplicateAndSuspendsOnlyCallsBehindConflictingOne() {
        enqueue("q", "first", "k");
        enqueue("q", "charge", "k");
        var duplicate = enqueue("q", "charge", "k");
        enqueue("q", "fee", "k");
        producer.enqueueTask(
                TaskRequest.of("charge", "other").withOrderingKey("k").toProto("q"), new CompletableFuture<>());
        var refund = enqueue("q", "refund", "k");
        getStream().accept(takeFirstAndRefuseSuccessors("first", "charge"));
        for (String taskKey : List.of("charge", "fee")) getStream().accept(takeEnqueue(taskKey));
        getStream().refuse(takeEnqueue("charge"), ErrorCode.TASK_KEY_CONFLICT);

        assertTrue(duplicate.getNow(null).getDuplicate());
        assertInstanceOf(OrderingKeySuspendedException.class, getFailure(refund));
    }

    @Test
    void endsCallAtItsTimeoutBehindLaterDuplicateOfItsPredecessor() {
        enqueue("q", "charge", "k");
        environment.advance(1_000);
        var refund = enqueueBatch("k", "refund").get(0);
        environment.advance(28_000);
        enqueue("q", "charge", "k");
        environment.advance(2_000);

        assertEquals(ErrorCode.UNAVAILABLE, getFailure(refund).getCode());
    }

    @Test
    void resumeOfMissingQueueRemovesTasksOfOtherQueuesRejectedBehindIt() {
        enqueue("missing", "charge", "k");
        getStream().refuse(takeEnqueue("charge"), ErrorCode.QUEUE_NOT_FOUND);
        var refund = enqueue("q", "refund", "k");
        for (int round = 0; round < 2; round++)
            getStream().takeRequests().forEach(lookup -> getStream().refuse(lookup, ErrorCode.QUEUE_NOT_FOUND));
        assertInstanceOf(OrderingKeySuspendedException.class, getFailure(refund));
        environment.advance(5_000);
        producer.resumeOrderingKey("missing", "k");

        enqueue("q", "charge", "k");
        takeEnqueue("charge");
    }

    @Test
    void confirmsRepeatOfTaskFoundByLookupAlthoughLaterTaskHasFailed() {
        enqueue("q", "charge", "k");
        getStream().refuse(takeEnqueue("charge"), ErrorCode.PERMISSION_DENIED);
        enqueue("q", "refund", "k");
        answerTaskLookups(takeTaskLookups("charge"), "charge");
        getStream().refuse(takeEnqueue("refund"), ErrorCode.PERMISSION_DENIED);

        var failedRepeat = enqueue("q", "charge", "k");
        for (String taskKey : List.of("charge", "refund"))
            getStream().refuse(takeTaskLookups(taskKey).get(0), ErrorCode.PERMISSION_DENIED);
        assertTrue(getFailure(failedRepeat).isOutcomeUnknown());

        var repeat = enqueue("q", "charge", "k");
        List<Request> lookups = takeTaskLookups("charge");
        assertFalse(repeat.isDone(), "only a broker can tell whether the task still exists");
        answerTaskLookups(lookups, "charge");
        assertTrue(repeat.getNow(null).getDuplicate());
        enqueue("q", "refund", "k");
        takeEnqueue("refund");
    }

    @Test
    void refusesReplayOfSuspendedKeyInRestoredClusterUntilResume() {
        environment.areNewStreamsSilent = true;
        enqueue("q", "refund", "k");
        getStream().deliver(ServerFrame.newBuilder().setClusterId(1));
        getStream().refuse(takeEnqueue("refund"), ErrorCode.PERMISSION_DENIED);
        getStream().disconnect();
        getStream().deliver(ServerFrame.newBuilder().setClusterId(2));

        for (var result : List.of(enqueue("q", "charge", "k"), enqueue("q", "refund", "k")))
            assertInstanceOf(OrderingKeySuspendedException.class, getFailure(result));
        producer.resumeAllOrderingKeys();
        enqueue("q", "charge", "k");
        enqueue("q", "refund", "k");
        takePipelinedEnqueues("charge", "refund");
    }

    @Test
    void keepsOrderOfReplayThatStartsBeforeConnectionToRestoredCluster() {
        failRefundAndDisconnect();
        var results = List.of(enqueue("q", "charge", "k"), enqueue("q", "refund", "k"));
        getStream().deliver(ServerFrame.newBuilder().setClusterId(2));

        assertEquals(List.of(), getStream().takeRequests());
        for (var result : results) assertInstanceOf(OrderingKeySuspendedException.class, getFailure(result));
    }

    @Test
    void retryOfTaskWithoutOrderingKeyStatesItsAge() {
        producer.enqueueTask(TaskRequest.of("mail", "").toProto("q"), new CompletableFuture<>());
        getStream().deliver(ServerFrame.newBuilder().setClusterId(1));
        Request first = takeEnqueue("mail");
        assertFalse(first.hasCallOrder());
        environment.advance(200);
        getStream()
                .deliver(ServerFrame.newBuilder()
                        .addResponses(Problems.createResponse(ErrorCode.OUTCOME_UNKNOWN, "").toBuilder()
                                .setId(first.getId())));
        environment.advance(200);

        CallOrder order = takeEnqueue("mail").getCallOrder();

        assertTrue(order.getRetryAgeMillis() >= 200 && order.getAgeMillis() == 0, order::toString);
    }

    @Test
    void retryOfUnorderedBatchStatesTheAgeOfEachTask() {
        Request.Builder batch = Request.newBuilder();
        for (String taskKey : List.of("mail", "receipt"))
            batch.getEnqueueTasksBuilder().addTasks(TaskRequest.of(taskKey, "").toProto("q"));
        producer.call(batch.build(), new CompletableFuture<>());
        Request firstTry = getStream().takeRequest();
        environment.advance(200);
        getStream().refuse(firstTry, ErrorCode.OUTCOME_UNKNOWN);
        environment.advance(200);

        Request retry = getStream().takeRequest();

        assertTrue(retry.getEnqueueTasks().getTasks(1).getAgeMillis() >= 200, retry::toString);
    }

    @Test
    void eachTaskOfARepeatedBatchStatesItsOwnAge() {
        failRefundAndDisconnect();
        getStream().deliver(ServerFrame.newBuilder().setClusterId(1));
        environment.advance(200);
        var refund = TaskRequest.of("refund", "").withOrderingKey("k").toProto("q");

        producer.enqueueTasks(
                List.of(refund, refund.toBuilder().setTaskKey("fee").build()),
                List.of(new CompletableFuture<>(), new CompletableFuture<>()));

        var tasks = getStream().takeRequest().getEnqueueTasks().getTasksList();
        assertEquals(
                List.of(200L, 0L),
                tasks.stream()
                        .map(task -> task.hasAgeMillis() ? task.getAgeMillis() : -1)
                        .toList());
    }

    @Test
    void requiresResumeOfKeyWhoseRepeatPrecedesDataLoss() {
        failRefundAndDisconnect();
        getStream().deliver(ServerFrame.newBuilder().setClusterId(1));
        environment.advance(200);
        var result = enqueue("q", "refund", "k");
        Request repeat = takeEnqueue("refund");
        assertEquals(CallOrder.newBuilder().setAgeMillis(200).build(), repeat.getCallOrder());
        getStream()
                .deliver(ServerFrame.newBuilder()
                        .addResponses(
                                Response.newBuilder().setId(repeat.getId()).setProblem(Problems.PRECEDES_DATA_LOSS)));

        assertInstanceOf(OrderingKeySuspendedException.class, getFailure(result));
        assertInstanceOf(OrderingKeySuspendedException.class, getFailure(enqueue("q", "refund", "k")));
        producer.resumeAllOrderingKeys();
        enqueue("q", "refund", "k");
        assertFalse(takeEnqueue("refund").hasCallOrder());
    }

    @Test
    void sendsTheHistoryIdOfTheFirstCallToABrokerWithAnotherAtAnyAge() {
        environment.areNewStreamsSilent = true;
        enqueue("q", "early", "other");
        environment.advance(1);
        getStream().deliver(ServerFrame.newBuilder().setClusterId(1).setHistoryId(7));
        assertFalse(takeEnqueue("early").hasCallOrder());
        enqueue("q", "refund", "k");
        assertFalse(takeEnqueue("refund").hasCallOrder());
        getStream().disconnect();
        environment.advance(1);
        getStream().deliver(ServerFrame.newBuilder().setClusterId(1).setHistoryId(8));

        assertEquals(
                List.of(0L, 7L),
                getStream().takeRequests().stream()
                        .map(request -> request.getCallOrder().getHistoryId())
                        .toList());
    }

    /** The cluster with ID 1 confirms "charge" and refuses "refund". */
    private void failRefundAndDisconnect() {
        environment.areNewStreamsSilent = true;
        enqueue("q", "charge", "k");
        getStream().deliver(ServerFrame.newBuilder().setClusterId(1));
        getStream().accept(takeEnqueue("charge"));
        enqueue("q", "refund", "k");
        getStream().refuse(takeEnqueue("refund"), ErrorCode.PERMISSION_DENIED);
        getStream().disconnect();
    }

    @Test
    void resumeRejectsEarlierCallsAndAcceptsLaterOnes() {
        enqueue("q", "charge", "k");
        getStream().refuse(takeEnqueue("charge"), ErrorCode.TASK_KEY_CONFLICT);
        var beforeResume = enqueue("q", "refund", "k");
        producer.resumeOrderingKey("q", "k");
        enqueue("q", "fee", "k");

        takeEnqueue("fee");
        assertInstanceOf(OrderingKeySuspendedException.class, getFailure(beforeResume));
    }

    @Test
    void requiresEveryTaskWithUnknownOutcomeToBeResolved() {
        enqueue("q", "first", "k");
        enqueue("q", "charge", "k");
        var refund = enqueue("q", "refund", "k");
        getStream().accept(takePipelinedEnqueues("first", "charge", "refund").get(0));
        environment.advance(31_000);
        getStream().takeRequests();
        assertTrue(getFailure(refund).isOutcomeUnknown());

        assertTrue(getFailureAfterLookup(enqueue("q", "refund", "k")).isOutcomeUnknown());
        enqueue("q", "charge", "k");
        getStream().accept(takeEnqueue("charge"));
        assertInstanceOf(OrderingKeySuspendedException.class, getFailureAfterLookup(enqueue("q", "fee", "k")));
        enqueue("q", "refund", "k");
        getStream().accept(takeEnqueue("refund"));
        enqueue("q", "fee", "k");
        takeEnqueue("fee");
    }

    @Test
    void givesEachTaskOfRefusedBatchItsOwnResult() {
        enqueue("q", "first", "k");
        var valid = enqueue("q", "valid", "k");
        var conflicting = enqueue("q", "conflicting", "k");
        getStream().accept(takeFirstAndRefuseSuccessors("first", "valid", "conflicting"));
        var refusal = EnqueueResult.newBuilder().setProblem(Problems.create(ErrorCode.TASK_KEY_CONFLICT, "scripted"));
        getStream()
                .respond(
                        takeEnqueue("valid", "conflicting"),
                        Response.newBuilder()
                                .setEnqueueTasks(EnqueueTasksResponse.newBuilder()
                                        .addResults(refusal)
                                        .addResults(refusal)));
        getStream().accept(takeEnqueue("valid"));
        getStream().refuse(takeEnqueue("conflicting"), ErrorCode.TASK_KEY_CONFLICT);

        assertNotNull(valid.getNow(null));
        assertEquals(ErrorCode.TASK_KEY_CONFLICT, getFailure(conflicting).getCode());
    }

    @Test
    void reportsUnknownOutcomeIfAnEarlierTryHadOneExceptForReads() {
        var write = enqueue("q", "charge", "k");
        var read = new CompletableFuture<Response>();
        producer.call(
                Request.newBuilder()
                        .setGetQueue(GetQueueRequest.getDefaultInstance())
                        .build(),
                read);
        getStream().disconnect();
        getStream().takeRequests().forEach(request -> getStream().refuse(request, ErrorCode.QUEUE_NOT_FOUND));

        assertEquals(ErrorCode.OUTCOME_UNKNOWN, getFailure(write).getCode());
        assertEquals(ErrorCode.QUEUE_NOT_FOUND, getFailure(read).getCode());
    }

    @Test
    void givesEachChangeOneRequestIdForAllItsTries() {
        Request.Builder update = Request.newBuilder();
        update.getUpdateQueueBuilder().setQueue("q");
        producer.call(update.build(), new CompletableFuture<>());
        String requestId = getStream().takeRequest().getUpdateQueue().getRequestId();
        getStream().disconnect();

        assertFalse(requestId.isEmpty());
        assertEquals(requestId, getStream().takeRequest().getUpdateQueue().getRequestId());
        producer.call(update.build(), new CompletableFuture<>());
        assertNotEquals(requestId, getStream().takeRequest().getUpdateQueue().getRequestId());
    }

    @Test
    void doesNotRepeatRepairWithUnknownOutcome() {
        var repair = new CompletableFuture<Response>();
        producer.call(
                Request.newBuilder()
                        .setRepairTask(RepairTaskRequest.getDefaultInstance())
                        .build(),
                repair);
        getStream().disconnect();

        assertTrue(getFailure(repair).isOutcomeUnknown());
        assertEquals(List.of(), getStream().takeRequests());
    }

    @Test
    void doesNotTakeResponseWithoutResultForSuccess() {
        var charge = enqueue("q", "charge", "k");
        getStream().respond(takeEnqueue("charge"), Response.newBuilder());
        environment.advance(100);

        takeEnqueue("charge");
        assertFalse(charge.isDone());
    }

    @Test
    void reportsNotAppliedIfNoBrokerWasReachable() {
        environment.isRefusingConnections = true;
        var charge = enqueue("q", "charge", "k");
        environment.advance(31_000);

        assertEquals(ErrorCode.UNAVAILABLE, getFailure(charge).getCode());
        assertTrue(environment.streams.size() < 150, "reconnections back off");
    }

    @Test
    void confirmsRepeatOfRefusedDuplicateAheadOfRefusedSuccessor() {
        producer = ClientAssembly.createProducer(environment, OPTIONS.withMaxPendingCalls(1));
        for (String taskKey : List.of("charge", "charge", "refund")) enqueue("q", taskKey, "k");
        getStream().accept(takeEnqueue("charge"));

        var repeat = enqueue("q", "charge", "k");
        answerTaskLookups(takeTaskLookups("charge"), "charge");
        assertTrue(repeat.getNow(null).getDuplicate());
        var refund = enqueue("q", "refund", "k");
        getStream().accept(takeEnqueue("refund"));
        assertFalse(refund.getNow(null).getDuplicate());
    }

    @Test
    void suspendsKeyWhoseTaskExceededTheBuffer() {
        producer = ClientAssembly.createProducer(environment, OPTIONS.withMaxPendingCalls(1));
        enqueue("q", "other", "other-key");
        assertEquals(
                ErrorCode.OVERLOADED, getFailure(enqueue("q", "charge", "k")).getCode());
        getStream().accept(takeEnqueue("other"));

        assertInstanceOf(OrderingKeySuspendedException.class, getFailureAfterLookup(enqueue("q", "refund", "k")));
        enqueue("q", "charge", "k");
        takeEnqueue("charge");
    }

    @Test
    void keepsOrderOfRepeatedCallsAfterBufferOverflowInTwoQueues() {
        producer = ClientAssembly.createProducer(environment, OPTIONS.withMaxPendingCalls(3));
        for (int index = 0; index < 3; index++) enqueue("q", "other", "other-key-" + index);
        for (int round = 0; round < 2; round++) {
            enqueue("pay.charges", "charge", "k");
            enqueue("pay.charges", "fee", "k");
            enqueue("pay.refunds", "refund", "k");
            if (round == 0) getStream().takeRequests().forEach(getStream()::accept);
        }

        List<String> sentTaskKeys = new ArrayList<>();
        for (int round = 0; round < 5; round++) {
            for (Request request : getStream().takeRequests()) {
                if (request.hasEnqueueTask())
                    sentTaskKeys.add(request.getEnqueueTask().getTaskKey());
                request.getEnqueueTasks().getTasksList().forEach(task -> sentTaskKeys.add(task.getTaskKey()));
                getStream().accept(request);
            }
        }
        assertEquals(List.of("charge", "fee", "refund"), sentTaskKeys);
    }

    @Test
    void requiresResumeAfterTooManyRejectionsOfOneKey() {
        enqueue("q", "charge", "k");
        getStream().refuse(takeEnqueue("charge"), ErrorCode.INVALID_ARGUMENT);
        for (int index = 0; index <= MAX_REJECTED_PER_KEY; index++) enqueue("q", "fee-" + index, "k");
        getStream().refuse(getStream().takeRequest(), ErrorCode.TASK_NOT_FOUND);

        assertInstanceOf(OrderingKeySuspendedException.class, getFailure(enqueue("q", "charge", "k")));
        producer.resumeOrderingKey("q", "k");
        enqueue("q", "charge", "k");
        takeEnqueue("charge");
    }

    @Test
    void suspendsAllKeysRatherThanForgetOne() {
        producer = ClientAssembly.createProducer(environment, OPTIONS.withMaxPendingCalls(1));
        enqueue("q", "other", "other-key");
        for (int index = 0; index <= MAX_FAILED_POSITIONS; index++) enqueue("q", "charge", "key-" + index);
        getStream().accept(takeEnqueue("other"));

        assertInstanceOf(
                OrderingKeySuspendedException.class, getFailure(enqueue("q", "refund", "key-" + MAX_FAILED_POSITIONS)));
        producer.resumeAllOrderingKeys();
        enqueue("q", "refund", "key-0");
        takeEnqueue("refund");
    }

    @Test
    void refusesOversizedRequestWithoutHarmingOthers() {
        var oversized = new CompletableFuture<EnqueueTaskResponse>();
        producer.enqueueTask(TaskRequest.of("large", new byte[5 << 20]).toProto("q"), oversized);
        enqueue("q", "small", "k");

        takeEnqueue("small");
        assertEquals(ErrorCode.PAYLOAD_TOO_LARGE, getFailure(oversized).getCode());
    }

    @Test
    void retriesBatchThatItsAgesTakeBeyondTheSizeLimit() {
        var tasks = IntStream.range(0, 1_000)
                .mapToObj(index -> TaskRequest.of("task-" + (1_000 + index), new byte[4_170])
                        .withOrderingKey("k")
                        .toProto("q"))
                .toList();
        producer.enqueueTasks(
                tasks,
                tasks.stream()
                        .map(task -> new CompletableFuture<EnqueueTaskResponse>())
                        .toList());
        Request firstTry = getStream().takeRequest();
        assertTrue(
                firstTry.getSerializedSize() <= Enqueues.MAX_BATCH_BYTES, () -> "size=" + firstTry.getSerializedSize());
        environment.advance(200);

        getStream().refuse(firstTry, ErrorCode.OUTCOME_UNKNOWN);
        environment.advance(500);

        assertTrue(getStream().takeRequest().getSerializedSize() > Enqueues.MAX_BATCH_BYTES);
    }

    @Test
    void delaysRetriesBeyondTheBudget() {
        for (int index = 0; index < 3_000; index++) enqueue("q", "task", "key-" + index);
        getStream().takeRequests().forEach(request -> getStream().refuse(request, ErrorCode.OVERLOADED));
        environment.advance(900);
        assertEquals(1_000, getStream().takeRequests().size());
        environment.advance(1_200);
        assertEquals(2_000, getStream().takeRequests().size());
    }

    @Test
    void awaitsResponsesOnOldStreamAfterGoAway() {
        var charge = enqueue("q", "charge", "k");
        ScriptedStream oldStream = getStream();
        Request request = takeEnqueue("charge");
        oldStream.deliver(ServerFrame.newBuilder().setGoAway(true));
        enqueue("q", "other", "other-key");

        takeEnqueue("other");
        assertNotEquals(oldStream.address, getStream().address);
        oldStream.accept(request);
        assertNotNull(charge.getNow(null));
        assertTrue(oldStream.isClosed);
    }

    @Test
    void waitsTwiceAsLongOnASilentSharedConnection() {
        environment.sharesConnections = true;
        enqueue("q", "charge", "k");
        takeEnqueue("charge");
        ScriptedStream first = getStream();
        first.isSilent = true;

        environment.advance(1_250);
        assertFalse(first.isClosed);
        environment.advance(125);
        assertTrue(first.isClosed);
    }

    @Test
    void failsOverAfterSilenceButNotAfterItsOwnPause() {
        enqueue("q", "charge", "k");
        takeEnqueue("charge");
        ScriptedStream first = getStream();
        environment.pause(10_000);
        environment.advance(1_000);
        assertFalse(first.isClosed);

        first.isSilent = true;
        environment.advance(1_800);
        assertTrue(first.isClosed);
        takeEnqueue("charge");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a:1", "b:1"})
    void triesPreferredAddressFirst(String address) {
        producer = ClientAssembly.createProducer(environment, OPTIONS.withPreferredAddress(address));
        enqueue("q", "charge", "k");
        assertEquals(address, getStream().address);
    }

    @Test
    void leavesBrokerThatServesNoRequest() {
        enqueue("q", "charge", "k");
        ScriptedStream first = getStream();
        while (!first.isClosed && environment.getTimeMillis() < 6_000) {
            first.takeRequests().forEach(request -> first.refuse(request, ErrorCode.UNAVAILABLE));
            environment.advance(100);
        }
        assertTrue(first.isClosed);
    }

    @Test
    void leavesBrokerThatSendsHeartbeatsButAnswersNoRequest() {
        enqueue("q", "charge", "k");
        ScriptedStream first = getStream();
        environment.advance(5_000);
        assertFalse(first.isClosed);
        environment.advance(500);

        assertTrue(first.isClosed);
        takeEnqueue("charge");
    }

    @Test
    void sendsItsTimeAsSoonAsANewStreamIsReady() {
        enqueue("q", "charge", "k");
        getStream().accept(takeEnqueue("charge"));
        getStream().disconnect();
        environment.advance(1_000);

        assertEquals(
                List.of(0),
                getStream().frames.stream().map(ClientFrame::getRequestsCount).toList());
    }

    @Test
    void keepsFramesOfSmallFieldsWithinTheBrokersFieldLimit() {
        for (int index = 0; index < 1_000; index++) {
            TaskRequest task = TaskRequest.of("task-" + index, "");
            for (char name = '0'; name < '0' + 64; name++) task = task.withHeader(String.valueOf(name), "");
            EnqueueTaskRequest first = task.withOrderingKey("k" + index).toProto("q");
            producer.enqueueTasks(
                    List.of(first, first.toBuilder().setTaskKey("second").build()),
                    List.of(new CompletableFuture<>(), new CompletableFuture<>()));
        }

        assertEquals(1_000, getStream().takeRequests().size());
        for (ClientFrame frame : getStream().frames) {
            // A header is a field with two fields of its own.
            int headerFieldCount = frame.getRequestsCount() * 2 * 64 * 3;
            assertTrue(headerFieldCount <= 262_144, "headerFieldCount=" + headerFieldCount);
        }
    }

    @Test
    void setsTimeOfSendingInEachFrame() {
        for (String key : List.of("a", "b")) {
            environment.advance(100);
            enqueue("q", key, key);
        }

        assertEquals(
                List.of(100L, 200L),
                getStream().frames.stream()
                        .map(ClientFrame::getWorkerTimeMillis)
                        .toList());
    }

    /** The broker takes 1% of the time between two frames for clock drift, so a long interval would hide a delay. */
    @Test
    void sendsItsTimeEveryFiveSecondsWhileIdle() {
        enqueue("q", "a", "a");
        ScriptedStream stream = getStream();
        stream.accept(stream.takeRequest());

        for (int count = 0; count < 160; count++) {
            environment.advance(100);
            stream.deliver(ServerFrame.newBuilder());
        }

        assertEquals(
                List.of(0L, 5_000L, 10_000L, 15_000L),
                stream.frames.stream().map(ClientFrame::getWorkerTimeMillis).toList());
    }

    @Test
    void sendsNoSecondCopyWhileEarlierRequestsAreAnswered() {
        for (int index = 0; index < 25; index++) enqueue("q", "task", "key-" + index);
        ScriptedStream stream = getStream();
        for (Request request : stream.takeRequests()) {
            environment.advance(1_000);
            stream.accept(request);
        }

        assertEquals(List.of(), stream.takeRequests());
    }

    @Test
    void holdsRequestsWhileLinkIsNotWritableAndThenSendsTheOldestFirst() {
        enqueue("q", "old", "old");
        Request old = takeEnqueue("old");
        getStream().setWritable(false);
        environment.advance(100);
        enqueue("q", "new", "new");
        getStream().refuse(old, ErrorCode.UNAVAILABLE);
        environment.advance(100);
        assertEquals(List.of(), getStream().takeRequests());

        getStream().setWritable(true);
        assertEquals(
                List.of("old", "new"),
                getStream().takeRequests().stream()
                        .map(request -> request.getEnqueueTask().getTaskKey())
                        .toList());
    }

    @Test
    void confirmsOldestEnqueuesBeforeTheirTimeoutAfterOutage() {
        List<CompletableFuture<EnqueueTaskResponse>> results = new ArrayList<>();
        // In each 100 ms the load is 14 tasks. The capacity is 0 for 18 s, and then 21.
        for (int step = 0; step < 900; step++) {
            int capacity = step < 180 ? 0 : 21;
            for (int count = 0; count < 14; count++)
                results.add(enqueue("q", "t" + results.size(), "k" + results.size()));
            environment.advance(100);
            for (Request request : getStream().takeRequests()) {
                if (capacity-- > 0) getStream().accept(request);
                else getStream().refuse(request, ErrorCode.OVERLOADED);
            }
        }

        assertEquals(
                0,
                results.stream()
                        .filter(result -> !result.isDone() || result.isCompletedExceptionally())
                        .count());
    }

    @Test
    void shutdownWaitsForPendingCalls() {
        enqueue("q", "charge", "k");
        producer.shutdown();
        assertFalse(producer.whenTerminated().isDone());
        getStream().accept(takeEnqueue("charge"));

        assertTrue(producer.whenTerminated().isDone());
        assertTrue(getStream().isClosed);
    }

    @Test
    void sendsAtomicBatchAloneAndInCallOrder() {
        enqueue("q", "before", "k");
        enqueueBatch("k", "debit", "credit");
        enqueue("q", "after", "k");

        getStream().accept(takeEnqueue("before"));
        getStream().accept(takeEnqueue("debit", "credit"));
        takeEnqueue("after");
    }

    @Test
    void failsRefusedAtomicBatchAsWholeAndSuspendsItsKeyUntilItIsRepeated() {
        var results = enqueueBatch("k", "debit", "credit");
        getStream().refuse(takeEnqueue("debit", "credit"), ErrorCode.TASK_KEY_CONFLICT);

        for (var result : results)
            assertEquals(ErrorCode.TASK_KEY_CONFLICT, getFailure(result).getCode());
        assertInstanceOf(OrderingKeySuspendedException.class, getFailureAfterLookup(enqueue("q", "fee", "k")));
        enqueueBatch("k", "debit", "credit");
        takeEnqueue("debit", "credit");
    }

    @Test
    void sendsNoPartOfAtomicBatchThatStraddlesFailedTask() {
        enqueueBatch("k", "debit", "credit");
        getStream().refuse(takeEnqueue("debit", "credit"), ErrorCode.TASK_KEY_CONFLICT);

        var results = enqueueBatch("k", "debit", "fee");
        answerTaskLookups(takeTaskLookups("fee", "debit"));
        answerTaskLookups(takeTaskLookups("credit"));
        for (var result : results) assertFalse(getFailure(result).isOutcomeUnknown());
        assertEquals(List.of(), getStream().takeRequests());
    }

    @Test
    void sendsAtomicBatchThatStraddlesFailedTaskOnceALookupHasFoundThatTask() {
        enqueueBatch("k", "debit", "credit");
        getStream().refuse(takeEnqueue("debit", "credit"), ErrorCode.TASK_KEY_CONFLICT);

        enqueueBatch("k", "debit", "fee");
        answerTaskLookups(takeTaskLookups("fee", "debit"));
        answerTaskLookups(takeTaskLookups("credit"), "credit");
        takeEnqueue("debit", "fee");
    }

    @Test
    void repeatsFailedBatchesThatShareATaskInTheirOriginalOrder() {
        producer = ClientAssembly.createProducer(environment, OPTIONS.withCallTimeout(Duration.ofMillis(200)));
        enqueueBatch("k", "charge");
        var failedResults = enqueueBatch("k", "charge", "refund");
        environment.advance(400);
        getStream().takeRequests().forEach(request -> getStream().refuse(request, ErrorCode.TASK_NOT_FOUND));
        assertTrue(failedResults.get(1).isCompletedExceptionally());

        enqueueBatch("k", "charge");
        getStream().accept(takeEnqueue("charge"));
        var results = enqueueBatch("k", "charge", "refund");
        answerTaskLookups(takeTaskLookups("charge", "refund"), "charge");
        getStream().accept(takeEnqueue("refund"));
        assertTrue(results.get(0).getNow(null).getDuplicate());
        assertFalse(results.get(1).getNow(null).getDuplicate());

        // A reuse of the expired task key is a new call, which does not pass a later failure.
        enqueueBatch("k", "fee");
        getStream().refuse(takeEnqueue("fee"), ErrorCode.PERMISSION_DENIED);
        var reuse = enqueueBatch("k", "charge").get(0);
        answerTaskLookups(takeTaskLookups("charge"));
        answerTaskLookups(takeTaskLookups("fee"));
        assertInstanceOf(OrderingKeySuspendedException.class, getFailure(reuse));
        assertEquals(List.of(), getStream().takeRequests());
    }

    @Test
    void sendsBatchThatRepeatsConfirmedTasksBeforeAFailedOne() {
        enqueueBatch("k", "debit", "credit");
        getStream().accept(takeEnqueue("debit", "credit"));
        enqueueBatch("k", "fee");
        getStream().refuse(takeEnqueue("fee"), ErrorCode.PERMISSION_DENIED);

        enqueueBatch("k", "debit", "credit", "fee");
        answerTaskLookups(takeTaskLookups("debit", "credit", "fee"), "debit", "credit");
        getStream().refuse(takeEnqueue("fee"), ErrorCode.PERMISSION_DENIED);
        var results = enqueueBatch("k", "debit", "credit", "fee");
        answerTaskLookups(takeTaskLookups("debit", "credit", "fee"), "debit", "credit");
        getStream().accept(takeEnqueue("fee"));

        for (var result : results) assertNotNull(result.getNow(null));
        enqueue("q", "later", "k");
        takeEnqueue("later");
    }

    @Test
    void sendsBatchThatRepeatsAConfirmedTaskBetweenTwoFailedOnes() {
        enqueue("q", "debit", "k");
        getStream().accept(takeEnqueue("debit"));
        enqueue("q", "fee", "k");
        enqueue("q", "refund", "k");
        getStream().refuse(takeFirstAndRefuseSuccessors("fee", "refund"), ErrorCode.PERMISSION_DENIED);

        var results = enqueueBatch("k", "fee", "debit");
        answerTaskLookups(takeTaskLookups("debit", "fee"), "debit");
        getStream().accept(takeEnqueue("fee"));

        assertFalse(results.get(0).getNow(null).getDuplicate());
        assertTrue(results.get(1).getNow(null).getDuplicate());
    }

    @Test
    void rejectsBatchThatPutsANewTaskBeforeAFailedOne() {
        enqueueBatch("k", "charge");
        getStream().refuse(takeEnqueue("charge"), ErrorCode.PERMISSION_DENIED);

        var results = enqueueBatch("k", "refund", "charge");

        answerTaskLookups(takeTaskLookups("refund", "charge"));
        assertEquals(List.of(), getStream().takeRequests());
        assertInstanceOf(OrderingKeySuspendedException.class, getFailure(results.get(0)));
        assertInstanceOf(OrderingKeySuspendedException.class, getFailure(results.get(1)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"pay.refunds", "mail.receipts"})
    void appliesResumeToAnotherQueueOnlyIfItsGroupTurnsOutTheSame(String queue) {
        List<CompletableFuture<?>> failedCalls =
                List.of(enqueue("pay.charges", "charge", "k"), enqueue(queue, "b", "k"));
        environment.advance(60_000);
        failedCalls.forEach(this::getFailure);
        getStream().takeRequests();

        producer.resumeOrderingKey("pay.charges", "k");
        enqueue("pay.charges", "corrected", "k");
        var successor = enqueue(queue, "successor", "k");
        enqueue(queue, "b", "k");

        List<String> taskKeys = acceptEnqueues();
        if (queue.startsWith("pay.")) {
            assertEquals(List.of("corrected", "successor", "b"), taskKeys);
        } else {
            assertTrue(taskKeys.remove("corrected"));
            assertEquals(List.of("b", "successor"), taskKeys);
        }
        assertNotNull(successor.getNow(null));
    }

    @Test
    void resumeOfMissingQueueGivesUpTheCallsBehindItsTask() {
        enqueue("pay.misspelled", "charge", "k");
        Request charge = getStream().takeRequest();
        var refund = enqueue("pay.refunds", "refund", "k");
        getStream().refuse(charge, ErrorCode.QUEUE_NOT_FOUND);

        producer.resumeOrderingKey("pay.misspelled", "k");
        enqueue("pay.charges", "charge", "k");

        getFailure(refund);
        assertEquals(List.of("charge"), acceptEnqueues());
    }

    @Test
    void keepsSuspensionIfTheLimitOfRejectedCallsIsCrossedInASecondQueue() {
        enqueue("pay.charges", "first", "k");
        getStream().refuse(getStream().takeRequest(), ErrorCode.PERMISSION_DENIED);
        for (int index = 0; index < MAX_REJECTED_PER_KEY; index++) enqueue("pay.charges", "charge-" + index, "k");
        enqueue("pay.refunds", "refund-1", "k");
        enqueue("pay.refunds", "refund-2", "k");
        assertEquals(List.of(), acceptEnqueues());
        enqueue("pay.charges", "charge-1", "k");
        assertEquals(List.of(), acceptEnqueues());

        enqueue("pay.charges", "first", "k");
        for (int index = 0; index < MAX_REJECTED_PER_KEY; index++) enqueue("pay.charges", "charge-" + index, "k");
        acceptEnqueues();
        var successor = enqueue("pay.charges", "close-account", "k");

        assertEquals(List.of(), acceptEnqueues());
        assertInstanceOf(OrderingKeySuspendedException.class, getFailure(successor));
    }

    @Test
    void sendsDuplicateCallThatNamesAnotherPredecessor() {
        enqueue("q", "refund", "k");
        var duplicate = new CompletableFuture<EnqueueTaskResponse>();
        producer.enqueueTask(
                TaskRequest.of("refund", "")
                        .withOrderingKey("k")
                        .withPredecessor("q", "charge")
                        .toProto("q"),
                duplicate);

        getStream().accept(getStream().takeRequest());

        assertFalse(duplicate.isDone());
        assertEquals(
                "charge", getStream().takeRequest().getEnqueueTask().getAfter().getTaskKey());
    }

    /** Answers all requests for a second, and returns the enqueued task keys. No lookup finds a task or a misspelled queue. */
    @CanIgnoreReturnValue
    private List<String> acceptEnqueues() {
        List<String> taskKeys = new ArrayList<>();
        for (int step = 0; step < 100; step++) {
            environment.advance(10);
            for (Request request : getStream().takeRequests()) {
                taskKeys.addAll(listTaskKeys(request));
                if (request.hasGetTask()) getStream().refuse(request, ErrorCode.TASK_NOT_FOUND);
                else if (request.getGetQueue().getQueue().endsWith("misspelled"))
                    getStream().refuse(request, ErrorCode.QUEUE_NOT_FOUND);
                else getStream().accept(request);
            }
        }
        return taskKeys;
    }

    @Test
    void retriesPollWithItsRequestId() {
        Request.Builder poll = Request.newBuilder();
        poll.getLeaseTasksBuilder().addQueues("q");
        assertRetryKeepsRequestId(poll, request -> request.getLeaseTasks().getRequestId());
    }

    @Test
    void retriesShorteningOfLeaseWithItsRequestId() {
        Request.Builder extension = Request.newBuilder();
        extension.getExtendLeaseBuilder().setReceipt("receipt").setAllowShortening(true);
        assertRetryKeepsRequestId(extension, request -> request.getExtendLease().getRequestId());
    }

    private void assertRetryKeepsRequestId(Request.Builder request, Function<Request, String> getRequestId) {
        producer.call(request.build(), new CompletableFuture<>());
        Request firstTry = getStream().takeRequest();
        getStream().refuse(firstTry, ErrorCode.OUTCOME_UNKNOWN);
        environment.advance(500);

        assertFalse(getRequestId.apply(firstTry).isEmpty());
        assertEquals(
                getRequestId.apply(firstTry), getRequestId.apply(getStream().takeRequest()));
    }

    @Test
    void refusesAtomicBatchAsWholeIfBufferIsFull() {
        producer = ClientAssembly.createProducer(environment, OPTIONS.withMaxPendingCalls(2));

        for (var result : enqueueBatch("k", "debit", "credit", "fee")) {
            assertEquals(ErrorCode.OVERLOADED, getFailure(result).getCode());
        }
    }

    @CanIgnoreReturnValue
    private List<CompletableFuture<EnqueueTaskResponse>> enqueueBatch(String orderingKey, String... taskKeys) {
        return enqueueBatchInto("q", orderingKey, taskKeys);
    }

    @CanIgnoreReturnValue
    private List<CompletableFuture<EnqueueTaskResponse>> enqueueBatchInto(
            String queue, String orderingKey, String... taskKeys) {
        List<EnqueueTaskRequest> tasks = new ArrayList<>();
        List<CompletableFuture<EnqueueTaskResponse>> results = new ArrayList<>();
        for (String taskKey : taskKeys) {
            tasks.add(TaskRequest.of(taskKey, "").withOrderingKey(orderingKey).toProto(queue));
            results.add(new CompletableFuture<>());
        }
        producer.enqueueTasks(tasks, results);
        return results;
    }

    private ScriptedStream getStream() {
        return environment.getStream();
    }

    @CanIgnoreReturnValue
    private CompletableFuture<EnqueueTaskResponse> enqueue(String queue, String taskKey, String orderingKey) {
        var result = new CompletableFuture<EnqueueTaskResponse>();
        producer.enqueueTask(
                TaskRequest.of(taskKey, "").withOrderingKey(orderingKey).toProto(queue), result);
        return result;
    }

    /** Checks that exactly one request was sent, with {@code expectedTaskKeys}. */
    private Request takeEnqueue(String... expectedTaskKeys) {
        Request request = getStream().takeRequest();
        assertEquals(List.of(expectedTaskKeys), listTaskKeys(request));
        return request;
    }

    /** Checks that one request per task was sent, and that each but the first names the one before it. */
    @CanIgnoreReturnValue
    private List<Request> takePipelinedEnqueues(String... expectedTaskKeys) {
        List<Request> requests = getStream().takeRequests();
        assertEquals(
                List.of(expectedTaskKeys),
                Lists.transform(requests, request -> request.getEnqueueTask().getTaskKey()));
        for (int index = 1; index < requests.size(); index++)
            assertEquals(
                    expectedTaskKeys[index - 1],
                    requests.get(index).getEnqueueTask().getAfter().getTaskKey());
        return requests;
    }

    private Request takeFirstAndRefuseSuccessors(String... expectedTaskKeys) {
        List<Request> requests = takePipelinedEnqueues(expectedTaskKeys);
        for (Request request : Iterables.skip(requests, 1)) getStream().refuse(request, ErrorCode.PREDECESSOR_MISSING);
        return requests.get(0);
    }

    /** Checks that the only requests are lookups of {@code expectedTaskKeys}, each with the digest of its content. */
    private List<Request> takeTaskLookups(String... expectedTaskKeys) {
        var lookup = GetTaskRequest.newBuilder()
                .setQueue("q")
                .setOrderingKey("k")
                .setContentDigest(new ContentDigest().digestContent("k", ByteString.EMPTY));
        List<Request> requests = getStream().takeRequests();
        assertEquals(
                Stream.of(expectedTaskKeys)
                        .map(taskKey -> lookup.setTaskKey(taskKey).build())
                        .toList(),
                Lists.transform(requests, Request::getGetTask));
        return requests;
    }

    /** Answers that only {@code committedTaskKeys} exist. */
    private void answerTaskLookups(List<Request> lookups, String... committedTaskKeys) {
        for (Request lookup : lookups) {
            if (List.of(committedTaskKeys).contains(lookup.getGetTask().getTaskKey()))
                getStream().accept(lookup);
            else getStream().refuse(lookup, ErrorCode.TASK_NOT_FOUND);
        }
    }

    private static List<String> listTaskKeys(Request request) {
        List<EnqueueTaskRequest> tasks = request.hasEnqueueTask()
                ? List.of(request.getEnqueueTask())
                : request.getEnqueueTasks().getTasksList();
        return tasks.stream().map(EnqueueTaskRequest::getTaskKey).toList();
    }

    private void acceptLookups(int expectedCount) {
        List<Request> lookups = getStream().takeRequests();
        assertEquals(
                Collections.nCopies(expectedCount, true),
                lookups.stream().map(Request::hasGetQueue).toList());
        lookups.forEach(getStream()::accept);
    }

    /** Checks that the only request is the lookup of a failed task, and answers that the task does not exist. */
    private FenceqException getFailureAfterLookup(CompletableFuture<?> result) {
        Request lookup = getStream().takeRequest();
        assertTrue(lookup.getGetTask().hasContentDigest());
        getStream().refuse(lookup, ErrorCode.TASK_NOT_FOUND);
        return getFailure(result);
    }

    private FenceqException getFailure(CompletableFuture<?> result) {
        environment.advance(0);
        return (FenceqException) assertThrows(CompletionException.class, () -> result.getNow(null))
                .getCause();
    }
}
