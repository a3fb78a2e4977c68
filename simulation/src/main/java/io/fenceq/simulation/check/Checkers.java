package io.fenceq.simulation.check;

import static io.fenceq.simulation.check.Violation.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.fenceq.client.AttemptId;
import io.fenceq.protocol.Enqueues;
import io.fenceq.protocol.Link;
import io.fenceq.protocol.LinkListener;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.EnqueueResult;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.ServerFrame;
import io.fenceq.simulation.runtime.Scheduler;
import io.fenceq.simulation.runtime.SimulatedStore;
import io.fenceq.store.WriteOperation;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs every invariant on each commit, and on each request, response and hand-out at a broker's edge. */
public final class Checkers {
    /** Without a fault, an owner's bound of a request's delay exceeds the time since its arrival by two latencies and the rounding. */
    private static final long MAX_DELAY_ERROR_NANOS = 10 * Scheduler.MILLI;

    /** A graceful hand-over may outlast a timeout up to this one, but no longer one. */
    private static final long MAX_EXEMPT_TIMEOUT_NANOS = Scheduler.SECOND;

    private final Scheduler scheduler;
    private final CommittedState state;
    private final List<Invariant> invariants;
    private final NoStarvedQueue noStarvedQueue;
    private final FairTurns fairTurns = new FairTurns();
    private final Map<ErrorCode, Integer> enqueueErrorCounts = new EnumMap<>(ErrorCode.class);

    private boolean areClocksAccurate = true;

    public Checkers(Scheduler scheduler, SimulatedStore store) {
        this.scheduler = scheduler;
        state = new CommittedState(store::getLease, store.getLayout().getShardCount());
        noStarvedQueue = new NoStarvedQueue(state, scheduler);
        // ConsistentRows needs the corrections, and reads the bodies for DurableEnqueue.
        invariants = List.of(
                new Corrections(state),
                new ConsistentRows(),
                new DurableEnqueue(state),
                new PerKeyOrder(state),
                new Predecessors(state),
                new SplitKeys(state),
                new NoSkippedTask(state),
                new FencedAttempts(state),
                new TruthfulResponses(state),
                new OperatorControls(state, scheduler),
                new ScheduledTasks(scheduler),
                new DeduplicationWindows(state, scheduler, () -> areClocksAccurate),
                new RateLimits(state, scheduler, () -> areClocksAccurate),
                new LeaseLimits(state, scheduler, () -> areClocksAccurate),
                noStarvedQueue,
                fairTurns,
                new InheritedPriorities(),
                new PayloadReads(state),
                new QueueLabels(state),
                new ChangesApplyOnce(state),
                new KeyHistories(state),
                new ChangeFeeds(state),
                new TaskSignalRules(state),
                new TaskResults(state, scheduler, () -> areClocksAccurate),
                new SearchResults(state));
        store.setCommitListener(this::checkCommit);
    }

    /** Checks a store that has lost commits of {@code previous}. Only the invariants within one shard's rows apply. */
    public Checkers(Checkers previous, SimulatedStore store) {
        scheduler = previous.scheduler;
        state = new CommittedState(store::getLease, store.getLayout().getShardCount());
        state.addKnownQueuesAndEnqueues(previous.state);
        noStarvedQueue = new NoStarvedQueue(state, scheduler);
        invariants = List.of(
                new ConsistentRows(),
                new PerKeyOrder(state),
                new NoSkippedTask(state),
                noStarvedQueue,
                fairTurns,
                new InheritedPriorities());
        store.setCommitListener(this::checkCommit);
    }

    private Checkers(Scheduler scheduler, CommittedState state) {
        this.scheduler = scheduler;
        this.state = state;
        noStarvedQueue = new NoStarvedQueue(state, scheduler);
        invariants = List.of();
    }

    /** Returns an instance that checks only the rules of streams, and whose state stays empty. */
    public static Checkers createEmpty(Scheduler scheduler, SimulatedStore store) {
        return new Checkers(
                scheduler, new CommittedState(store::getLease, store.getLayout().getShardCount()));
    }

    public void setClocksAccurate(boolean areClocksAccurate) {
        this.areClocksAccurate = areClocksAccurate;
    }

    /** Call once no fault keeps an owner from a worker or from the store. */
    public void startStarvationCheck() {
        noStarvedQueue.start();
        fairTurns.start();
    }

    /** Bounds only the time between a queue's leases, for a scenario in which it is known to fall behind its turns. */
    public void setLagAllowed(boolean isAllowed) {
        noStarvedQueue.allowsLag = isAllowed;
    }

    /** {@code selectors} are those of the stream or the poll that has received {@code handOut}. */
    public void checkTurns(String clientName, List<String> selectors, LeasedTask handOut) {
        noStarvedQueue.checkTurns(clientName, selectors, handOut);
    }

    public CommittedState getState() {
        return state;
    }

    /** Returns how many enqueues brokers have answered with each error. */
    public Map<ErrorCode, Integer> getEnqueueErrorCounts() {
        return enqueueErrorCounts;
    }

    private void checkCommit(WriteOperation.Commit commit) {
        AppliedCommit applied = state.applyCommit(commit);
        if (commit.mutations().getEncoded().length == 0) return;
        for (AppliedCommit.TaskChange change : applied.changes())
            scheduler.trace(() -> "store committed " + change.task());
        for (Invariant invariant : invariants) invariant.checkCommit(applied);
    }

