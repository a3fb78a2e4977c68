package io.fenceq.client.worker;

import io.fenceq.client.connection.ClientEnvironment;
import io.fenceq.client.connection.RetryPolicy;
import io.fenceq.protocol.v1.LeaseNotice;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Problem;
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
 * The deterministic logic behind a {@code Worker}, which applications use instead: its attempts and slots.
 * All methods run on the environment's thread, and neither the handler nor the listener may call them directly.
 */
public final class WorkerSession implements Attempt.Session, WorkerStream.Session {
    private static final Logger logger = LoggerFactory.getLogger(WorkerSession.class);
    /** The worker takes no new task while it holds this many attempts more than twice its slots. */
    private static final int MAX_EXTRA_ATTEMPTS = 1_000;

    private final ClientEnvironment environment;
    private final WorkerSettings settings;
    private final Application application;
    private final WorkerContext context;
    private final WorkerStreams streams;
    private final Map<Object, Attempt> attemptsById = new LinkedHashMap<>();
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

    public WorkerSession(ClientEnvironment environment, WorkerSettings settings, Application application) {
        this.environment = environment;
        this.settings = settings;
        this.application = application;
        context = new WorkerContext(environment, settings, application, new RetryPolicy(environment));
        streams = new WorkerStreams(context, this, this::abort);
    }

    public void start() {
        streams.start();
    }

    /** See {@code Worker.whenConnected}. Any thread may call this method. */
    public CompletableFuture<Void> whenConnected() {
        return firstConnection;
    }

    /** Completes when the worker has stopped; exceptionally if a broker refused it. Any thread may call this method. */
    public CompletableFuture<Void> whenTerminated() {
        return termination;
    }

    /** See {@code Worker.shutdown}. */
    public void shutdown() {
        if (isStopping) return;
        isStopping = true;
        environment.schedule(settings.shutdownTimeout().toMillis(), this::abort);
        for (Attempt attempt : List.copyOf(attemptsById.values())) {
            if (attempt.getState() == Attempt.State.CONFIRMING) attempt.release();
        }
        startHandlers();
        streams.stop();
    }

    /** See {@code Worker.abort}. */
    public void abort() {
        terminate(null);
    }

    @Override
    public void recordConnection() {
        firstConnection.complete(null);
    }

    @Override
    public void handleRefusal(Problem problem) {
        logger.error(
                "Worker {} stops: {}: {}",
                settings.subscription().getWorkerId(),
                problem.getCode(),
                problem.getDetail());
        terminate(application.createFailure(problem));
    }

    private void terminate(@Nullable RuntimeException failure) {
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

    @Override
    public void recordTransition(Attempt attempt, Attempt.State oldState) {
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

    @Override
    public void addReportingCount(WorkerStream stream, int delta) {
        reportingCount += delta;
        stream.reportingCount += delta;
    }

    @Override
    public void startHandlers() {
        claimTasks();
        while (!slotQueue.isEmpty()) {
            Attempt attempt = slotQueue.element();
            boolean isWaiting = attempt.getState() == Attempt.State.AWAITING_SLOT;
            if (isWaiting && !isStopping && runningCount == settings.concurrency()) {
                scheduleTimer(attempt.getTimerMillis());
                return;
            }
            slotQueue.remove();
            if (isWaiting && isStopping) {
                attempt.release();
            } else if (isWaiting) {
                attempt.startHandler(environment.getTimeMillis());
            }
        }
    }

    private void claimTasks() {
        while (hasUnclaimedAttempts()) {
            Attempt attempt = unclaimedAttempts.iterator().next();
            if (isStopping) attempt.release();
            else if (heldTaskCount + streams.getUnusedCredits() < settings.concurrency()) attempt.confirmLease();
            else return;
        }
    }

    @Override
    public boolean hasIdleSlot() {
        return heldTaskCount + unclaimedAttempts.size() < settings.concurrency();
    }

    @Override
    public boolean hasUnclaimedAttempts() {
        return !unclaimedAttempts.isEmpty();
    }

    @Override
    public void scheduleTimer(long timeMillis) {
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
        return 2 * settings.concurrency() + MAX_EXTRA_ATTEMPTS - attemptsById.size();
    }

    @Override
    public int countFreeSlots() {
        return Math.min(settings.concurrency() - (attemptsById.size() - reportingCount), countAttemptCapacity());
    }

    /** Returns false if the worker holds the attempt already. */
    private boolean addAttempt(Attempt attempt) {
        if (attemptsById.putIfAbsent(attempt.id, attempt) != null) return false;
        attempt.stream.attemptCount++;
        return true;
    }

    @Override
    public void acceptPush(WorkerStream stream, LeasedTask task) {
        application.onHandOut(task, false);
        var attempt = new Attempt(context, this, stream, application.identifyAttempt(task), task.getReceipt());
        if (addAttempt(attempt)) {
            attempt.acceptPush(task);
        } else {
            stream.offerCredits(); // A claim overtook the push. Return the credit.
        }
    }

    @Override
    public void acceptNotice(WorkerStream stream, LeaseNotice notice) {
        var attempt = new Attempt(context, this, stream, application.identifyAttempt(notice), notice.getReceipt());
        if (countAttemptCapacity() <= 0 || !addAttempt(attempt)) return;
        attempt.acceptNotice();
        unclaimedAttempts.add(attempt);
        if (unclaimedAttempts.size() == 1) streams.distributeSlots();
    }
}
