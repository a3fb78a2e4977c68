package io.fenceq.core.gateway;

import static io.fenceq.core.common.Context.MILLISECOND;

import com.google.protobuf.ByteString;
import io.fenceq.core.access.Permissions;
import io.fenceq.core.access.Principal;
import io.fenceq.core.common.FrameWriter;
import io.fenceq.core.gateway.dispatch.HandOutReader;
import io.fenceq.core.gateway.dispatch.SessionStream;
import io.fenceq.core.gateway.dispatch.StreamSession;
import io.fenceq.core.gateway.request.EncodedRequest;
import io.fenceq.core.gateway.request.SplitFrame;
import io.fenceq.core.gateway.routing.Call;
import io.fenceq.core.gateway.routing.CallerStatus;
import io.fenceq.core.gateway.routing.QueueRoute;
import io.fenceq.protocol.Enqueues;
import io.fenceq.protocol.Link;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.BrokerIdentity;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.LeaseNotice;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.ServerFrame;
import io.fenceq.protocol.v1.Subscription;
import io.fenceq.protocol.wire.FieldWriter;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The gateway's end of one OpenStream call. */
final class ClientStream implements SessionStream, ClientListener {
    /**
     * The API promises a frame every 500 ms, and the SDKs leave after 625 ms. A stream is checked every 100 ms, so an idle
     * one gets a heartbeat at every fourth check, unless the checks' jitter exceeds 10 ms.
     */
    private static final long HEARTBEAT_DELAY_NANOS = 310 * MILLISECOND;

    /** After this time, a stream's heartbeat joins that of another stream of its connection. */
    private static final long SHARED_HEARTBEAT_DELAY_NANOS = 100 * MILLISECOND;

    /** A producer that awaits responses can leave after 500 ms. */
    private static final long WAITING_PRODUCER_HEARTBEAT_DELAY_NANOS = 100 * MILLISECOND;

    /** A worker remembers each attempt until its response, and takes no task while it holds too many. */
    private static final int MAX_DEFERRED_RESPONSES = 16;
    // Counted in checks of 100 ms rather than in time, so that a pause of this broker is not taken for the worker's.
    private static final int SILENT_CHECKS_BEFORE_CLOSE = 300;

    /** The first check can precede the flush that makes the stream unwritable. */
    private static final int CHECKS_AFTER_OUTPUT = 2;

    /** go_away waits this long for the hand-outs that are on their way. A later one becomes a lease notice. */
    private static final int CHECKS_BEFORE_GO_AWAY = 2;

    private static final Response SUSPENSION_REFUSAL =
            Problems.createResponse(ErrorCode.OVERLOADED, "the stream was suspended for its retries");

    final Gateway gateway;
    final Principal principal;
    final CallerStatus callerStatus = new CallerStatus();
    private final StreamDelay delay;
    private final long connectionId;
    private final InputThrottle inputThrottle;
    private final FrameWriter<ServerFrame, ServerFrame.Builder> writer;
    private final Map<Long, Runnable> cancellationsByPollId = new LinkedHashMap<>();
    /** Null until the stream has made a request that can be refused late. */
    private @Nullable RefusalPacer refusalPacer;

    private @Nullable StreamSession session;
    private @Nullable ProducerHints producerHints;
    private @Nullable WorkerHints workerHints;
    private OptionalLong reportedHistoryId = OptionalLong.empty();
    /** The requests of the successful completions whose responses wait for the next frame. */
    private long[] deferredRequestIds = LongArrays.EMPTY_ARRAY;

    private int deferredResponseCount;
    private int pendingRequestCount;
    private long lastFrameNanos;
    private int silentCheckCount;
    private int remainingOutputChecks;
    private int goAwayCheckCount;
    private boolean isGoingAway;
    private boolean isGoAwaySent;
    private boolean isReportedSlow;
    private boolean isClosed;

