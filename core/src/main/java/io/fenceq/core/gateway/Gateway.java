package io.fenceq.core.gateway;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.fenceq.core.access.AuditListener;
import io.fenceq.core.access.Permissions;
import io.fenceq.core.access.Principal;
import io.fenceq.core.common.Context;
import io.fenceq.core.common.FrameWriter;
import io.fenceq.core.common.MemoryBudget;
import io.fenceq.core.common.PendingRequestLimit;
import io.fenceq.core.environment.Role;
import io.fenceq.core.environment.RoleExecutor;
import io.fenceq.core.gateway.directory.LabelMigration;
import io.fenceq.core.gateway.directory.QueueDirectory;
import io.fenceq.core.gateway.dispatch.PollIntervals;
import io.fenceq.core.gateway.dispatch.Polls;
import io.fenceq.core.gateway.dispatch.WorkerPools;
import io.fenceq.core.gateway.feed.EventListings;
import io.fenceq.core.gateway.request.ChangeDenials;
import io.fenceq.core.gateway.request.ClusterRequests;
import io.fenceq.core.gateway.request.GroupRequests;
import io.fenceq.core.gateway.request.KeyHistoryPage;
import io.fenceq.core.gateway.request.PayloadRequests;
import io.fenceq.core.gateway.request.QueueRequests;
import io.fenceq.core.gateway.request.RequestValidator;
import io.fenceq.core.gateway.request.TaskListings;
import io.fenceq.core.gateway.request.TaskRequests;
import io.fenceq.core.gateway.request.TaskSearch;
import io.fenceq.core.gateway.routing.Call;
import io.fenceq.core.gateway.routing.CallerStatus;
import io.fenceq.core.gateway.routing.PeerConnector;
import io.fenceq.core.gateway.routing.PermitRelay;
import io.fenceq.core.gateway.routing.Router;
import io.fenceq.core.gateway.routing.WaitingCalls;
import io.fenceq.core.membership.ClusterSnapshot;
import io.fenceq.core.membership.KnownMembership;
import io.fenceq.core.metrics.CoreMetrics;
import io.fenceq.core.metrics.CoreMetrics.Latency;
import io.fenceq.core.ratelimit.PermitSource;
import io.fenceq.protocol.Changes;
import io.fenceq.protocol.Enqueues;
import io.fenceq.protocol.Link;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.ServerFrame;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A gateway validates and admits its clients' requests, and takes them to their owners. */
public final class Gateway implements Role {
    /** {@code gateways} has all gateways of the broker, by index. */
    public record Identity(long brokerIncarnation, int index, List<Gateway> gateways) {}

    final Context context;
    final Router router;
    final QueueDirectory directory;
    final RequestValidator validator;
    final WorkerPools pools;
    final AdvertisedOwners advertisedOwners;

    /** The workers' streams that take hints, at all gateways of the broker. */
    final Multiset<List<String>> routedStreamsBySelectors;

    private final FrameWriter.Outbox outbox;
    final PendingRequestLimit admission;
    final QueueShares queueShares;
    final InputScheduler inputScheduler;
    private final UnaryRefusalPacer refusalPacer;
    private final QueueRequests queueRequests;
    private final GroupRequests groupRequests;
    private final ChangeDenials changeDenials;
    private final EventListings eventListings;
    private final WaitingCalls waitingCalls;
    final TaskRequests taskRequests;
    private final PayloadRequests payloadRequests;
    private final TaskListings taskListings;
    private final ClusterRequests clusterRequests;
    private final Polls polls;
    private final ClientStreams streams;
    private final Identity identity;
    private final RoleExecutor executor;
    private final AuditListener auditListener;
    int nextCallId;

    /** Negative, unlike the IDs that links report. */
    long lastUnsharedConnectionId;

    volatile long announcedClusterId;

