package io.fenceq.core.gateway.routing;

import static io.fenceq.core.common.Context.MILLISECOND;
import static java.util.Objects.requireNonNull;

import io.fenceq.core.admission.AdmissionControl;
import io.fenceq.core.common.FrameWriter;
import io.fenceq.core.membership.OwnerThread;
import io.fenceq.core.metrics.CoreMetrics;
import io.fenceq.core.proto.GatewayFrame;
import io.fenceq.core.proto.OwnerFrame;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.protocol.Enqueues;
import io.fenceq.protocol.LinkListener;
import io.fenceq.protocol.Waits;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.wire.FieldReader;
import io.fenceq.protocol.wire.FieldWriter;
import io.fenceq.store.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The gateway's end of its link to one owner. It closes if the owner is silent while something awaits its answer. */
public final class OwnerLink implements LinkListener<OwnerFrame> {
    // Counted in checks of 100 ms rather than in time, so that a pause of this broker is not taken for the owner's.
    private static final int SILENT_CHECKS_BEFORE_PING = 5;

    /** An idle link is pinged too, rarely: announcements and notices arrive unasked. On average, a check pings at most one. */
    private static final int IDLE_CHECKS_BEFORE_PING = 100;

    /** Covers the gaps between the reads of a slow frame, and the start of the next one. */
    private static final long SLOW_FRAME_HOLD_NANOS = 1_000 * MILLISECOND;

    private static final int CHECKS_BEFORE_FRAME_IS_SLOW = 2;
    // Without a full mesh, a link to another broker closes after so many checks without a subscription or a request.
    private static final int MIN_CHECKS_UNTIL_CLOSE = 10;
    private static final int CHECKS_UNTIL_CLOSE_AFTER_RESPONSE = 600;

    private static final double SENT_PER_ACCEPTED_TASK = 1.25;

    private record PartitionId(long queueId, int shard) {
        PartitionId(ShardRequest enqueue) {
            this(enqueue.getQueueIds(0), enqueue.getShard());
        }
    }

    /** The state that the router's listener keeps for one link. */
    public interface Attachment {
        /** Returns whether none of the listener's messages awaits an answer. */
        boolean isIdle();

        boolean hasSubscriptions();
    }

    public final Attachment attachment;
    public final long ownerId;

    /** Of the owner's broker. */
    public final long incarnation;

    private final Router router;
    private final FrameWriter<GatewayFrame, GatewayFrame.Builder> writer;
    private final SentRequests<Router.SentRequest> subrequestsById = new SentRequests<>();
    private final EnqueueThrottle<PartitionId> throttle = new EnqueueThrottle<>(SENT_PER_ACCEPTED_TASK);
    private int silentCheckCount;
    private int idleCheckCount;
    private int checksUntilClose = MIN_CHECKS_UNTIL_CLOSE;
    private boolean hasReceivedFrame;

    /** The checks since the first bytes of an incomplete frame, or -1 between frames. */
    private int frameCheckCount = -1;

    private long slowFrameEndNanos;

    /** The owner's clock is at least this far ahead of the gateway's, because its frames arrive late. */
    private long ownerClockOffsetMillis;

    private boolean isClosed;

    OwnerLink(Router router, OwnerThread owner, PeerConnector peers) {
        Member member = owner.member();
        ownerId = owner.getId();
        this.router = router;
        attachment = router.getListener().createAttachment();
        incarnation = member.incarnation();
        writer = new FrameWriter<>(
                router.outbox,
                peers.connect(owner, this),
                GatewayFrame.newBuilder(),
                List.of(GatewayFrame.Builder::setRequests));
        writer.append()
                .setGatewayId(router.membership.getIncarnation() + router.gatewayIndex)
                .setGatewayIndex(router.gatewayIndex)
                .setPing(true);
    }

    public GatewayFrame.Builder append() {
        return writer.appendUrgent(FrameWriter.SMALL_MESSAGE_BYTES);
    }

    /** Only an owner's first frame lets the gateway set a deadline, without which these requests could apply twice or wait forever. */
    boolean canSend(ShardRequest request) {
        return hasReceivedFrame
                || (Enqueues.countTasks(request.getRequest()) == 0
                        && !request.getRequest().hasRepairTask()
                        && Waits.getWaitMillis(request.getRequest()) == 0
                        && !request.getReadFeed().getWaits());
    }

