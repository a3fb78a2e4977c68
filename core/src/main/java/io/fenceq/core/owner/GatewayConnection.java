package io.fenceq.core.owner;

import static io.fenceq.core.common.Context.MILLISECOND;
import static java.util.Objects.requireNonNull;

import io.fenceq.core.admission.AdmissionControl;
import io.fenceq.core.call.ShardCall;
import io.fenceq.core.common.FrameWriter;
import io.fenceq.core.common.GroupSplits;
import io.fenceq.core.common.MemoryBudget;
import io.fenceq.core.proto.CreditOffer;
import io.fenceq.core.proto.GatewayFrame;
import io.fenceq.core.proto.OwnerFrame;
import io.fenceq.core.proto.PollOffer;
import io.fenceq.core.proto.PoolSubscription;
import io.fenceq.core.proto.Probe;
import io.fenceq.core.proto.Pull;
import io.fenceq.core.proto.Recall;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.split.Split;
import io.fenceq.protocol.Link;
import io.fenceq.protocol.LinkListener;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.wire.FieldWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The owner's end of one gateway's link. */
final class GatewayConnection implements LinkListener<GatewayFrame>, ShardCall.Responder {
    // The indexes of the encoded fields of a frame.
    static final int HAND_OUTS = 0;
    private static final int RESPONSES = 1;

    private final Owner owner;
    private final FrameWriter<OwnerFrame, OwnerFrame.Builder> writer;
    private final Long2ObjectMap<Subscriber> subscribersByPoolId = new Long2ObjectLinkedOpenHashMap<>();
    private final Long2ObjectMap<PendingPull> pullsById = new Long2ObjectLinkedOpenHashMap<>();
    private final Map<Long, Runnable> abandonActionsByWaitId = new LinkedHashMap<>();
    private List<Long> unreachablePeers = List.of();
    private long gatewayId;
    private long incarnation;
    private boolean isRegistered;

    GatewayConnection(Owner owner, Link<OwnerFrame> link) {
        this.owner = owner;
        writer = new FrameWriter<>(
                owner.outbox,
                link,
                OwnerFrame.newBuilder(),
                List.of(OwnerFrame.Builder::setHandOuts, OwnerFrame.Builder::setResponses));
    }

    long getGatewayId() {
        return gatewayId;
    }

    /** Returns the incarnation of the gateway's broker. */
    long getIncarnation() {
        return incarnation;
    }

    /** Returns whether the gateway is on the owner's broker. */
    boolean isLocal() {
        return incarnation == owner.membership.getIncarnation();
    }

    OwnerFrame.Builder append() {
        return append(FrameWriter.SMALL_MESSAGE_BYTES);
    }

    OwnerFrame.Builder append(int bytes) {
        return writer.append(bytes)
                .setViewVersion(owner.membership.getView().version())
                .setOwnerTimeMillis(owner.context.getNanos() / MILLISECOND);
    }

    FieldWriter appendEncoded(int fieldIndex) {
        append(0);
        return writer.appendEncoded(fieldIndex);
    }

    List<Long> getUnreachablePeers() {
        return unreachablePeers;
    }

    boolean isWritable() {
        return writer.isWritable();
    }

    boolean hasPull(long sessionId) {
        return pullsById.values().stream().anyMatch(pull -> pull.getPull().getSessionId() == sessionId);
    }

    /**
     * Only a load and a permit request tell whether an evicted partition has a permit, and the answer holds for at most 1 s.
     * With many rate-limited queues, some are therefore always being examined, and a poll that awaited them would never end.
     */
    private boolean hasTasksForOverduePoll(Subscriber subscriber, long sessionId) {
        boolean includesRateLimited = owner.resources.partitions.evictedQueues.isEmpty();
        return subscriber.subscription.selectors.stream()
                        .anyMatch(selector -> selector.mayHaveTasks(includesRateLimited))
                || pullsById.values().stream()
                        .anyMatch(pull -> pull.getPull().getSessionId() == sessionId && pull.hasReservedCredits());
    }

    void removePull(long pullId) {
        pullsById.remove(pullId);
    }