    public Gateway(
            Context context,
            Identity identity,
            RoleExecutor executor,
            ClusterSnapshot snapshot,
            PeerConnector peers,
            AuditListener auditListener,
            MemoryBudget outputBudget) {
        this.identity = identity;
        this.executor = executor;
        this.auditListener = auditListener;
        this.context = context;
        announcedClusterId = context.layout.clusterId();
        nextCallId = context.random.nextInt();
        outbox = new FrameWriter.Outbox(context);
        queueShares = new QueueShares(context.options.maxPendingEnqueues(), context.options.maxPendingBytes());
        admission = new PendingRequestLimit(
                context, "the gateway", context.options.maxPendingEnqueues(), context.options.maxPendingBytes());
        refusalPacer = new UnaryRefusalPacer(context);
        waitingCalls = new WaitingCalls(context);
        validator = new RequestValidator(context);
        var membership = new KnownMembership(context, identity.brokerIncarnation, snapshot);
        router = new Router(context, membership, identity.index, peers, outbox);
        directory = identity.index == 0
                ? new QueueDirectory(router, executor)
                : new QueueDirectory(router, identity.gateways.get(0).directory.prefetcher);
        routedStreamsBySelectors = identity.index == 0
                ? ConcurrentHashMultiset.create()
                : identity.gateways.get(0).routedStreamsBySelectors;
        pools = new WorkerPools(
                router,
                directory,
                outputBudget,
                identity.index == 0 ? new PollIntervals() : identity.gateways.get(0).pools.pollIntervals);
        router.setListener(pools);
        inputScheduler = new InputScheduler(context, router.pauses, queueShares::countTasks);
        advertisedOwners = new AdvertisedOwners(router.membership, context.layout.getShardCount());

        queueRequests = new QueueRequests(router, directory);
        groupRequests = new GroupRequests(router, directory.fanOutLimiter);
        changeDenials = new ChangeDenials(router);
        eventListings = new EventListings(router, directory.fanOutLimiter);
        taskRequests = new TaskRequests(router, directory, validator);
        payloadRequests = new PayloadRequests(taskRequests);
        taskListings = new TaskListings(router, directory, taskRequests);
        clusterRequests = new ClusterRequests(router);
        polls = new Polls(pools, directory, taskRequests);
        streams = new ClientStreams(router);
        if (identity.index == 0) membership.addListener(new LabelMigration(router)::startIfOwner);
    }

    /**
     * Calls {@code callback} once with the response, possibly before returning.
     *
     * @return the action to run if the caller disconnects
     */
    public Runnable submit(Principal principal, Request request, Consumer<Response> callback) {
        var caller = new CallerStatus();
        return submit(principal, request, caller, refusalPacer.wrapCallback(request, caller, callback));
    }

    Runnable submit(Principal principal, Request request, CallerStatus caller, Consumer<Response> callback) {
        String requestId = request.getLeaseTasks().getRequestId();
        if (!requestId.isEmpty()) {
            // One gateway remembers a request ID for the broker, because a retry may come on any connection.
            int index = Math.floorMod(requestId.hashCode(), identity.gateways.size());
            if (index != identity.index) return forwardPoll(identity.gateways.get(index), principal, request, callback);
        }
        if (request.hasGetTask() && !principal.isAnonymous()) {
            return admitRequest(principal, Permissions.narrowTaskQuery(principal, request), caller, response -> {
                if (response.getGetTask().hasResult()) auditListener.onOperatorAction(principal, request, response);
                callback.accept(response);
            });
        }
        if (!Permissions.isOperatorAction(request)) {
            return admitRequest(principal, Permissions.narrowListing(principal, request), caller, callback);
        }
        return admitRequest(principal, request, caller, response -> {
            auditListener.onOperatorAction(principal, request, response);
            callback.accept(response);
        });
    }

    /** May be called on any thread. The result is for the owner that runs on {@code ownerExecutor}. */
    public PermitSource createPermitSource(RoleExecutor ownerExecutor) {
        return new PermitRelay(router, executor, ownerExecutor);
    }

    /** Sets {@code ServerFrame.cluster_id} of later streams, which is the store's ID at first. May be called on any thread. */
    public void setAnnouncedClusterId(long clusterId) {
        announcedClusterId = clusterId;
    }

    /** May be called on any thread. */
    public void publishSnapshot(ClusterSnapshot snapshot) {
        executor.execute(() -> router.membership.setSnapshot(snapshot));
    }

