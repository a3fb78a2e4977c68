package io.fenceq.client;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.client.ScriptedEnvironment.ScriptedStream;
import io.fenceq.client.producer.Producer;
import io.fenceq.protocol.Enqueues;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.EnqueueTaskResponse;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Checks random histories of one ordering key against a model: a task's first call fixes its position, which stays until
 * the task is committed or the key is resumed.
 */
class ProducerOrderPropertyTest {
    private static final List<String> QUEUES = List.of("pay.charges", "pay.refunds", "mail.receipts");
    private static final long CALL_TIMEOUT_MILLIS = 6_000;
    private static final long PACING_MILLIS = 5;

    @Test
    void sendsTasksInOrderOfTheirFirstCalls() {
        int pipelinedCommitCount = 0;
        for (int seed = 0; seed < 3_000; seed++) {
            var history = new RandomHistory(seed);
            assertDoesNotThrow(() -> history.runSteps(RandomHistory::checkReplayEndsSuspension), "seed=" + seed);
            pipelinedCommitCount += history.pipelinedCommitCount;
        }
        assertTrue(pipelinedCommitCount > 300, "pipelinedCommitCount=" + pipelinedCommitCount);
    }

    @Test
    void confirmsAllFailedCallsThatAreRepeatedInTheirOriginalOrder() {
        runHistories(RandomHistory::checkRepeatOfFailedCalls);
    }

    @Test
    void resumesAGroupWhoseFailedTasksAnotherClientHasCommitted() {
        runHistories(RandomHistory::checkCommitsOfAnotherClient);
    }

    private static void runHistories(Consumer<RandomHistory> finalCheck) {
        for (int seed = 0; seed < 1_000; seed++) {
            var history = new RandomHistory(seed);
            assertDoesNotThrow(() -> history.runSteps(finalCheck), "seed=" + seed);
        }
    }

    private record Call(EnqueueTaskRequest task, CompletableFuture<EnqueueTaskResponse> result) {}

    /** {@code earlierTasks} held the positions before the request's task when it arrived. */
    private record ReceivedRequest(ScriptedStream stream, Request request, List<EnqueueTaskRequest> earlierTasks) {}

    private static final class RandomHistory {
        private final ScriptedEnvironment environment = new ScriptedEnvironment();
        private final SplittableRandom random;
        private final List<String> queues;
        private final int maxPendingCalls;
        private final Producer producer;
        private final List<Call> calls = new ArrayList<>();
        private final List<ReceivedRequest> unansweredRequests = new ArrayList<>();
        private final Set<EnqueueTaskRequest> committedTasks = new HashSet<>();
        private final Set<EnqueueTaskRequest> tasksCommittedByProducer = new HashSet<>();

        private final Map<EnqueueTaskRequest, Long> callIdsByTask = new HashMap<>();

        /** The model: the tasks that hold a position, in its order. */
        private final Set<EnqueueTaskRequest> positions = new LinkedHashSet<>();

        /** The calls of each invocation of the producer, except those that a resume has given up. */
        private final List<List<Call>> repeatableBatches = new ArrayList<>();

        /** The tasks whose last pending call has ended with an unknown outcome, and which are neither confirmed nor given up. */
        private final Set<EnqueueTaskRequest> tasksInDoubt = new HashSet<>();

        private final List<String> taskKeysWronglyReportedAsNotApplied = new ArrayList<>();

        private int taskCount;
        private int pipelinedCommitCount;

        RandomHistory(int seed) {
            random = new SplittableRandom(seed);
            queues = QUEUES.subList(0, 1 + random.nextInt(QUEUES.size()));
            maxPendingCalls = drawElement(List.of(2, 5, 1_000));
            producer = ClientAssembly.createProducer(
                    environment,
                    ClientOptions.of(List.of("a:1"))
                            .withCallTimeout(Duration.ofMillis(CALL_TIMEOUT_MILLIS))
                            .withMaxPendingCalls(maxPendingCalls));
        }

