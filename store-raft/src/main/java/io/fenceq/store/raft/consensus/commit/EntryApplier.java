package io.fenceq.store.raft.consensus.commit;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.LeaderChangeContext;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import io.fenceq.store.raft.consensus.ConsensusProto.Position;
import io.fenceq.store.raft.consensus.ReplicatedStateMachine;
import io.fenceq.store.raft.consensus.StatePosition;
import io.fenceq.store.raft.consensus.catchup.OnDemandSnapshots;
import io.fenceq.store.raft.consensus.common.IoAction;
import io.fenceq.store.raft.consensus.common.Positions;
import io.fenceq.store.raft.consensus.disk.Disk;
import io.fenceq.store.raft.consensus.election.Leadership;
import io.fenceq.store.raft.consensus.node.GroupContext;
import io.fenceq.store.raft.consensus.storage.GroupStorage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes the Raft library's events to the state machine, one at a time; see {@code LibraryQueue}. */
public final class EntryApplier<R> extends StateMachineAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(EntryApplier.class);

    private final GroupContext context;
    private final GroupStorage storage;
    private final ReplicatedStateMachine<R> stateMachine;
    private final Leadership leadership;
    private final StateChecksums checksums;
    private final EntryReader entryReader = new EntryReader();
    private volatile long appliedIndex;

    public EntryApplier(
            GroupContext context,
            GroupStorage storage,
            ReplicatedStateMachine<R> stateMachine,
            Leadership leadership,
            StateChecksums checksums) {
        this.context = context;
        this.storage = storage;
        this.stateMachine = stateMachine;
        this.leadership = leadership;
        this.checksums = checksums;
    }

    /** Returns {@link ConsensusProto.GroupStatus#getAppliedIndex}. May be called on any thread. */
    public long getAppliedIndex() {
        return appliedIndex;
    }

    @Override
    public void onApply(Iterator entries) {
        try {
            while (entries.hasNext()) {
                recordCommittedEntry(Positions.of(entries.getTerm(), entries.getIndex()));
                applyEntry(entries.getIndex(), entries.getData(), entries.done());
                appliedIndex = entries.getIndex();
                entries.next();
            }
        } catch (RuntimeException | Error e) {
            context.onFatalError()
                    .accept(new IOException("Applying log entry " + entries.getIndex() + " failed: " + e, e));
            throw e;
        }
    }

    private void recordCommittedEntry(Position entry) {
        Position stateEntry = stateMachine.getPosition().lastEntry();
        if (Positions.areInConflict(entry, stateEntry)) {
            throw new IllegalStateException("The state has applied entry " + Positions.format(stateEntry)
                    + ", but the group has committed " + Positions.format(entry));
        }
        storage.recordCommittedEntry(entry);
        if (entry.getIndex() > stateEntry.getIndex()) {
            Position storedEntry = storage.getLastEntry();
            // Entries of another term may still have to be replaced on the disk.
            long storedIndex =
                    storedEntry.getTerm() == entry.getTerm() ? Math.min(storedEntry.getIndex(), entry.getIndex()) : 0;
            stateMachine.setPosition(new StatePosition(entry, storedIndex));
        }
    }

    private void applyEntry(long index, ByteBuffer entry, @Nullable Closure done) {
        // The state is ahead of the library's position after a restart, and after a checkpoint was restored.
        if (done != null && index <= stateMachine.getConsistentIndex()) {
            throw new IllegalStateException("The state is at index " + stateMachine.getConsistentIndex()
                    + ", beyond this new entry, so a majority of the replicas has lost committed entries");
        }
        if (index <= stateMachine.getAppliedIndex()) {
            return;
        }
        byte type = entry.get(entry.position());
        switch (type) {
            case ProposalBatcher.COMMANDS_ENTRY, ProposalBatcher.COMPRESSED_ENTRY -> applyCommands(index, entry, done);
            case ProposalBatcher.CHECKSUM_ENTRY -> startChecksum(index, done);
            default -> throw new IllegalStateException("Entry type " + type + " is from a newer release");
        }
    }

    private void applyCommands(long index, ByteBuffer entry, @Nullable Closure done) {
        @SuppressWarnings("unchecked") // Only this group's batcher creates batches.
        ProposalBatcher<R>.Batch batch =
                done instanceof ProposalBatcher<?>.Batch ? (ProposalBatcher<R>.Batch) done : null;
        if (batch == null) {
            entryReader.visitCommands(entry, stateMachine::applyCommand);
        } else {
            for (ByteBuffer command : batch.commands) batch.addResult(stateMachine.applyCommand(command.duplicate()));
        }
        stateMachine.finishEntry(index);
        if (batch != null) {
            batch.run(Status.OK());
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The callback handles both outcomes.
    private void startChecksum(long index, @Nullable Closure done) {
        stateMachine.finishEntry(index);
        CompletableFuture<Long> result = checksums.getChecksum(index);
        stateMachine.computeChecksum().whenComplete((checksum, failure) -> {
            if (failure == null) {
                result.complete(checksum);
            } else {
                result.completeExceptionally(failure);
                context.onFatalError().accept(failure);
            }
        });
        if (done instanceof StateChecksums.IndexClosure closure) {
            closure.index.complete(index);
        }
    }

    @Override
    public void onSnapshotSave(SnapshotWriter writer, Closure done) {
        SnapshotMeta snapshot = writer.getCurrentMeta();
        // The state machine does not see configuration entries.
        if (stateMachine.getAppliedIndex() < snapshot.getLastIncludedIndex()) {
            recordCommittedEntry(Positions.of(snapshot.getLastIncludedTerm(), snapshot.getLastIncludedIndex()));
            stateMachine.finishEntry(snapshot.getLastIncludedIndex());
        }
        CompletableFuture<Void> flush = stateMachine.flushStateLazily();
        IoAction save = () -> {
            flush.join();
            storage.saveSnapshot(snapshot);
        };
        Status failure = new Status(RaftError.ECANCELED, "The snapshot was not saved");
        String description = "Flushing the state of group " + context.group();
        if (!context.tryRunOnWorker(
                () -> done.run(save.runOrReport(description, context.onFatalError()) ? Status.OK() : failure))) {
            done.run(failure);
        }
    }

    @Override
    public boolean onSnapshotLoad(SnapshotReader reader) {
        Path directory = ((OnDemandSnapshots.Reader) reader).getCheckpointDirectory();
        if (directory == null) {
            return true; // At the start, the state machine has opened its own durable state.
        }
        IoAction restore = () -> {
            storage.saveCheckpointIndex(Long.MAX_VALUE);
            stateMachine.restoreCheckpoint(directory);
            storage.saveCheckpointIndex(stateMachine.getPosition().storedIndex());
            long appliedIndex = stateMachine.getAppliedIndex();
            if (appliedIndex < reader.load().getLastIncludedIndex()) {
                throw new IOException("its index " + appliedIndex + " is before "
                        + reader.load().getLastIncludedIndex());
            }
            storage.saveSnapshot(reader.load());
            Disk.deleteDirectory(directory);
            LOG.info("Group {}: restored a checkpoint at index {}", context.group(), appliedIndex);
        };
        return restore.runOrReport("Restoring the checkpoint from " + reader.getPath(), context.onFatalError());
    }

    @Override
    public void onLeaderStart(long term) {
        leadership.setLeader(context.getNodeName(), term);
    }

    @Override
    public void onLeaderStop(Status status) {
        LOG.info("Group {}: no longer the leader: {}", context.group(), status.getErrorMsg());
        leadership.clearLeader();
    }

    @Override
    public void onStartFollowing(LeaderChangeContext change) {
        leadership.setLeader(change.getLeaderId().getIp(), change.getTerm());
    }

    @Override
    public void onStopFollowing(LeaderChangeContext change) {
        leadership.clearLeader();
    }

    @Override
    public void onError(RaftException error) {
        context.onFatalError()
                .accept(new IOException("Group " + context.group() + " failed: " + error.getStatus(), error));
    }
}