    void sendSubrequest(Router.Subrequest subrequest) {
        // A refusal cannot say "not applied" of a subrequest in doubt, and its retry is likely to be a cheap duplicate.
        Response refusal = subrequest.call.isInDoubt ? null : acquirePermits(subrequest.request);
        if (refusal != null) {
            router.context.metrics.increment(CoreMetrics.Counter.OVERLOADED_REQUESTS);
            subrequest.call.reply(refusal);
            return;
        }
        subrequestsById.add(subrequest.request.getId(), subrequest);
        writer.startFrame(/* isUrgentFrame= */ true);
        FieldWriter output = writer.appendEncoded(0);
        int lengthOffset = output.beginDelimitedMessage();
        output.writeFields(subrequest.request);
        output.writeBool(ShardRequest.IS_IN_DOUBT_FIELD_NUMBER, subrequest.call.isInDoubt);
        if (hasReceivedFrame)
            output.writePresentVarint(ShardRequest.DEADLINE_MILLIS_FIELD_NUMBER, getOwnerDeadlineMillis(subrequest));
        output.endMessage(lengthOffset);
    }

    boolean trySendCall(EncodedCall call, long requestId) {
        if (!hasReceivedFrame) return false;
        if (call.route != null
                && throttle.isActive()
                && !throttle.tryAcquirePermit(new PartitionId(call.route.queueId(), call.shard), getMillis()))
            return false;
        subrequestsById.add(requestId, call);
        writer.startFrame(/* isUrgentFrame= */ true);
        FieldWriter output = writer.appendEncoded(0);
        int lengthOffset = output.beginDelimitedMessage();
        router.writeRequest(call, requestId, output);
        output.writePresentVarint(ShardRequest.DEADLINE_MILLIS_FIELD_NUMBER, getOwnerDeadlineMillis(call));
        output.endMessage(lengthOffset);
        return true;
    }

    void postponeClose() {
        checksUntilClose = Math.max(checksUntilClose, MIN_CHECKS_UNTIL_CLOSE);
    }

    @Override
    public void onBytesReceived() {
        silentCheckCount = 0;
        frameCheckCount = Math.max(frameCheckCount, 0);
        if (frameCheckCount >= CHECKS_BEFORE_FRAME_IS_SLOW)
            slowFrameEndNanos = router.context.getNanos() + SLOW_FRAME_HOLD_NANOS;
    }

    /** Returns how long after its deadline an answer is still awaited, because it may be in or behind a slow frame. */
    public long getAnswerExtensionNanos() {
        return router.context.getNanos() < slowFrameEndNanos ? Call.MAX_EXTENSION_NANOS : 0;
    }

    @Override
    public void onFrame(OwnerFrame frame) {
        if (!hasReceivedFrame) router.failures.recordFirstFrame(incarnation);
        hasReceivedFrame = true;
        frameCheckCount = -1;
        ownerClockOffsetMillis = frame.getOwnerTimeMillis() - getMillis();
        if (silentCheckCount > SILENT_CHECKS_BEFORE_PING) router.failures.timeout.recordLateAnswer(silentCheckCount);
        silentCheckCount = 0;
        idleCheckCount = 0;
        if (!frame.getResponses().isEmpty()) checksUntilClose = CHECKS_UNTIL_CLOSE_AFTER_RESPONSE;
        router.observeViewVersion(frame.getViewVersion());
        router.getListener().onHandOuts(this, frame);
        router.context.writers.readFields(frame.getResponses(), this::handleResponses);
        router.getListener().onAnnouncements(this, frame);
    }

    @Override
    public void onClosed() {
        close();
    }

    void close() {
        close(true);
    }

    private void close(boolean hasFailed) {
        if (isClosed) return;
        isClosed = true;

        writer.close();
        if (hasFailed) router.failures.recordFailure(incarnation, silentCheckCount);
        router.removeLink(this, hasFailed);
        List<Router.Subrequest> subrequests = findSubrequests(request -> true);
        for (Router.Subrequest subrequest : subrequests) subrequestsById.remove(subrequest.request.getId());
        subrequests.forEach(router::retryUncertainSubrequest);
    }