    @Override
    public void onFrame(GatewayFrame frame) {
        if (frame.hasGatewayId()) {
            gatewayId = frame.getGatewayId();
            incarnation = gatewayId - frame.getGatewayIndex();
            owner.addConnection(this);
            isRegistered = true;
        }
        for (PoolSubscription pool : frame.getSubscriptionsList()) {
            Subscriber subscriber = owner.dispatcher.subscribe(this, pool);
            subscribersByPoolId.put(pool.getPoolId(), subscriber);
            owner.catalogWatches.addSubscriber(subscriber);
        }
        for (Pull pull : frame.getPullsList()) {
            var pendingPull = new PendingPull(owner.dispatcher, getSubscriber(pull.getPoolId()), pull);
            pullsById.put(pull.getPullId(), pendingPull);
            owner.dispatcher.addPull(pendingPull);
        }
        for (Recall recall : frame.getRecallsList()) {
            PendingPull pull = pullsById.get(recall.getPullId());
            if (pull != null && recall.getIsSessionEnded()) pull.withdraw();
            else if (pull != null) pull.recall();
        }
        for (CreditOffer offer : frame.getCreditOffersList()) {
            owner.dispatcher.recordOffer(getSubscriber(offer.getPoolId()), offer);
        }
        for (long poolId : frame.getCongestedPoolIdsList())
            getSubscriber(poolId).subscription.announcer.recordCongestion();
        for (PollOffer offer : frame.getPollOffersList()) {
            owner.dispatcher.pollTurns.setWaitingPollCount(getSubscriber(offer.getPoolId()), offer.getPollCount());
        }
        owner.context.writers.readFields(frame.getRequests(), input -> owner.handleCalls(input, this));
        for (long sessionId : frame.getInterruptedSessionIdsList()) owner.addInterruptedSession(sessionId);
        for (Probe probe : frame.getProbesList()) {
            Subscriber subscriber = getSubscriber(probe.getPoolId());
            boolean hasTasks = probe.getOverdueSessionId() == 0
                    ? subscriber.subscription.answerProbe(subscriber)
                    : hasTasksForOverduePoll(subscriber, probe.getOverdueSessionId());
            OwnerFrame.Builder answer = append().addAnsweredProbeIds(probe.getProbeId());
            if (hasTasks) answer.addProbeIdsWithTasks(probe.getProbeId());
            if (!probe.getShardsList().stream().allMatch(owner::isShardOpen)
                    || (probe.getAwaitsPoolShards() && !owner.catalogWatches.isComplete(subscriber))
                    || probe.getSessionIdsList().stream().anyMatch(owner::maySendNotice))
                answer.addIncompleteProbeIds(probe.getProbeId());
            for (int index = 0; index < probe.getShardsCount(); index++) addSplitCounts(probe.getShards(index), answer);
        }
        for (long poolId : frame.getClosedPoolIdsList()) {
            unsubscribe(requireNonNull(subscribersByPoolId.remove(poolId)));
        }
        for (long sessionId : frame.getResumedSessionIdsList()) owner.reportMovedSession(sessionId, this);
        if (frame.hasUnreachablePeers()) {
            unreachablePeers = frame.getUnreachablePeers().getIncarnationsList();
            owner.updateUnreachablePeers();
        }
        for (long id : frame.getAbandonedEnqueueIdsList()) {
            Runnable abandonWait = abandonActionsByWaitId.get(id);
            if (abandonWait != null) abandonWait.run();
            else owner.admissionControl.abandonEnqueue(id);
        }
        if (frame.getPing()) append();
    }

    private void addSplitCounts(int shardId, OwnerFrame.Builder answer) {
        Shard shard = owner.findOpenShard(shardId);
        if (shard == null) return;
        for (Split split : shard.splits.listSplits()) {
            long groupId = split.group.getGroupId();
            int otherSplitCount = answer.getSplitCountsByGroupIdOrDefault(groupId, 0);
            answer.putSplitCountsByGroupId(groupId, Math.max(otherSplitCount, GroupSplits.countSplits(split.group)));
        }
    }

    @Override
    public void setAbandonAction(ShardCall call, @Nullable Runnable action) {
        long id = AdmissionControl.getEnqueueId(call.id, call.callId);
        if (action == null) abandonActionsByWaitId.remove(id);
        else abandonActionsByWaitId.put(id, action);
    }

    @Override
    public void onClosed() {
        close();
    }

    void close() {
        writer.close();
        List.copyOf(abandonActionsByWaitId.values()).forEach(Runnable::run);
        List.copyOf(pullsById.values()).forEach(PendingPull::withdraw);
        subscribersByPoolId.values().forEach(this::unsubscribe);
        subscribersByPoolId.clear();
        if (isRegistered) owner.removeConnection(gatewayId);
        isRegistered = false;
    }

    private void unsubscribe(Subscriber subscriber) {
        owner.dispatcher.unsubscribe(subscriber);
        owner.catalogWatches.removeSubscriber(subscriber);
    }

    private Subscriber getSubscriber(long poolId) {
        return requireNonNull(subscribersByPoolId.get(poolId));
    }

    /** A query's large answer is not added to a full link. The gateway repeats a request whose outcome is in doubt. */
    @Override
    public void sendResponse(ShardResponse result) {
        Response answer = result.getResponse();
        boolean isQuery = answer.hasExtendLease()
                || answer.hasListTasks()
                || answer.hasGetOrderingKey()
                || answer.hasGetTask()
                || result.hasFeedPage()
                || result.getQueuesCount() > 1;
        ShardResponse response =
                isQuery && result.getSerializedSize() > MemoryBudget.SMALL_MESSAGE_BYTES && !isWritable()
                        ? ShardResponse.newBuilder()
                                .setId(result.getId())
                                .setRejection(ShardResponse.Rejection.IN_DOUBT)
                                .build()
                        : result;
        appendEncoded(RESPONSES).writeDelimitedMessage(response);
    }

    @Override
    public void sendEncodedResponses(byte[] bytes, int offset, int length) {
        appendEncoded(RESPONSES).writeRawBytes(bytes, offset, length);
    }
}
