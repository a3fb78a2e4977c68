package io.fenceq.verification.load;

import static io.fenceq.verification.history.ViolationType.WRONG_STATUS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.fenceq.client.FenceqClient;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.FailTaskRequest;
import io.fenceq.protocol.v1.GetOrderingKeyRequest;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.protocol.v1.RepairAction;
import io.fenceq.protocol.v1.RepairTaskRequest;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.SuccessorAction;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.v1.TaskStatus;
import io.fenceq.protocol.v1.UpdateOrderingKeyRequest;
import io.fenceq.protocol.v1.UpdateQueueRequest;
import io.fenceq.verification.history.AttemptHistory;
import io.fenceq.verification.history.OperatorChecker;
import io.fenceq.verification.history.TaskDescription;
import io.fenceq.verification.history.TaskHistory;
import io.fenceq.verification.report.Counter;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Fails tasks permanently and repairs them, pauses and resumes keys and queues, and runs the {@link OperatorScenarios}.
 *
 * <p>A try that timed out can still be applied at any later time. Each task, key and queue is therefore operated on
 * only once, so that a late try cannot be taken for part of another operation.
 */
final class Operator implements AutoCloseable {
    private static final int MAX_CONCURRENT_OPERATIONS = 64;
    private static final int MAX_PAUSED_KEYS = 10_000;
    private static final int MAX_CANCELLED_SUCCESSORS = 100;
    private static final long MAX_HOLD_MILLIS = 1000;

    private interface Operation {
        void run() throws InterruptedException;
    }

    private final RunContext context;
    private final OperatorChecker operations;
    private final ProblemCaller caller;
    private final Semaphore permits = new Semaphore(MAX_CONCURRENT_OPERATIONS);
    private final ExecutorService executor = Executors.newCachedThreadPool(new ThreadFactoryBuilder()
            .setNameFormat("load-operator-%d")
            .setDaemon(true)
            .build());
    private final Set<Integer> pausedKeyIndexes = ConcurrentHashMap.newKeySet();
    private final Set<Integer> pausedQueueIndexes = ConcurrentHashMap.newKeySet();
    private volatile boolean isStopped;

    Operator(RunContext context, FenceqClient client) {
        this.context = context;
        this.operations = context.checker().getOperations();
        this.caller = new ProblemCaller(client);
        this.isStopped = !context.workload().hasOperator();
    }

    /** In a workload with an operator, every second queue dead-letters instead of blocking. */
    static boolean isDeadLettering(int queueIndex) {
        return queueIndex % 2 == 1;
    }

    int countRunningOperations() {
        return MAX_CONCURRENT_OPERATIONS - permits.availablePermits();
    }

    /** Takes over a leased task at its first attempt, unless the operator is busy or stopped. */
    boolean startRepair(AttemptHistory attempt, LeasedTask task) {
        return task.getAttempt() == 1 && startOperation(() -> failAndRepair(attempt, task));
    }

    /** Pauses the key of {@code task} for a moment, or else its queue, unless both have been paused before. */
    synchronized void startPause(TaskDescription task) {
        if (isStopped) {
            return;
        }
        boolean isKeyChosen = task.keyIndex() != TaskDescription.NO_KEY && pausedKeyIndexes.size() < MAX_PAUSED_KEYS;
        if (isKeyChosen && pausedKeyIndexes.add(task.keyIndex())) {
            startOperation(() -> {
                callUntilDefinite(createKeyUpdate(task, true));
                operations.recordKeyPaused(task.keyIndex());
                waitRandomly();
                operations.recordKeyResumeSent(task.keyIndex());
                finishPause(createKeyUpdate(task, false));
            });
        } else if (pausedQueueIndexes.add(task.queueIndex())) {
            startOperation(() -> {
                callUntilDefinite(createQueueUpdate(task.queueIndex(), true));
                operations.recordQueuePaused(task.queueIndex());
                waitRandomly();
                operations.recordQueueResumeSent(task.queueIndex());
                finishPause(createQueueUpdate(task.queueIndex(), false));
            });
        }
    }

    private void finishPause(Request.Builder resumption) throws InterruptedException {
        context.statistics().incrementCounter(Counter.PAUSE);
        callUntilDefinite(resumption);
    }

    /** Repeats each of the {@link OperatorScenarios} until the operator stops. */
    void startScenarios() {
        var scenarios = new OperatorScenarios(context, caller);
        for (int index = 0; index < scenarios.getScenarioCount(); index++) {
            int scenarioIndex = index;
            startOperation(() -> {
                for (int round = 0; !isStopped; round++) {
                    scenarios.runScenario(scenarioIndex, round);
                    waitRandomly();
                }
            });
        }
    }

    /** Lets the running operations end, and starts no more. */
    synchronized void stopOperations() {
        isStopped = true;
    }

    private synchronized boolean startOperation(Operation operation) {
        if (isStopped || !permits.tryAcquire()) {
            return false;
        }
        executor.execute(() -> {
            try {
                operation.run();
            } catch (InterruptedException e) {
                // The run has ended.
            } finally {
                permits.release();
            }
        });
        return true;
    }

