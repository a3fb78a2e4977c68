package io.fenceq.core.gateway.dispatch;

import static io.fenceq.core.common.Context.MILLISECOND;
import static io.fenceq.core.common.Context.SECOND;
import static java.util.Objects.requireNonNull;

import io.fenceq.core.common.Timers;
import io.fenceq.core.gateway.routing.QueueRoute;
import io.fenceq.core.proto.Pull;
import io.fenceq.core.proto.SessionNotice;
import io.fenceq.protocol.IdempotencyKeys;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.LeaseNotice;
import io.fenceq.protocol.v1.LeaseTasksRequest;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Problem;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One LeaseTasks request. Before it returns nothing, it asks the owners whether they have tasks, so that it finds every
 * task that was ready when it arrived. It pulls from one owner at a time, so that its response has a bounded size. Each
 * pull takes a commit, so a poll that may wait returns the tasks of one pull at once. See journal/width.md.
 */
final class PollSession extends Session {
    private static final long MAX_RESPONSE_BYTES = 2_500_000;
    /** Once it has a task, a poll without a wait visits at most this many owners, for at most this long. */
    private static final int MAX_PRODUCTIVE_PULLS = 4;

    private static final long MAX_COLLECTION_NANOS = 50 * MILLISECOND;
    /** How long after its wait a poll still awaits owners that have not answered, and then its outstanding pull. */
    private static final long PROBE_TIMEOUT_NANOS = SECOND;

    private static final long PULL_TIMEOUT_NANOS = 4 * SECOND;

    /** With more owners, a poll that may wait relies on their announcements, and probes only when its wait ends. */
    private static final int MAX_EAGER_PROBES = 8;

    private record AttemptId(int shard, long taskId, int attempt) {}

    final PollProbes probes;
    private final Polls polls;
    // Not the request: a finished poll can be remembered for minutes, and its queue names can take 255 kB.
    private final String workerId;
    private final long leaseMillis;
    private final boolean mayWait;
    private final @Nullable Boolean requiresConfirmation;
    private final Consumer<PollSession> onFinished;
    private final Timers.Timer timer;
    private final List<LeasedTask> tasks = new ArrayList<>();
    private final Set<AttemptId> receivedAttempts = new HashSet<>();
    private long waitDeadlineNanos;
    private long probeDeadlineNanos;

    /** When the poll returns its tasks without awaiting its outstanding pull. */
    private long returnDeadlineNanos = Long.MAX_VALUE;

    /** Sent if the poll has no task at {@link #probeDeadlineNanos}. */
    private @Nullable PollProbes overdueProbes;

    private boolean areOverdueProbesComplete;
    private int remainingTasks;
    private long remainingBytes = MAX_RESPONSE_BYTES;
    private int productivePullCount;
    private boolean hasSentProbes;
    private boolean hasVisitedOwners;
    private boolean hasRecalledPull;
    private boolean mayHaveLostHandOut;

    /** Whether the probes so far may have found a task leased by a hand-out that this poll has lost. */
    private boolean needsNoticeProbes;

    private int pendingReleaseCount;
    private boolean isFinished;

    PollSession(
            Polls polls,
            LeaseTasksRequest request,
            @Nullable List<QueueRoute> routes,
            long expectedQueueId,
            Consumer<PollSession> onFinished) {
        super(polls.pools.context.createRandomId(), polls.pools.registry.joinPool(request.getQueuesList()));
        this.polls = polls;
        probes = new PollProbes(polls.pools, pool, routes, expectedQueueId);
        workerId = request.getWorkerId();
        leaseMillis = request.getLeaseMillis();
        mayWait = request.getWaitMillis() > 0;
        requiresConfirmation = request.hasRequiresConfirmation() ? request.getRequiresConfirmation() : null;
        this.onFinished = onFinished;
        timer = polls.pools.context.timers.create(this::checkFinished);
        waitDeadlineNanos = getNanos() + request.getWaitMillis() * MILLISECOND;
        probeDeadlineNanos = waitDeadlineNanos + PROBE_TIMEOUT_NANOS;
        remainingTasks = request.hasMaxTasks() ? request.getMaxTasks() : 1;
    }

    void start() {
        if (!mayWait || probes.subscribeAtOwners() <= MAX_EAGER_PROBES) sendProbes();
        polls.pools.addSession(this);
        offerCredits();
    }