    private Runnable forwardPoll(Gateway target, Principal principal, Request request, Consumer<Response> callback) {
        Consumer<Response> returnResponse = response -> executor.execute(() -> callback.accept(response));
        var cancellation = new AtomicReference<Runnable>(() -> {});
        target.executor.execute(() -> cancellation.set(target.submit(principal, request, returnResponse)));
        return () ->
                target.executor.execute(() -> requireNonNull(cancellation.get()).run());
    }

    private Runnable admitRequest(
            Principal principal, Request request, CallerStatus caller, Consumer<Response> callback) {
        Problem denial = Permissions.findProblem(principal, request);
        // Only a valid change with a request ID has copies that could be applied later.
        if (denial != null && !Changes.getRequestId(request).isEmpty() && validator.findProblem(request) == null) {
            changeDenials.denyChange(new Call(context, principal, callback), request, denial);
            return caller::markDisconnected;
        }
        Problem problem = denial != null ? denial : validator.findProblem(request);
        if (problem == null) problem = findTimeoutInPause(request);
        boolean isOverShare = problem == null && !queueShares.hasCapacity(request);
        if (problem != null || !admission.hasCapacity(request) || (isOverShare && !queueShares.admitsSample(request))) {
            callback.accept(
                    problem == null
                            ? admission.createRefusal()
                            : Response.newBuilder().setProblem(problem).build());
            return caller::markDisconnected;
        }
        Consumer<Response> admittedCallback = addPendingRequest(request, context.getNanos(), callback);
        if (request.hasLeaseTasks())
            return polls.leaseTasks(principal, request.getLeaseTasks(), request.getExpectedQueueId(), admittedCallback);
        var call = new Call(context, principal, nextCallId, admittedCallback);
        nextCallId += Math.max(1, Enqueues.countTasks(request));
        call.caller = caller;
        if (request.hasCallOrder()) call.callOrder = request.getCallOrder();
        call.isOverShare = isOverShare;
        call.extendForSize(request.getSerializedSize());
        if (Enqueues.countTasks(request) > 0) call.transitMillis = getTransitMillis(caller);
        if (Permissions.isOperatorChange(request)) auditListener.onOperatorChangeStart(principal, request);
        startCall(call, Changes.addRequestId(request, context.random));
        return caller::markDisconnected;
    }

    /** An owner counts a timeout from the start of the gateway's call, which a pause can have delayed. */
    private @Nullable Problem findTimeoutInPause(Request request) {
        if (Enqueues.countTasks(request) == 0
                || router.pauses.getPauseMillis() * Context.MILLISECOND <= Enqueues.getTimeoutNanos(request))
            return null;
        return Problems.create(
                ErrorCode.UNAVAILABLE,
                "a pause of the broker may have delayed the request beyond timeoutMillis="
                        + request.getTimeoutMillis());
    }

    /** Counts {@code request} against the limits, until the returned callback passes its response to {@code callback}. */
    Consumer<Response> addPendingRequest(Request request, long startNanos, Consumer<Response> callback) {
        admission.add(request);
        queueShares.add(request);
        return response -> {
            recordLatency(request, startNanos);
            admission.remove(request);
            queueShares.remove(request);
            callback.accept(pools.outputThrottle.limitResponse(response));
        };
    }

    long getTransitMillis(CallerStatus caller) {
        return Math.max(caller.transitMillis, router.pauses.getPauseMillis());
    }

    public ClientListener acceptClient(Principal principal, Link<ServerFrame> link) {
        var stream = new ClientStream(this, principal, outbox, link);
        streams.add(stream);
        return stream;
    }

    @Override
    public long flush() {
        context.timers.runDueTimers();
        pools.distributeCredits();
        outbox.flush();
        return context.toClockNanos(context.timers.getNextDeadlineNanos());
    }

    @Override
    public void startDraining() {
        polls.startDraining();
        waitingCalls.startDraining();
        streams.startDraining();
    }

    @Override
    public long getRequestCount() {
        return router.getRequestCount();
    }