        void runSteps(Consumer<RandomHistory> finalCheck) {
            enqueueTask(createTask(queues.get(0)));
            for (int step = 0; step < 80; step++) {
                runRandomStep();
                if (random.nextInt(3) > 0) receiveRequests();
            }
            if (random.nextBoolean()) {
                advanceTime(2 * CALL_TIMEOUT_MILLIS);
                answerAllRequests();
                finalCheck.accept(this);
            }
            producer.shutdown();
            advanceTime(2 * CALL_TIMEOUT_MILLIS);
            assertTrue(producer.whenTerminated().isDone(), "the shutdown has not ended");
            assertEquals(List.of(), taskKeysWronglyReportedAsNotApplied);
            for (Call call : calls) {
                assertTrue(call.result().isDone(), "a call has no result");
                assertTrue(call.result().isCompletedExceptionally() || committedTasks.contains(call.task()));
            }
        }

        private void runRandomStep() {
            String queue = drawElement(queues);
            switch (random.nextInt(16)) {
                case 0, 1, 2 -> enqueueTask(createTask(queue));
                case 3, 4 -> enqueueTask(drawElement(calls).task());
                case 5, 6 ->
                    listPositions(queue).limit(random.nextInt(1, 6)).toList().forEach(this::enqueueTask);
                case 7 -> enqueueAtomicBatch(queue);
                case 8 -> advanceTime(random.nextLong(CALL_TIMEOUT_MILLIS));
                // Another client commits the first task.
                case 9 -> listPositions(queue).findFirst().ifPresent(this::commitTask);
                case 10 -> {
                    if (random.nextInt(3) == 0) resumeKey(queue);
                }
                default -> answerRandomRequest();
            }
        }

        private void checkReplayEndsSuspension() {
            int firstIndex = calls.size();
            List<EnqueueTaskRequest> tasks = new ArrayList<>(positions);
            for (String queue : queues) tasks.add(createTask(queue));
            for (EnqueueTaskRequest task : tasks) {
                enqueueTask(task);
                if ((calls.size() - firstIndex) % maxPendingCalls == 0) answerAllRequests();
            }
            checkCallsSucceed(firstIndex);
        }

        /** Some of those calls are of committed tasks, and a repeated batch includes its confirmed tasks. */
        private void checkRepeatOfFailedCalls() {
            int firstIndex = calls.size();
            for (List<Call> batch : List.copyOf(repeatableBatches)) {
                List<Call> failedCalls = batch.stream()
                        .filter(call -> call.result().isCompletedExceptionally())
                        .toList();
                if (!failedCalls.isEmpty() && batch.size() > 1 && batch.size() <= maxPendingCalls) {
                    enqueueTasks(batch.stream().map(Call::task).toList());
                    checkCallsSucceed(firstIndex);
                    continue;
                }
                for (Call call : failedCalls) {
                    enqueueTask(call.task());
                    checkCallsSucceed(firstIndex);
                }
            }
        }

        /** The other group stays suspended meanwhile. */
        private void checkCommitsOfAnotherClient() {
            String queue = drawElement(queues);
            listPositions(queue).toList().forEach(this::commitTask);
            enqueueTask(createTask(queue));
            checkCallsSucceed(calls.size() - 1);
        }

        private void checkCallsSucceed(int firstIndex) {
            answerAllRequests();
            for (Call call : calls.subList(firstIndex, calls.size()))
                assertTrue(call.result().getNow(null) != null, "a call has no result");
        }

        private EnqueueTaskRequest createTask(String queue) {
            return createTask(queue, "task-" + taskCount++);
        }

        private static EnqueueTaskRequest createTask(String queue, String taskKey) {
            return TaskRequest.of(taskKey, "").withOrderingKey("k").toProto(queue);
        }

        private void enqueueTask(EnqueueTaskRequest task) {
            producer.enqueueTask(task, recordCalls(List.of(task)).get(0));
        }