    private void sendProbes() {
        hasSentProbes = true;
        probes.sendProbes();
    }

    boolean hasTasks() {
        return !tasks.isEmpty();
    }

    /** Returns the leased tasks, and forgets their payloads. Call it once. */
    List<LeasedTask> takeTasks() {
        List<LeasedTask> taken = List.copyOf(tasks);
        tasks.clear();
        polls.pools.outputThrottle.budget.addBytes(remainingBytes - MAX_RESPONSE_BYTES);
        return taken;
    }

    /** Returns whether a lease may exist of which only a notice will tell. */
    boolean mayHaveLostHandOut() {
        return mayHaveLostHandOut || !pulls.isEmpty();
    }

    /** Ends the wait early. The poll still returns what it is being handed. */
    void stopWaiting() {
        waitDeadlineNanos = Math.min(waitDeadlineNanos, getNanos());
        probeDeadlineNanos = Math.min(probeDeadlineNanos, waitDeadlineNanos + PROBE_TIMEOUT_NANOS);
        checkFinished();
    }

    void checkFinished() {
        if (isFinished) return;
        long nowNanos = getNanos();
        if (!hasSentProbes && nowNanos >= waitDeadlineNanos && tasks.isEmpty()) {
            sendProbes();
        }
        boolean mayReturnNothing = tasks.isEmpty() && nowNanos >= waitDeadlineNanos && checkLostHandOuts();
        hasVisitedOwners = nowNanos >= waitDeadlineNanos
                && !pool.hasAnnouncedTasks()
                && (tasks.isEmpty()
                        ? mayReturnNothing && pulls.isEmpty() && probes.checkComplete()
                        : probes.areAnswered());
        if (!hasVisitedOwners && !areOverdueProbesComplete && nowNanos >= probeDeadlineNanos && mayReturnNothing) {
            if (overdueProbes == null) overdueProbes = probes.sendOverdueProbes(id);
            areOverdueProbesComplete = overdueProbes.checkComplete();
            if (areOverdueProbesComplete) pulls.forEach(OutstandingPull::recall);
        }
        boolean isDone = hasVisitedOwners || areOverdueProbesComplete || nowNanos >= getSearchDeadlineNanos();
        long pullDeadlineNanos = Math.min(returnDeadlineNanos, probeDeadlineNanos + PULL_TIMEOUT_NANOS);
        if (tasks.isEmpty() && nowNanos >= pullDeadlineNanos)
            pullDeadlineNanos = Math.min(pullDeadlineNanos + getPullExtensionNanos(), nowNanos + PROBE_TIMEOUT_NANOS);
        if (pulls.isEmpty() ? isDone : nowNanos >= pullDeadlineNanos) {
            finish();
        } else if (nowNanos < waitDeadlineNanos) {
            // Only the deadline or a pull can end this wait, so the pool's changes need not be watched.
            pool.unwatchPoll(this);
            timer.scheduleBy(waitDeadlineNanos);
        } else {
            if (tasks.isEmpty()) pool.recallPrefetchPulls(this);
            // An owner keeps a pull while its partition waits for admission, and the leases of this poll are running.
            if (nowNanos >= probeDeadlineNanos && !tasks.isEmpty() && !hasRecalledPull) {
                hasRecalledPull = true;
                pulls.forEach(OutstandingPull::recall);
            }
            pool.watchPoll(this);
            timer.scheduleBy(nowNanos < probeDeadlineNanos ? probeDeadlineNanos : pullDeadlineNanos);
        }
    }

    /** Returns whether complete probes will show that no lost hand-out of this poll holds a task. */
    private boolean checkLostHandOuts() {
        if (pendingReleaseCount > 0) return false;
        if (needsNoticeProbes && !probes.isPending()) {
            needsNoticeProbes = false;
            polls.pools.reportInterruption(this);
            probes.awaitNotices(List.of(id));
        }
        return !needsNoticeProbes;
    }

    private void invalidateProbes() {
        if (isFinished || !tasks.isEmpty()) return;
        needsNoticeProbes = true;
        hasVisitedOwners = false;
        areOverdueProbesComplete = false;
        if (overdueProbes != null) overdueProbes.close();
        overdueProbes = null;
    }

    /** A hand-out that takes longer than a poll to arrive would otherwise never reach a worker. */
    private long getPullExtensionNanos() {
        return pulls.stream()
                .mapToLong(pull -> pull.owner.link.getAnswerExtensionNanos())
                .max()
                .orElse(0);
    }