    /** Call when a broker receives {@code request}, and call the result when it responds. */
    public Consumer<Response> observeRequest(String clientName, Request request) {
        if (invariants.isEmpty()) return response -> {};
        List<EnqueueTaskRequest> enqueues = CommittedState.getEnqueues(request);
        enqueues.forEach(state::recordEnqueue);
        if (request.getCompleteTask().hasNextStep()) state.recordNextStep(request.getCompleteTask());
        List<Consumer<Response>> checks = invariants.stream()
                .map(invariant -> invariant.observeRequest(request))
                .toList();
        long arrivalNanos = scheduler.getTimeNanos();
        return response -> {
            for (Consumer<Response> check : checks) check.accept(response);
            for (LeasedTask task : response.getLeaseTasks().getTasksList()) {
                checkHandOut(clientName, task, false);
                checkTurns(clientName, request.getLeaseTasks().getQueuesList(), task);
            }
            if (response.getExtendLease().hasTask())
                checkHandOut(clientName, response.getExtendLease().getTask(), false);
            for (int index = 0; index < enqueues.size(); index++) {
                EnqueueResult result = DurableEnqueue.getResult(response, index);
                // The SDK hides the refusal of a pipelined try that has overtaken its predecessor.
                if (result.hasProblem()
                        && result.getProblem().getCode() != ErrorCode.PREDECESSOR_MISSING
                        && !isTimeout(request, arrivalNanos, result))
                    enqueueErrorCounts.merge(result.getProblem().getCode(), 1, Integer::sum);
            }
        };
    }

    /** An enqueue must be refused once its caller has stopped waiting. The outcome is then unknown if an earlier copy is in doubt. */
    private boolean isTimeout(Request request, long arrivalNanos, EnqueueResult result) {
        ErrorCode code = result.getProblem().getCode();
        long timeoutNanos = Enqueues.getTimeoutNanos(request);
        return (code == ErrorCode.UNAVAILABLE || code == ErrorCode.OUTCOME_UNKNOWN)
                && timeoutNanos <= MAX_EXEMPT_TIMEOUT_NANOS
                && scheduler.getTimeNanos() - arrivalNanos + MAX_DELAY_ERROR_NANOS >= timeoutNanos;
    }

    /** Puts the checks between a client's connection and {@code acceptor}, the broker. */
    public LinkListener<ClientFrame> observeStream(
            String clientName,
            Link<ServerFrame> link,
            Function<Link<ServerFrame>, LinkListener<ClientFrame>> acceptor) {
        var stream = new ObservedStream(clientName, link);
        LinkListener<ClientFrame> broker = acceptor.apply(stream);
        return new LinkListener<>() {
            @Override
            public void onFrame(ClientFrame frame) {
                stream.observeClientFrame(frame);
                broker.onFrame(frame);
            }

            @Override
            public void onClosed() {
                stream.isClosed = true;
                broker.onClosed();
            }
        };
    }

    private void checkHandOut(String clientName, LeasedTask task, boolean isPush) {
        for (Invariant invariant : invariants) invariant.checkHandOut(clientName, task, isPush);
    }

    /** Also checks the rules of a stream. */
    private final class ObservedStream implements Link<ServerFrame> {
        private final String clientName;
        private final Link<ServerFrame> link;
        private final Map<Long, Consumer<Response>> checksByRequestId = new HashMap<>();
        private final Set<AttemptId> claimedAttempts = new HashSet<>();
        private List<String> selectors = List.of();
        private long credits;
        private boolean isUnsubscribed;
        private boolean isClosed;

        ObservedStream(String clientName, Link<ServerFrame> link) {
            this.clientName = clientName;
            this.link = link;
        }

        void observeClientFrame(ClientFrame frame) {
            credits += frame.getCredits();
            if (frame.hasSubscription()) selectors = frame.getSubscription().getQueuesList();
            for (Request request : frame.getRequestsList())
                checksByRequestId.put(request.getId(), observeRequest(clientName, request));
        }

        @Override
        public void send(ServerFrame frame) {
            if (isClosed) return;
            checkInvariant(!frame.hasProblem(), "the stream of %s was refused: %s", clientName, frame.getProblem());
            credits -= frame.getReturnedCredits();
            checkInvariant(credits >= 0, "%s got back credits that it had not granted", clientName);
            for (LeasedTask task : frame.getTasksList()) {
                checkInvariant(--credits >= 0 && !isUnsubscribed, "%s got a task without a credit", clientName);
                checkInvariant(
                        !claimedAttempts.contains(AttemptId.of(task)),
                        "%s was pushed after its claim",
                        AttemptId.of(task));
                checkHandOut(clientName, task, true);
                checkTurns(clientName, selectors, task);
            }
            for (Response response : frame.getResponsesList()) {
                Consumer<Response> check = checksByRequestId.remove(response.getId());
                checkInvariant(
                        check != null, "%s got a response that answers no open request: %s", clientName, response);
                requireNonNull(check).accept(response);
                if (response.getExtendLease().hasTask())
                    claimedAttempts.add(AttemptId.of(response.getExtendLease().getTask()));
            }
            isUnsubscribed |= frame.getUnsubscribed();
            link.send(frame);
        }

        @Override
        public void close() {
            isClosed = true;
            link.close();
        }
    }
}