    void checkDeadlines() {
        if (frameCheckCount >= 0) frameCheckCount++;
        long expiryNanos = router.context.getNanos() - getAnswerExtensionNanos();
        // One pass finds both kinds, because an overloaded link has thousands of requests.
        Map<Boolean, List<Router.Subrequest>> subrequestsByExpiry =
                findSubrequests(request -> request.getDeadlineNanos() <= expiryNanos || request.isAbandoned()).stream()
                        .collect(Collectors.partitioningBy(request -> request.getDeadlineNanos() <= expiryNanos));
        List<Router.Subrequest> expiredSubrequests = requireNonNull(subrequestsByExpiry.get(true));
        for (Router.Subrequest subrequest : expiredSubrequests) subrequestsById.remove(subrequest.request.getId());
        for (Router.Subrequest subrequest : expiredSubrequests) {
            subrequest.call.isInDoubt = true;
            Router.failSubrequest(subrequest);
        }
        boolean isIdle = hasReceivedFrame && subrequestsById.isEmpty() && attachment.isIdle();
        if (isIdle && isUnneeded() && --checksUntilClose == 0) {
            close(false);
            return;
        }
        for (Router.Subrequest subrequest : requireNonNull(subrequestsByExpiry.get(false))) {
            append().addAbandonedEnqueueIds(AdmissionControl.getEnqueueId(subrequest.request));
        }
        if (isIdle
                && silentCheckCount == 0
                && ++idleCheckCount
                        < Math.max(IDLE_CHECKS_BEFORE_PING, router.getLinks().size())) return;
        if (++silentCheckCount == SILENT_CHECKS_BEFORE_PING) append().setPing(true);
        else if (silentCheckCount >= router.failures.timeout.getCheckCount()) close();
        else if (silentCheckCount > SILENT_CHECKS_BEFORE_PING) router.failures.timeout.recordSilentLink();
    }

    private boolean isUnneeded() {
        return !attachment.hasSubscriptions()
                && !router.membership.hasFullMesh()
                && incarnation != router.membership.getIncarnation();
    }

    private void handleResponses(FieldReader input) {
        for (var response = new ResponseReader(input); response.readNext(); ) {
            Router.SentRequest request = subrequestsById.remove(response.id);
            if (request instanceof EncodedCall call && response.isPlainResult()) {
                if (call.route != null && throttle.isActive())
                    throttle.recordResponse(new PartitionId(call.route.queueId(), call.shard), 1, null, getMillis());
                router.observeResponse(call.shard, response.tenureEpoch, response.historyId);
                call.finishCall(input.getArray(), response.resultOffset, response.resultLength);
            } else if (request != null) {
                handleResponse(request.toSubrequest(response.id), response.toMessage());
            }
        }
    }

    private void handleResponse(Router.Subrequest subrequest, ShardResponse response) {
        if ((response.getIsQueueThrottled() || throttle.isActive())
                && Enqueues.countTasks(subrequest.request.getRequest()) > 0) {
            throttle.recordResponse(
                    new PartitionId(subrequest.request),
                    subrequest.request.getRequest(),
                    response.getIsQueueThrottled() ? response.getResponse() : null,
                    getMillis());
        }
        router.handleResponse(subrequest, response);
    }

    /** Converts the encoded calls among the matching requests. */
    private List<Router.Subrequest> findSubrequests(Predicate<Router.SentRequest> condition) {
        List<Router.Subrequest> subrequests = new ArrayList<>();
        for (long id : subrequestsById.findIds(condition)) {
            Router.Subrequest subrequest =
                    requireNonNull(subrequestsById.remove(id)).toSubrequest(id);
            subrequestsById.add(id, subrequest);
            subrequests.add(subrequest);
        }
        return subrequests;
    }

    private long getOwnerDeadlineMillis(Router.SentRequest request) {
        return request.getDeadlineNanos() / MILLISECOND + ownerClockOffsetMillis;
    }

    private @Nullable Response acquirePermits(ShardRequest request) {
        return throttle.isActive() && Enqueues.countTasks(request.getRequest()) > 0
                ? throttle.acquirePermits(new PartitionId(request), request.getRequest(), getMillis())
                : null;
    }

    private long getMillis() {
        return router.context.getNanos() / MILLISECOND;
    }
}