    ClientStream(Gateway gateway, Principal principal, FrameWriter.Outbox outbox, Link<ServerFrame> link) {
        this.gateway = gateway;
        this.principal = principal;
        connectionId = link.getConnectionId() == 0 ? --gateway.lastUnsharedConnectionId : link.getConnectionId();
        delay = new StreamDelay(gateway.context.getNanos() / MILLISECOND);
        inputThrottle = new InputThrottle(link, gateway.inputScheduler);
        writer = new FrameWriter<>(outbox, link, ServerFrame.newBuilder());
        append(FrameWriter.SMALL_MESSAGE_BYTES)
                .setClusterId(gateway.announcedClusterId)
                .setBroker(BrokerIdentity.newBuilder()
                        .setName(gateway.context.nodeName)
                        .setIncarnation(gateway.router.membership.getIncarnation()));
        reportSlownessIfChanged();
        reportHistoryIfChanged();
    }

    @Override
    public ServerFrame.Builder append(int bytes) {
        startFrame(/* isUrgent= */ false);
        return writer.append(bytes);
    }

    @Override
    public long getConnectionId() {
        return connectionId;
    }

    @Override
    public void pushTask(HandOutReader handOut, long workerDeadlineMillis, ByteString idempotencyKey) {
        if (isGoAwaySent) {
            append(FrameWriter.SMALL_MESSAGE_BYTES).addLeaseNotices(createNotice(handOut.parseTask()));
            return;
        }
        startFrame(/* isUrgent= */ true);
        handOut.writeTask(writer.appendField(), workerDeadlineMillis, idempotencyKey);
    }

    @Override
    public boolean isWritable() {
        return writer.isWritable();
    }

    @Override
    public void onSplitFrame(SplitFrame splitFrame) {
        ClientFrame frame = splitFrame.remainder;
        silentCheckCount = 0;
        Problem problem = frame.hasSubscription() ? subscribe(frame) : null;
        if (session == null && splitFrame.credits != 0 && problem == null) {
            problem = Problems.create(ErrorCode.INVALID_ARGUMENT, "credits require a subscription");
        }
        if (problem != null) {
            append(0).setProblem(problem);
            close();
            return;
        }
        if (frame.getRequestsRouteHints() && producerHints == null) {
            producerHints = new ProducerHints(this, principal, gateway);
            inputThrottle.recordRoutingClient();
        }
        if (session == null && splitFrame.workerTimeMillis != 0) inputThrottle.recordClientClock();
        callerStatus.transitMillis =
                delay.recordFrame(splitFrame.workerTimeMillis, gateway.context.getNanos() / MILLISECOND);
        splitFrame.forEachRequest(this::submitEncoded, this::submit);
        if (session != null) {
            session.recordFrame(splitFrame.workerTimeMillis);
            if (frame.hasMaxCredits()) session.limitCredits(Integer.toUnsignedLong(frame.getMaxCredits()));
            session.grantCredits(Integer.toUnsignedLong(splitFrame.credits));
            if (frame.getUnsubscribe()) session.unsubscribe();
            for (int index = Math.max(0, frame.getEndedSessionIdsCount() - StreamSession.MAX_ENDED_SESSIONS);
                    index < frame.getEndedSessionIdsCount();
                    index++) {
                long sessionId = principal.qualifySessionId(frame.getEndedSessionIds(index));
                gateway.pools.closeSession(sessionId);
                if (!isClosed) session.addEndedSession(sessionId);
            }
        }
    }

    @Override
    public void onClosed() {
        close();
    }

    @Override
    public void close() {
        if (isClosed) return;
        isClosed = true;
        callerStatus.markDisconnected();
        inputThrottle.disableThrottling();
        if (refusalPacer != null) refusalPacer.sendAllRefusals();
        if (deferredResponseCount > 0) startFrame(/* isUrgent= */ false);
        writer.close();
        List.copyOf(cancellationsByPollId.values()).forEach(Runnable::run);
        if (session != null) session.close();
        if (workerHints != null) workerHints.close();
        gateway.removeStream(this);
    }

