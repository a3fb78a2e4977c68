package io.fenceq.client;

import static com.google.common.base.Preconditions.checkArgument;

import io.fenceq.protocol.v1.LeaseNotice;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Subscription;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The deterministic logic behind a {@link Worker}, which applications use instead: its attempts and slots.
 * All methods run on the environment's thread, and neither the handler nor the listener may call them directly.
 */
public final class WorkerSession {
    private static final Logger logger = LoggerFactory.getLogger(WorkerSession.class);
    /** The worker takes no new task while it holds this many attempts more than twice its slots. */
    private static final int MAX_EXTRA_ATTEMPTS = 1_000;

    final ClientEnvironment environment;
    final WorkerOptions options;
    final RetryPolicy retryPolicy;

    private final AsyncTaskHandler handler;
    private final WorkerStreams streams;
    private final Map<AttemptId, Attempt> attemptsById = new LinkedHashMap<>();
    private final ArrayDeque<Attempt> slotQueue = new ArrayDeque<>();
    private final Set<Attempt> unclaimedAttempts = new LinkedHashSet<>(0);
    private final CompletableFuture<Void> firstConnection = new CompletableFuture<>();
    private final CompletableFuture<Void> termination = new CompletableFuture<>();
    private int runningCount;
    private int reportingCount;

    /** The attempts that were pushed or claimed, and have no outcome yet. */
    private int heldTaskCount;

    private boolean isStopping;
    private boolean isTerminated;
    private long timerMillis = Long.MAX_VALUE;

    /** {@code queues} are names, or prefixes ending in "*". */
    public WorkerSession(
            ClientEnvironment environment,
            ClientOptions clientOptions,
            List<String> queues,
            WorkerOptions options,
            AsyncTaskHandler handler) {
        checkArgument(!queues.isEmpty(), "queues must not be empty");
        this.environment = environment;
        this.options = options;
        this.handler = handler;
        this.retryPolicy = new RetryPolicy(environment);
        var subscription = Subscription.newBuilder().addAllQueues(queues).setWorkerId(options.getWorkerId());
        Duration leaseDuration = options.getLeaseDuration();
        if (leaseDuration != null) subscription.setLeaseMillis(leaseDuration.toMillis());
        this.streams = new WorkerStreams(this, clientOptions, subscription.build());
    }

    public void start() {
        streams.start();
    }

    /** See {@link Worker#whenConnected}. Any thread may call this method. */
    public CompletableFuture<Void> whenConnected() {
        return firstConnection;
    }

    /** Completes when the worker has stopped; exceptionally if a broker refused it. Any thread may call this method. */
    public CompletableFuture<Void> whenTerminated() {
        return termination;
    }

    /** See {@link Worker#shutdown}. */
    public void shutdown() {
        if (isStopping) return;
        isStopping = true;
        environment.schedule(options.getShutdownTimeout().toMillis(), this::abort);
        for (Attempt attempt : List.copyOf(attemptsById.values())) {
            if (attempt.getState() == Attempt.State.CONFIRMING) attempt.release();
        }
        startHandlers();
        streams.stop();
    }

    /** See {@link Worker#abort}. */
    public void abort() {
        terminate(null);
    }

    void recordConnection() {
        firstConnection.complete(null);
    }

    void handleRefusal(Problem problem) {
        logger.error("Worker {} stops: {}: {}", options.getWorkerId(), problem.getCode(), problem.getDetail());
        terminate(FenceqException.create(problem, false));
    }

    void terminate(@Nullable FenceqException failure) {
        if (isTerminated) return;
        isTerminated = true;
        isStopping = true;
        streams.close();
        List.copyOf(attemptsById.values()).forEach(Attempt::abandon);
        if (failure == null) {
            firstConnection.cancel(false);
            termination.complete(null);
        } else {
            firstConnection.completeExceptionally(failure);
            termination.completeExceptionally(failure);
        }
    }