    private void failAndRepair(AttemptHistory attempt, LeasedTask task) throws InterruptedException {
        TaskHistory history = attempt.getTask();
        boolean isDeadLettering = isDeadLettering(history.getDescription().queueIndex());
        var failure = FailTaskRequest.newBuilder().setReceipt(task.getReceipt()).setPermanent(true);
        operations.recordPermanentFailureSent(attempt, isDeadLettering);
        long sentNanos = System.nanoTime();
        Response response = callUntilDefinite(
                Request.newBuilder().setFailTask(failure), ErrorCode.STALE_ATTEMPT, ErrorCode.STALE_EPOCH);
        TaskState expectedState = isDeadLettering ? TaskState.DEAD_LETTERED : TaskState.BLOCKED;
        if (!response.hasProblem()) {
            context.checker().getReceipts().recordReturnAccepted(attempt, sentNanos);
        }
        waitRandomly();
        TaskState state = readStatus(history).getState();
        if (state != expectedState) {
            checkThat(response.hasProblem(), "a permanent failure left the task " + state, history);
            return;
        }
        var repair = RepairTaskRequest.newBuilder()
                .setQueue(task.getQueue())
                .setTaskKey(task.getTaskKey())
                .setExpectedTaskId(task.getTaskId())
                .setExpectedState(state);
        if (task.hasOrderingKey()) {
            repair.setOrderingKey(task.getOrderingKey());
        }
        if (isDeadLettering) {
            operations.recordRedriveSent(history);
            TaskStatus status = repairTask(repair.setAction(RepairAction.REDRIVE), history);
            checkThat(status.getTaskId() > task.getTaskId(), "a redrive left ID " + status.getTaskId(), history);
            return;
        }
        checkKeyIsHeld(task, history);
        if (ThreadLocalRandom.current().nextBoolean()) {
            operations.recordRetrySent(attempt);
            state = repairTask(repair.setAction(RepairAction.RETRY), history).getState();
            checkThat(state != TaskState.BLOCKED, "a retry left the task blocked", history);
            return;
        }
        cancelTask(repair, history);
    }

    private void checkKeyIsHeld(LeasedTask task, TaskHistory history) throws InterruptedException {
        if (task.hasOrderingKey()) {
            var request =
                    GetOrderingKeyRequest.newBuilder().setQueue(task.getQueue()).setOrderingKey(task.getOrderingKey());
            long taskId = callUntilDefinite(Request.newBuilder().setGetOrderingKey(request))
                    .getGetOrderingKey()
                    .getCurrentTask()
                    .getTaskId();
            checkThat(taskId == task.getTaskId(), "the current task of its blocked key is " + taskId, history);
        }
    }

    private void cancelTask(RepairTaskRequest.Builder repair, TaskHistory history) throws InterruptedException {
        boolean cancelsSuccessors = ThreadLocalRandom.current().nextBoolean()
                && operations.countSuccessors(history) < MAX_CANCELLED_SUCCESSORS;
        repair.setAction(RepairAction.CANCEL)
                .setSuccessors(
                        cancelsSuccessors ? SuccessorAction.CANCEL_SUCCESSORS : SuccessorAction.RELEASE_SUCCESSORS);
        operations.recordCancellationSent(history, cancelsSuccessors);
        TaskState state = repairTask(repair, history).getState();
        if (cancelsSuccessors) {
            operations.recordSuccessorsCancelled(history);
        }
        checkThat(state == TaskState.CANCELLED, "a cancellation left the task " + state, history);
    }

    /** Returns the task's status after the repair. A conflict is expected if an earlier try was applied. */
    private TaskStatus repairTask(RepairTaskRequest.Builder repair, TaskHistory history) throws InterruptedException {
        callUntilDefinite(Request.newBuilder().setRepairTask(repair), ErrorCode.TASK_STATE_CONFLICT);
        context.statistics().incrementCounter(Counter.REPAIR);
        return readStatus(history);
    }

    private TaskStatus readStatus(TaskHistory history) throws InterruptedException {
        long sentNanos = System.nanoTime();
        Response response = callUntilDefinite(context.codec().createStatusRequest(history.getDescription()));
        if (response.hasGetTask()) {
            context.checker().getReads().recordTaskStatus(history, sentNanos, response.getGetTask());
        }
        return response.getGetTask();
    }

    private void checkThat(boolean condition, String detail, TaskHistory history) {
        if (!condition) {
            context.checker().getViolations().addViolation(WRONG_STATUS, detail, history.getDescription());
        }
    }

    private Request.Builder createKeyUpdate(TaskDescription task, boolean isPaused) {
        return Request.newBuilder()
                .setUpdateOrderingKey(UpdateOrderingKeyRequest.newBuilder()
                        .setQueue(context.codec().getQueueName(task.queueIndex()))
                        .setOrderingKey(context.codec().getOrderingKey(task.keyIndex()))
                        .setPaused(isPaused));
    }

    private Request.Builder createQueueUpdate(int queueIndex, boolean isPaused) {
        return Request.newBuilder()
                .setUpdateQueue(UpdateQueueRequest.newBuilder()
                        .setQueue(context.codec().getQueueName(queueIndex))
                        .setSettings(QueueSettings.newBuilder().setPaused(isPaused)));
    }

    /** Repeats {@code request} until the run ends or it has a final answer; reports a problem that is not expected. */
    private Response callUntilDefinite(Request.Builder request, ErrorCode... expectedCodes)
            throws InterruptedException {
        Response response = caller.callUntilDefinite(request.build());
        if (response.hasProblem()
                && !Set.of(expectedCodes).contains(response.getProblem().getCode())) {
            context.checkRetryable(
                    response.getProblem(), request.getOperationCase().name());
        }
        return response;
    }

    private static void waitRandomly() throws InterruptedException {
        MILLISECONDS.sleep(ThreadLocalRandom.current().nextLong(MAX_HOLD_MILLIS));
    }

    @Override
    public void close() {
        stopOperations();
        caller.stopCalls();
        executor.shutdownNow();
    }
}