    boolean isClosed() {
        return isClosed;
    }

    void sendGoAway() {
        if (isGoingAway) return;
        isGoingAway = true;
        if (session != null) session.stop();
        sendGoAwayIfDue();
    }

    @Override
    public void sendGoAwayIfDue() {
        if (!isGoingAway || isGoAwaySent) return;
        if (session != null && session.hasPulls() && goAwayCheckCount < CHECKS_BEFORE_GO_AWAY) return;
        isGoAwaySent = true;
        append(0).setGoAway(true);
    }

    boolean isHeartbeatDue() {
        long delayNanos = session == null && pendingRequestCount > 0
                ? WAITING_PRODUCER_HEARTBEAT_DELAY_NANOS
                : HEARTBEAT_DELAY_NANOS;
        return gateway.context.getNanos() - lastFrameNanos > delayNanos;
    }

    /** {@code hasDueHeartbeat} says whether that of any stream of the connection is due. They then share a packet. */
    void checkLiveness(boolean hasDueHeartbeat) {
        if (refusalPacer != null) refusalPacer.runCheck(gateway.context.getNanos());
        if (session == null) inputThrottle.runCheck();
        if (hasDueHeartbeat && gateway.context.getNanos() - lastFrameNanos > SHARED_HEARTBEAT_DELAY_NANOS)
            openFrame(/* isUrgent= */ false);
        reportSlownessIfChanged();
        reportHistoryIfChanged();
        if (session == null) return;
        session.runCheck(/* hasRecentOutput= */ remainingOutputChecks > 0);
        if (remainingOutputChecks > 0) remainingOutputChecks--;
        if (isGoingAway) goAwayCheckCount++;
        sendGoAwayIfDue();
        if (workerHints != null && !isGoingAway) workerHints.sendHintIfChanged();
        if (++silentCheckCount >= SILENT_CHECKS_BEFORE_CLOSE) close();
    }

    /** Unlike go_away, this leaves the stream usable, because its client may reach no other broker. */
    private void reportSlownessIfChanged() {
        if (isReportedSlow == gateway.router.membership.isDrainedAsSlow()) return;
        isReportedSlow = !isReportedSlow;
        append(0).setSlow(isReportedSlow);
    }

    private void reportHistoryIfChanged() {
        OptionalLong historyId = gateway.router.histories.getCatalogId();
        if (historyId.equals(reportedHistoryId)) return;
        reportedHistoryId = historyId;
        append(0).setHistoryId(historyId.getAsLong());
    }

    /** Returns the callback of a pending request that is no poll. */
    Consumer<Response> createCallback(Request request, boolean isLate) {
        return response -> {
            pendingRequestCount--;
            // If the client's clock has stood still, all further frames of this stream look late.
            if (isLate && hasUnavailableResult(response)) sendGoAway();
            if (producerHints != null) producerHints.recordResponse(request, response);
            inputThrottle.recordResponse(request, response);
            if (refusalPacer == null && Enqueues.countTasks(request) == 0) sendResponse(request.getId(), response);
            else getOrCreateRefusalPacer().sendResponse(request, response, gateway.context.getNanos());
        };
    }

    private RefusalPacer getOrCreateRefusalPacer() {
        if (refusalPacer == null) refusalPacer = new RefusalPacer(this::sendResponse, inputThrottle::isSuspended);
        return refusalPacer;
    }

    /** Call it before the response to a {@link StreamCall} that has enqueued a task. */
    void recordEnqueue(QueueRoute route, int partition, boolean isDuplicate, boolean hasTimeout) {
        if (producerHints != null) producerHints.recordEnqueue(route, partition);
        inputThrottle.recordTasks(isDuplicate ? 0 : 1, isDuplicate ? 1 : 0, 0, hasTimeout);
    }