    void recordTransition(Attempt attempt, Attempt.State oldState) {
        if (oldState == Attempt.State.RUNNING) runningCount--;
        if (oldState == Attempt.State.REPORTING && attempt.isOutcomeSent) addReportingCount(attempt.stream, -1);
        if (oldState.holdsTask()) heldTaskCount--;
        if (attempt.getState().holdsTask()) heldTaskCount++;
        if (hasUnclaimedAttempts() && unclaimedAttempts.remove(attempt) && !hasUnclaimedAttempts())
            streams.distributeSlots();
        switch (attempt.getState()) {
            case UNCLAIMED, CONFIRMING, REPORTING -> {}
            case AWAITING_SLOT -> slotQueue.add(attempt);
            case RUNNING -> runningCount++;
            case FINISHED -> {
                attemptsById.remove(attempt.id);
                attempt.stream.attemptCount--;
                attempt.stream.offerCredits();
                streams.removeIfFinished(attempt.stream);
            }
        }
    }

    void addReportingCount(WorkerStream stream, int delta) {
        reportingCount += delta;
        stream.reportingCount += delta;
    }

    /** Gives free slots to waiting attempts. A stopping worker releases them instead. */
    void startHandlers() {
        claimTasks();
        while (!slotQueue.isEmpty()) {
            Attempt attempt = slotQueue.element();
            boolean isWaiting = attempt.getState() == Attempt.State.AWAITING_SLOT;
            if (isWaiting && !isStopping && runningCount == options.getConcurrency()) {
                scheduleTimer(attempt.getTimerMillis());
                return;
            }
            slotQueue.remove();
            if (isWaiting && isStopping) {
                attempt.release();
            } else if (isWaiting) {
                attempt.startHandler(handler, environment.getTimeMillis());
            }
        }
    }

    private void claimTasks() {
        while (hasUnclaimedAttempts()) {
            Attempt attempt = unclaimedAttempts.iterator().next();
            if (isStopping) attempt.release();
            else if (heldTaskCount + streams.unusedCredits < options.getConcurrency()) attempt.confirmLease();
            else return;
        }
    }

    boolean hasIdleSlot() {
        return heldTaskCount + unclaimedAttempts.size() < options.getConcurrency();
    }

    /** Meanwhile the streams recall their credits, so that a claim and a push cannot take the same slot. */
    boolean hasUnclaimedAttempts() {
        return !unclaimedAttempts.isEmpty();
    }

    /** Makes the worker's one timer fire no later than {@code timeMillis}. */
    void scheduleTimer(long timeMillis) {
        if (timeMillis >= timerMillis) return;
        timerMillis = timeMillis;
        environment.schedule(Math.max(0, timeMillis - environment.getTimeMillis()), () -> {
            if (timerMillis == timeMillis) runTimer();
        });
    }

    private void runTimer() {
        timerMillis = Long.MAX_VALUE;
        long nowMillis = environment.getTimeMillis();
        long nextMillis = Long.MAX_VALUE;
        for (Attempt attempt : List.copyOf(attemptsById.values())) {
            attempt.runTimer(nowMillis);
            nextMillis = Math.min(nextMillis, attempt.getTimerMillis());
        }
        scheduleTimer(Math.max(nextMillis, nowMillis + 1));
    }

    private int countAttemptCapacity() {
        return 2 * options.getConcurrency() + MAX_EXTRA_ATTEMPTS - attemptsById.size();
    }

    int countFreeSlots() {
        return Math.min(options.getConcurrency() - (attemptsById.size() - reportingCount), countAttemptCapacity());
    }

    /** Returns false if the worker holds the attempt already. */
    private boolean addAttempt(Attempt attempt) {
        if (attemptsById.putIfAbsent(attempt.id, attempt) != null) return false;
        attempt.stream.attemptCount++;
        return true;
    }

    void acceptPush(WorkerStream stream, LeasedTask task) {
        options.getListener().onHandOut(task, false);
        var attempt = new Attempt(this, stream, AttemptId.of(task), task.getReceipt());
        if (addAttempt(attempt)) {
            attempt.acceptPush(task);
        } else {
            stream.offerCredits(); // A claim overtook the push. Return the credit.
        }
    }

    void acceptNotice(WorkerStream stream, LeaseNotice notice) {
        var attempt = new Attempt(this, stream, AttemptId.of(notice), notice.getReceipt());
        if (countAttemptCapacity() <= 0 || !addAttempt(attempt)) return;
        attempt.acceptNotice();
        unclaimedAttempts.add(attempt);
        if (unclaimedAttempts.size() == 1) streams.distributeSlots();
    }
}