    /** A poll without tasks fails at this deadline, so it waits as long as any other request. */
    private long getSearchDeadlineNanos() {
        return probeDeadlineNanos + (tasks.isEmpty() ? PULL_TIMEOUT_NANOS : 0);
    }

    /** Returns why the finished poll must not return an empty result, or null if it may. */
    @Nullable
    Problem findProblem() {
        if (areOverdueProbesComplete) return requireNonNull(overdueProbes).findProblem();
        Problem problem = probes.findProblem();
        if (problem != null || hasVisitedOwners) return problem;
        return Problems.create(ErrorCode.UNAVAILABLE, "the poll's queues had ready tasks, but none was leased in time");
    }

    void finish() {
        if (isFinished) return;
        isFinished = true;
        timer.cancel();
        probes.close();
        if (overdueProbes != null) overdueProbes.close();
        pool.unwatchPoll(this);
        pool.addCredits(this, -freeCredits);
        List.copyOf(pulls).forEach(OutstandingPull::withdraw);
        polls.pools.registry.leavePool(this);
        onFinished.accept(this);
    }

    @Override
    Pull.Builder preparePull(int requestedCredits) {
        pool.addCredits(this, -freeCredits);
        Pull.Builder pull = Pull.newBuilder()
                .setCredits(remainingTasks)
                .setMaxBytes(remainingBytes)
                .setWorkerId(workerId)
                .setLeaseMillis(leaseMillis);
        return requiresConfirmation == null ? pull : pull.setRequiresConfirmation(requiresConfirmation);
    }

    @Override
    boolean allowsPrefetch() {
        return false;
    }

    @Override
    boolean isWaitingPoll() {
        return getNanos() < waitDeadlineNanos;
    }

    @Override
    boolean isPollWithoutWait() {
        return tasks.isEmpty() && !isWaitingPoll();
    }

    @Override
    void onHandOut(HandOutReader handOut, long leaseStartNanos) {
        LeasedTask task = IdempotencyKeys.addKey(handOut.parseTask());
        receivedAttempts.add(new AttemptId(handOut.shard, task.getTaskId(), task.getAttempt()));
        if (isFinished) {
            polls.releaseTask(task.getReceipt());
            return;
        }
        if (tasks.isEmpty()) {
            waitDeadlineNanos = Math.min(waitDeadlineNanos, getNanos());
            probeDeadlineNanos = Math.min(probeDeadlineNanos, getNanos() + MAX_COLLECTION_NANOS);
            returnDeadlineNanos = getNanos() + Math.max(MAX_COLLECTION_NANOS, task.getLeaseMillis() * MILLISECOND / 4);
            timer.scheduleBy(probeDeadlineNanos);
        }
        tasks.add(task);
        remainingTasks--;
        remainingBytes -= task.getSerializedSize();
        polls.pools.outputThrottle.budget.addBytes(task.getSerializedSize());
    }

    @Override
    void onCreditsReturned(int credits, boolean isInDoubt) {
        mayHaveLostHandOut |= isInDoubt;
        if (isInDoubt) invalidateProbes();
    }

    @Override
    void onPullEnded() {
        if (isFinished) return;
        if (!tasks.isEmpty()) productivePullCount++;
        if (remainingTasks == 0
                || areOverdueProbesComplete
                || remainingBytes <= 0
                || productivePullCount == (mayWait ? 1 : MAX_PRODUCTIVE_PULLS)
                || getNanos() >= getSearchDeadlineNanos()) {
            finish();
        } else {
            offerCredits();
        }
    }

    /** The client never saw such an attempt, so it is released at once instead of holding its key for a whole lease. */
    @Override
    void onLeaseNotice(SessionNotice notice) {
        LeaseNotice lease = notice.getNotice();
        if (receivedAttempts.contains(new AttemptId(notice.getShard(), lease.getTaskId(), lease.getAttempt()))) return;
        invalidateProbes();
        pendingReleaseCount++;
        // If the release fails, the next probes cause another notice.
        polls.releaseTask(lease.getReceipt(), response -> {
            pendingReleaseCount--;
            if (!isFinished) polls.pools.markChanged(pool);
        });
    }

    private void offerCredits() {
        pool.addCredits(this, remainingTasks);
        pool.watchPoll(this);
    }

    private long getNanos() {
        return polls.pools.context.getNanos();
    }
}