        private void enqueueAtomicBatch(String queue) {
            List<EnqueueTaskRequest> tasks = new ArrayList<>();
            for (int count = random.nextInt(1, 4); count > 0; count--) {
                EnqueueTaskRequest earlierTask = drawElement(calls).task();
                boolean isRepeat = earlierTask.getQueue().equals(queue) && random.nextBoolean();
                tasks.add(isRepeat ? earlierTask : createTask(queue));
            }
            enqueueTasks(tasks);
        }

        private void enqueueTasks(List<EnqueueTaskRequest> tasks) {
            producer.enqueueTasks(tasks, recordCalls(tasks));
        }

        private List<CompletableFuture<EnqueueTaskResponse>> recordCalls(List<EnqueueTaskRequest> tasks) {
            List<Call> batch = tasks.stream().map(this::recordCall).toList();
            repeatableBatches.add(new ArrayList<>(batch));
            return batch.stream().map(Call::result).toList();
        }

        private Call recordCall(EnqueueTaskRequest task) {
            if (!committedTasks.contains(task)) positions.add(task);
            var call = new Call(task, new CompletableFuture<>());
            calls.add(call);
            var unused = call.result().whenComplete((response, failure) -> recordResult(task, failure));
            return call;
        }

        private void recordResult(EnqueueTaskRequest task, @Nullable Throwable failure) {
            if (failure == null) tasksInDoubt.remove(task);
            if (!(failure instanceof FenceqException exception)) return;
            if (!exception.isOutcomeUnknown() && tasksInDoubt.contains(task) && tasksCommittedByProducer.contains(task))
                taskKeysWronglyReportedAsNotApplied.add(task.getTaskKey());
            if (exception.isOutcomeUnknown() && !hasPendingCall(task)) tasksInDoubt.add(task);
        }

        private boolean hasPendingCall(EnqueueTaskRequest task) {
            return calls.stream()
                    .anyMatch(call -> call.task().equals(task) && !call.result().isDone());
        }

        private void resumeKey(String queue) {
            boolean resumesAll = random.nextBoolean();
            List<String> resumedQueues = queues.stream()
                    .filter(other -> resumesAll || isSameGroup(queue, other))
                    .toList();
            if (resumesAll) producer.resumeAllOrderingKeys();
            else resumedQueues.forEach(resumedQueue -> producer.resumeOrderingKey(resumedQueue, "k"));
            Predicate<EnqueueTaskRequest> isGivenUp =
                    task -> resumedQueues.contains(task.getQueue()) && !hasPendingCall(task);
            positions.removeIf(isGivenUp);
            tasksInDoubt.removeIf(isGivenUp);
            for (List<Call> batch : repeatableBatches) batch.removeIf(call -> isGivenUp.test(call.task()));
        }

        private void advanceTime(long durationMillis) {
            environment.advance(durationMillis);
            receiveRequests();
        }

        /** Any request without a predecessor may commit, so its uncommitted tasks must be the first of their group. */
        private void receiveRequests() {
            environment.advance(0);
            for (ScriptedStream stream : environment.streams) {
                for (Request request : stream.takeRequests()) {
                    List<EnqueueTaskRequest> tasks = listTasks(request).stream()
                            .map(RandomHistory::stripTask)
                            .filter(task -> !committedTasks.contains(task))
                            .distinct()
                            .toList();
                    unansweredRequests.add(new ReceivedRequest(
                            stream, request, tasks.isEmpty() ? List.of() : listEarlierTasks(tasks.get(0))));
                    if (tasks.isEmpty() || request.getEnqueueTask().hasAfter()) continue;
                    assertEquals(
                            listPositions(tasks.get(0).getQueue())
                                    .limit(tasks.size())
                                    .toList(),
                            tasks);
                }
            }
        }

