package io.fenceq.store.raft.consensus.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus;
import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus.Condition;
import io.fenceq.store.raft.consensus.ConsensusProto.Position;
import io.fenceq.store.raft.consensus.ReplicatedStateMachine;
import io.fenceq.store.raft.consensus.common.Positions;
import io.fenceq.store.raft.consensus.disk.CorruptDataException;
import io.fenceq.store.raft.consensus.node.GroupContext;
import io.fenceq.store.raft.consensus.recovery.RecoveryStorage;
import io.fenceq.store.raft.consensus.recovery.VoteState;
import java.io.Closeable;
import java.io.IOException;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds a group's {@link GroupStorage}, or the fact that it is damaged. The getters may be called on any thread. */
public final class ReplicaFiles implements RecoveryStorage, Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaFiles.class);

    private final GroupContext context;
    private final ReplicatedStateMachine<?> stateMachine;
    private volatile Position stateEntry;
    private boolean isStateConflicting;

    /** Null while the files are damaged. */
    private volatile @Nullable GroupStorage storage;

    public ReplicaFiles(GroupContext context, ReplicatedStateMachine<?> stateMachine) throws IOException {
        this.context = context;
        this.stateMachine = stateMachine;
        stateEntry = stateMachine.getPosition().lastEntry();
        try {
            storage = new GroupStorage(context, stateMachine.getAppliedIndex(), stateMachine.getPosition());
        } catch (CorruptDataException e) {
            isStateConflicting = e instanceof ConflictingStateException;
            LOG.error("Group {}: {}. The log will be restored from intact replicas", context.group(), e.getMessage());
        }
    }

    /** Requires that the files are not damaged. */
    public GroupStorage getStorage() {
        return requireNonNull(storage);
    }

    @Override
    public @Nullable VoteState findVotes() {
        GroupStorage current = storage;
        return current == null ? null : current.getVotes();
    }

    @Override
    public GroupStatus.Builder createStatus() {
        GroupStorage current = storage;
        GroupStatus.Builder status =
                current == null ? GroupStatus.newBuilder().setCondition(Condition.DAMAGED) : current.createStatus();
        return status.setStateEntry(stateEntry);
    }

    public Position getDurableProgress() {
        GroupStorage current = storage;
        return current == null ? Positions.ZERO : current.getDurableProgress();
    }

    /** Returns the members of the last configuration, and during a change also the old ones. */
    public Set<String> getAllMembers() {
        GroupStatus.Builder status = createStatus();
        return ImmutableSet.<String>builder()
                .addAll(status.getMembersList())
                .addAll(status.getOldMembersList())
                .build();
    }

    @Override
    public void discardState() throws IOException {
        stateMachine.discardState();
        stateEntry = Positions.ZERO;
        isStateConflicting = false;
    }

    @Override
    public void discardFiles() throws IOException {
        if (isStateConflicting) discardState();
        close();
        GroupStorage.deleteFiles(context);
        storage = new GroupStorage(context, stateMachine.getAppliedIndex(), stateMachine.getPosition());
    }

    @Override
    public void close() throws IOException {
        GroupStorage current = storage;
        if (current != null) current.close();
    }
}
