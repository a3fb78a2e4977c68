package io.fenceq.core.shard;

import static io.fenceq.core.common.Context.MILLISECOND;

import com.google.protobuf.ByteString;
import io.fenceq.core.call.AnswerRun;
import io.fenceq.core.call.ShardCall;
import io.fenceq.core.common.GroupSplits;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.lease.Tenure;
import io.fenceq.core.proto.ChangeRecord;
import io.fenceq.core.proto.GroupRecord;
import io.fenceq.core.proto.LazyQueue;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.core.proto.ShardResponse.Rejection;
import io.fenceq.core.shard.operation.TimedOperation;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.core.shard.row.ChangeRow;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.wire.FieldWriter;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An operation that answers a gateway's request exactly once. */
public abstract class RequestOperation extends TimedOperation {
    public final Shard shard;
    public final ShardRequest request;
    protected final ShardCall call;

    private @Nullable ChangeRow ownChange;

    public RequestOperation(Shard shard, ShardCall call) {
        super(shard.operations);
        this.shard = shard;
        this.call = call;
        request = call.request;
        call.setTenure(shard.tenure.getTenureEpoch(), shard.dataLoss.getHistoryId());
    }

    /** The shard is open. */
    public void start() {
        shard.operations.startWithTimeout(this);
    }

    /** Returns whether {@code storedCallId} was stored by an earlier try of the call {@code callId}. */
    public final boolean isOwnEffect(int storedCallId, int callId) {
        return call.isInDoubt && storedCallId == callId;
    }

    /** Like {@link #requireChange}, but a change whose change_id another change has used gets a row of its own. */
    public final @Nullable ChangeRow requireOwnChange() {
        ChangeRow change = requireChange(request.getChangeId());
        ChangeRecord outcome = change == null ? null : change.getOutcome();
        ByteString exactId = request.getExactChangeId();
        boolean isOtherChange = outcome != null
                && !outcome.getExactChangeId().isEmpty()
                && !outcome.getExactChangeId().equals(exactId);
        ownChange = isOtherChange ? requireChange(exactId) : change;
        return ownChange;
    }

    /** Repeats the refusal of an earlier copy of the change. Returns false if there is none. Its row is loaded. */
    public final boolean answerIfRefused() {
        ChangeRecord outcome = ownChange == null ? null : ownChange.getOutcome();
        if (outcome == null || !outcome.hasProblem()) return false;
        replyAfterCommit(Response.newBuilder().setProblem(outcome.getProblem()));
        return true;
    }

    public final void recordChange(ChangeRow change, ChangeRecord.Builder outcome) {
        change.setOutcome(outcome.setExactChangeId(request.getExactChangeId()));
    }

    /** Answers once everything decided so far is committed, which also proves that no other owner has taken over. */
    public final void replyAfterCommit(ShardResponse.Builder response) {
        shard.tenure.afterCommit(new Tenure.CommitCallback() {
            @Override
            public void onCommitted() {
                replyNow(response);
            }

            @Override
            public void onAbandoned(boolean wasSent) {
                call.onAbandoned(wasSent);
            }
        });
    }

    public final void replyAfterCommit(Response.Builder response) {
        // The ID saves the gateway from rebuilding the response.
        replyAfterCommit(ShardResponse.newBuilder().setResponse(response.setId(call.clientRequestId)));
    }

    /** Like {@link #replyAfterCommit(Response.Builder)}, without a message object. See {@link ShardCall#writeResponse}. */
    protected final void replyAfterCommit(int resultFieldNumber, Consumer<FieldWriter> resultWriter) {
        call.writeResponse(shard.tenure.beginOutput(), resultFieldNumber, resultWriter);
        AnswerRun.answerAfterCommit(shard.tenure, call);
    }

    /** A final refusal becomes the outcome of the operation's {@linkplain #requireOwnChange change}, unless that has one. */
    public final void failAfterCommit(ErrorCode code, String detail) {
        Problem problem = Problems.create(code, detail);
        if (ownChange != null && ownChange.isLoaded() && ownChange.getOutcome() == null && !problem.getRetryable())
            recordChange(ownChange, ChangeRecord.newBuilder().setProblem(problem));
        replyAfterCommit(Response.newBuilder().setProblem(problem));
    }

    /** Only for an answer that no later owner can contradict. */
    public final void replyNow(ShardResponse.Builder response) {
        if (response.getQueuesCount() > 0) response.addAllSeenHistoryIds(request.getSeenHistoryIdsList());
        call.answer(response);
    }

    /** Only for a retryable error of an operation that changed nothing. */
    public final void failNow(ErrorCode code, String detail) {
        replyNow(ShardResponse.newBuilder().setResponse(Problems.createResponse(code, detail)));
    }

    public final void reject(Rejection rejection) {
        replyNow(ShardResponse.newBuilder().setRejection(rejection));
    }

    /** Returns the partition of the request's queue, or null if the operation is waiting or has been rejected. */
    public final @Nullable QueuePartition requirePartitionOrReject() {
        QueuePartition partition = requirePartition(request.getQueueIds(0));
        if (!partition.isLoaded()) return null;
        if (openPartition(partition)) return partition;
        if (!isWaiting()) reject(Rejection.PARTITION_OUTDATED);
        return null;
    }

    /**
     * Creates a loaded partition that is absent and lazy. Returns whether it accepts tasks: one that is being deleted may
     * belong to an earlier queue of the same name. The request's route and the partition must also have the latest split that
     * the shard knows, so no owner serves a key for a gateway that would not have asked the key's present partition.
     * Also returns false if the operation must wait for the group's feed.
     */
    public final boolean openPartition(QueuePartition partition) {
        QueueDescriptor queue = partition.isAbsent() ? findLazyQueue(partition.getQueueId()) : null;
        if (queue != null && hasPartitionInShard(queue.getGroup())) {
            if (!shard.feeds.cache.requireFeed(this, queue.getGroup().getGroupId())) return false;
            partition.create(queue);
        }
        if (!partition.acceptsTasks()) return false;
        GroupRecord group = partition.getDescriptor().getGroup();
        shard.adoptSplit(group);
        // A request that names no group was not routed by a key, or to all partitions of a queue.
        return call.groupId == 0
                || (call.splitCount == GroupSplits.countSplits(group) && !shard.splits.isOutdated(group));
    }

    /** A next step can name a queue whose descriptor lacks the split that has brought its task here. */
    private boolean hasPartitionInShard(GroupRecord group) {
        return GroupSplits.getPartitionIndex(group, shard.getId(), shard.context.layout.getShardCount())
                < group.getPartitionCount();
    }

    @Override
    public final @Nullable QueueDescriptor findLazyQueue(long queueId) {
        for (LazyQueue queue : request.getLazyQueuesList()) {
            if (queue.getQueueId() == queueId && !shard.dataLoss.isBeforeLoss(queue)) {
                return RowValues.parseValue(
                        QueueDescriptor.parser(), queue.getEncodedQueue().toByteArray());
            }
        }
        return null;
    }

    @Override
    protected final boolean isPastDeadline() {
        return shard.context.getNanos() / MILLISECOND > call.deadlineMillis;
    }

    @Override
    protected final void onAborted() {
        reject(Rejection.NOT_OWNER);
    }

    @Override
    protected final void onTimedOut() {
        failNow(ErrorCode.UNAVAILABLE, "the store did not answer a read of shard " + shard.getId() + " in time");
    }
}