    @Override
    public boolean isDrained() {
        return streams.isEmpty();
    }

    /** Counts a request that was refused with OVERLOADED before it reached this gateway. */
    public void countRefusal() {
        context.metrics.increment(CoreMetrics.Counter.OVERLOADED_REQUESTS);
    }

    int countStreams() {
        return streams.size();
    }

    void removeStream(ClientStream stream) {
        streams.remove(stream);
    }

    private void startCall(Call call, Request request) {
        switch (request.getOperationCase()) {
            case ENQUEUE_TASK -> taskRequests.enqueueTask(call, request);
            case GET_TASK -> taskRequests.getTask(waitingCalls.addWait(call, request), request);
            case SEND_SIGNAL -> {
                var signal = request.getSendSignal();
                taskRequests.routeByKey(call, request, signal.getQueue(), signal.getOrderingKey(), signal.getTaskKey());
            }
            case REPAIR_TASK -> {
                var repair = request.getRepairTask();
                taskRequests.routeByKey(call, request, repair.getQueue(), repair.getOrderingKey(), repair.getTaskKey());
            }
            case GET_ORDERING_KEY -> {
                var query = request.getGetOrderingKey();
                taskRequests.routeByKey(call, request, query.getQueue(), query.getOrderingKey(), "");
            }
            case LIST_KEY_HISTORY -> new KeyHistoryPage(directory, call, request).start();
            case UPDATE_ORDERING_KEY ->
                taskRequests.updateOrderingKey(changeDenials.createRecordingPart(call, request), request);
            case COMPLETE_TASK, FAIL_TASK, RELEASE_TASK, EXTEND_LEASE -> taskRequests.routeByReceipt(call, request);
            case ENQUEUE_TASKS -> taskRequests.enqueueTasks(call, request);
            case LIST_TASKS -> taskListings.listTasks(call, request.getListTasks());
            case REPAIR_TASKS -> taskListings.repairTasks(call, request);
            case CREATE_QUEUE -> queueRequests.createQueue(call, request);
            case GET_QUEUE ->
                queueRequests.getQueue(
                        request.getGetQueue().getIncludeAge() ? clusterRequests.addAgeToQueue(call) : call,
                        request.getGetQueue());
            case UPDATE_QUEUE -> queueRequests.updateQueue(call, request);
            case END_REPLAY -> queueRequests.endReplay(call, request);
            case DELETE_QUEUE -> queueRequests.deleteQueue(call, request);
            case LIST_QUEUES -> queueRequests.listQueues(call, request);
            case SET_RATE_LIMIT, GET_RATE_LIMIT, DELETE_RATE_LIMIT, LIST_RATE_LIMITS ->
                queueRequests.routeToCatalog(call, request);
            case LIST_EVENTS -> eventListings.listEvents(waitingCalls.addWait(call, request), request.getListEvents());
            case GET_GROUP -> groupRequests.getGroup(call, request);
            case UPDATE_GROUP -> groupRequests.updateGroup(call, request);
            case GET_TASK_PAYLOAD -> payloadRequests.getTaskPayload(call, request);
            case GET_PERMISSIONS ->
                call.reply(Response.newBuilder().setGetPermissions(Permissions.describePermissions(call.principal)));
            case LIST_BACKLOGS -> clusterRequests.listBacklogs(call, request.getListBacklogs());
            case SEARCH_TASKS -> new TaskSearch(router, call, request).start();
            case GET_CLUSTER -> clusterRequests.getCluster(call, request.getGetCluster());
            case LEASE_TASKS, OPERATION_NOT_SET ->
                throw new IllegalStateException("operation=" + request.getOperationCase());
        }
    }

    private void recordLatency(Request request, long startNanos) {
        switch (request.getOperationCase()) {
            case ENQUEUE_TASK, ENQUEUE_TASKS ->
                context.metrics.recordLatency(Latency.ENQUEUE, context.getNanos() - startNanos);
            case COMPLETE_TASK -> context.metrics.recordLatency(Latency.COMPLETION, context.getNanos() - startNanos);
            default -> {}
        }
    }
}
