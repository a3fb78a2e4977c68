package io.fenceq.store.raft.server;

import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.WriteResult;
import io.fenceq.store.raft.codec.WriteCodec;
import io.fenceq.store.raft.consensus.ProposalCallback;
import io.fenceq.store.raft.consensus.ProposalFailure;
import io.fenceq.store.raft.consensus.ReplicatedLog;
import io.fenceq.store.raft.rpc.NodeState;
import io.fenceq.store.raft.rpc.NodeStatus.GroupStatus;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** This node's replica of one store group. */
public record GroupReplica(
        ReplicatedLog<List<WriteResult>> log,
        StateReader state,
        LongSupplier appliedIndex,
        IntPredicate isShardOfGroup) {
    /** Reads the local state, from any thread. */
    public interface StateReader {
        /**
         * Returns null if the operation's minSequence is not applied.
         *
         * @throws IllegalStateException if the state has failed or is closed
         */
        @Nullable
        ReadResult read(ReadOperation operation, boolean mayReadFiles);
    }

    /** Consumes a group index from {@code request}. */
    static GroupReplica readGroup(ByteBuf request, List<GroupReplica> groups) {
        int group = request.readInt();
        if (group < 0 || group >= groups.size()) {
            throw new IllegalArgumentException("group must be 0 to " + (groups.size() - 1) + ": " + group);
        }
        return groups.get(group);
    }

    /** Returns the term in which this replica leads the group, or {@link NodeState#NOT_LEADER}. */
    long getLeaderTerm() {
        // The term changes on another thread; equal values on both sides of isLeader() belong to that leadership.
        long term = log.getTerm();
        return log.isLeader() && log.getTerm() == term ? term : NodeState.NOT_LEADER;
    }

    /** Completes once a write without operations is applied, which proves that this replica still led the group. */
    CompletableFuture<Boolean> commitEmptyWrite() {
        CompletableFuture<Boolean> applied = new CompletableFuture<>();
        ByteBuf command = Unpooled.buffer();
        WriteCodec.encodeRequest(List.of(), command);
        log.proposeCommand(command.nioBuffer(), new ProposalCallback<>() {
            @Override
            public void onApplied(List<WriteResult> results) {
                applied.complete(true);
            }

            @Override
            public void onFailed(ProposalFailure failure) {
                applied.completeExceptionally(new IOException(failure.name()));
            }
        });
        return applied;
    }

    GroupStatus createStatus(List<String> replicaNames, @Nullable String majorityLoss) {
        return new GroupStatus(
                log.isLeader(),
                log.getTerm(),
                log.getLeaderName(),
                appliedIndex.getAsLong(),
                log.canServeReads(),
                log.getCatchUpStatus(),
                replicaNames,
                majorityLoss);
    }
}