    /** Call it after the response to a {@link StreamCall}. */
    void recordSuccess() {
        pendingRequestCount--;
        if (refusalPacer != null) refusalPacer.recordSuccess(gateway.context.getNanos());
    }

    /** Sends a response whose field {@code fieldNumber} is the range of {@code bytes}. */
    void sendResult(long requestId, int fieldNumber, byte[] bytes, int offset, int length) {
        if (fieldNumber == Response.COMPLETE_TASK_FIELD_NUMBER && tryDeferResponse(requestId, length)) return;
        startFrame(/* isUrgent= */ false);
        writeResult(requestId, fieldNumber, bytes, offset, length);
    }

    private void writeResult(long requestId, int fieldNumber, byte[] bytes, int offset, int length) {
        FieldWriter frame = writer.appendField();
        int lengthOffset = frame.beginMessage(ServerFrame.RESPONSES_FIELD_NUMBER);
        frame.writeVarint(Response.ID_FIELD_NUMBER, requestId);
        frame.writePresentBytes(fieldNumber, bytes, offset, length);
        frame.endMessage(lengthOffset);
    }

    /** Keeps only the ID of a completion with an empty result, so that an idle stream holds no buffer. */
    private boolean tryDeferResponse(long requestId, int resultBytes) {
        if (resultBytes > 0
                || deferredResponseCount == MAX_DEFERRED_RESPONSES
                || session == null
                || !session.defersCompletionResponses()) return false;
        if (deferredRequestIds.length == 0) deferredRequestIds = new long[MAX_DEFERRED_RESPONSES];
        deferredRequestIds[deferredResponseCount++] = requestId;
        return true;
    }

    private void startFrame(boolean isUrgent) {
        remainingOutputChecks = CHECKS_AFTER_OUTPUT;
        openFrame(isUrgent);
    }

    /** Without further messages, the frame is a heartbeat. */
    private void openFrame(boolean isUrgent) {
        lastFrameNanos = gateway.context.getNanos();
        writer.startFrame(isUrgent);
        for (int index = 0; index < deferredResponseCount; index++)
            writeResult(deferredRequestIds[index], Response.COMPLETE_TASK_FIELD_NUMBER, ByteArrays.EMPTY_ARRAY, 0, 0);
        deferredResponseCount = 0;
    }

    private @Nullable Problem subscribe(ClientFrame frame) {
        if (session != null)
            return Problems.create(ErrorCode.INVALID_ARGUMENT, "the stream already has a subscription");
        Subscription requested = frame.getSubscription();
        Problem problem = Permissions.findConsumerProblem(principal, requested.getQueuesList());
        if (problem == null) problem = gateway.validator.findProblem(requested);
        if (problem == null) problem = gateway.pools.registry.admitPool(requested.getQueuesList());
        if (problem != null) return problem;
        Subscription subscription = requested.toBuilder()
                .setSessionId(principal.qualifySessionId(requested.getSessionId()))
                .build();
        gateway.pools.closeSession(subscription.getSessionId());
        inputThrottle.disableThrottling();
        session = new StreamSession(gateway.pools, this, subscription);
        if (subscription.hasRouting()) {
            workerHints = new WorkerHints(session, subscription, gateway);
        }
        if (isGoingAway) session.stop();
        return null;
    }

    private void submitEncoded(EncodedRequest request) {
        boolean isEnqueue = request.getQueue() != null;
        if (!isEnqueue && session == null) inputThrottle.disableThrottling();
        if (isEnqueue && !inputThrottle.admitEnqueue()) {
            refuseUnread(request.getId(), request.hasTimeout());
            return;
        }
        boolean isRetrySample = isEnqueue && inputThrottle.detectsRetries() && Enqueues.isSampled(request.getTaskKey());
        boolean wasHeld = request.hasTimeout() && inputThrottle.getHeldMillis(callerStatus.transitMillis) > 0;
        if (!isFrameLate() && !isRetrySample && !wasHeld && StreamCall.tryStart(this, request)) pendingRequestCount++;
        else submit(request.toMessage());
    }