        /** The request may have timed out, or its stream may be lost: its commit is then a late success. */
        private void answerRandomRequest() {
            receiveRequests();
            if (unansweredRequests.isEmpty()) return;
            ReceivedRequest received = drawElement(unansweredRequests);
            if (received.stream().isClosed || random.nextInt(3) > 0) {
                executeRequest(received);
            } else if (random.nextInt(4) == 0) {
                received.stream().disconnect();
            } else {
                ErrorCode code = drawElement(
                        List.of(ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN, ErrorCode.PERMISSION_DENIED));
                // A final refusal of a group lookup would merge the groups.
                if (received.request().hasGetQueue()) code = ErrorCode.UNAVAILABLE;
                if (code != ErrorCode.OUTCOME_UNKNOWN) unansweredRequests.remove(received);
                received.stream().refuse(received.request(), code);
            }
            receiveRequests();
        }

        private void answerAllRequests() {
            for (advanceTime(PACING_MILLIS); !unansweredRequests.isEmpty(); advanceTime(PACING_MILLIS))
                executeRequest(unansweredRequests.get(0));
        }

        private void executeRequest(ReceivedRequest received) {
            unansweredRequests.remove(received);
            Request request = received.request();
            if (!checkPredecessor(received)) {
                if (!received.stream().isClosed) received.stream().refuse(request, ErrorCode.PREDECESSOR_MISSING);
                return;
            }
            for (EnqueueTaskRequest task : listTasks(request)) {
                if (!committedTasks.contains(stripTask(task))) tasksCommittedByProducer.add(stripTask(task));
                commitTask(task);
            }
            if (received.stream().isClosed) return;
            boolean isMissing = request.hasGetTask()
                    && !committedTasks.contains(createTask(
                            request.getGetTask().getQueue(),
                            request.getGetTask().getTaskKey()));
            if (isMissing) received.stream().refuse(request, ErrorCode.TASK_NOT_FOUND);
            else received.stream().accept(request);
        }

        /** Returns the owner's decision. If it lets a request pass, all tasks before it must be committed. */
        private boolean checkPredecessor(ReceivedRequest received) {
            EnqueueTaskRequest task = received.request().getEnqueueTask();
            if (!task.hasAfter()) return true;
            Long callId = callIdsByTask.get(createTask(
                    Enqueues.getPredecessorQueue(task), task.getAfter().getTaskKey()));
            if (callId == null
                    || (task.getAfter().getCallId() != 0 && task.getAfter().getCallId() != callId)) return false;
            assertTrue(committedTasks.containsAll(received.earlierTasks()), task::toString);
            pipelinedCommitCount++;
            return true;
        }

        private void commitTask(EnqueueTaskRequest task) {
            committedTasks.add(stripTask(task));
            callIdsByTask.putIfAbsent(stripTask(task), task.getCallId());
            positions.remove(stripTask(task));
        }

        /** Returns the task as the application has passed it. */
        private static EnqueueTaskRequest stripTask(EnqueueTaskRequest task) {
            return task.toBuilder().clearAfter().clearCallId().clearAgeMillis().build();
        }

        private List<EnqueueTaskRequest> listEarlierTasks(EnqueueTaskRequest task) {
            return listPositions(task.getQueue())
                    .takeWhile(other -> !other.equals(task))
                    .toList();
        }

        private Stream<EnqueueTaskRequest> listPositions(String queue) {
            return positions.stream().filter(task -> isSameGroup(queue, task.getQueue()));
        }

        private static boolean isSameGroup(String queue, String otherQueue) {
            return queue.startsWith("pay.") == otherQueue.startsWith("pay.");
        }

        private static List<EnqueueTaskRequest> listTasks(Request request) {
            return request.hasEnqueueTask()
                    ? List.of(request.getEnqueueTask())
                    : request.getEnqueueTasks().getTasksList();
        }

        private <T> T drawElement(List<T> elements) {
            return elements.get(random.nextInt(elements.size()));
        }
    }
}