    private void refuseUnread(long id, boolean hasTimeout) {
        gateway.countRefusal();
        if (hasTimeout) sendResponse(id, SUSPENSION_REFUSAL);
        else getOrCreateRefusalPacer().addRefusal(id, SUSPENSION_REFUSAL.getProblem(), 0, gateway.context.getNanos());
    }

    private boolean isFrameLate() {
        return callerStatus.transitMillis > Call.TIMEOUT_NANOS / MILLISECOND;
    }

    private void submit(Request request) {
        long id = request.getId();
        switch (request.getOperationCase()) {
            case LEASE_TASKS, COMPLETE_TASK, FAIL_TASK, RELEASE_TASK, EXTEND_LEASE -> inputThrottle.disableThrottling();
            case ENQUEUE_TASK, ENQUEUE_TASKS -> {
                if (!inputThrottle.admitEnqueue()) {
                    refuseUnread(id, request.hasTimeoutMillis());
                    return;
                }
                long heldMillis =
                        request.getTimeoutMillis() == 0 ? 0 : inputThrottle.getHeldMillis(callerStatus.transitMillis);
                if (heldMillis > 0) {
                    submitHeldEnqueue(request, heldMillis);
                    return;
                }
            }
            default -> {}
        }
        if (!request.hasLeaseTasks()) {
            submitCall(request);
            return;
        }
        long pollId = gateway.pools.createId();
        cancellationsByPollId.put(pollId, () -> {});
        Runnable cancellation = gateway.submit(principal, request, response -> {
            cancellationsByPollId.remove(pollId);
            sendResponse(id, response);
        });
        cancellationsByPollId.replace(pollId, cancellation);
    }

    /** An owner counts a timeout from the start of the gateway's call. */
    private void submitHeldEnqueue(Request request, long heldMillis) {
        long timeoutMillis = Integer.toUnsignedLong(request.getTimeoutMillis());
        if (heldMillis < timeoutMillis) {
            submitCall(request.toBuilder()
                    .setTimeoutMillis((int) (timeoutMillis - heldMillis))
                    .build());
            return;
        }
        inputThrottle.recordTimeoutInHold();
        sendResponse(
                request.getId(),
                Problems.createResponse(
                        ErrorCode.UNAVAILABLE,
                        "flow control may have delayed the request beyond timeoutMillis=" + timeoutMillis));
    }

    private void submitCall(Request request) {
        pendingRequestCount++;
        gateway.submit(principal, request, callerStatus, createCallback(request, isFrameLate()));
    }

    private static LeaseNotice createNotice(LeasedTask task) {
        return LeaseNotice.newBuilder()
                .setQueue(task.getQueue())
                .setQueueId(task.getQueueId())
                .setPartition(task.getPartition())
                .setTaskId(task.getTaskId())
                .setAttempt(task.getAttempt())
                .setReceipt(task.getReceipt())
                .build();
    }

    private static boolean hasUnavailableResult(Response response) {
        return response.getProblem().getCode() == ErrorCode.UNAVAILABLE
                || response.getEnqueueTasks().getResultsList().stream()
                        .anyMatch(result -> result.getProblem().getCode() == ErrorCode.UNAVAILABLE);
    }

    private void sendResponse(long id, Response response) {
        Response identified = response.getId() == id
                ? response
                : response.toBuilder().setId(id).build();
        if (response.hasCompleteTask()
                && tryDeferResponse(id, response.getCompleteTask().getSerializedSize())) return;
        startFrame(/* isUrgent= */ false);
        writer.appendField().writeMessage(ServerFrame.RESPONSES_FIELD_NUMBER, identified);
    }
}
