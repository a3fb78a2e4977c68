package io.fenceq.store.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import io.fenceq.store.DataLossMarker;
import io.fenceq.store.LayoutRow;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.Seals;
import io.fenceq.store.SlotStore;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.move.ShardHistory;
import io.fenceq.store.raft.codec.WriteCodec;
import io.fenceq.store.raft.consensus.ProposalCallback;
import io.fenceq.store.raft.consensus.ProposalFailure;
import io.fenceq.store.raft.consensus.host.ConsensusHost;
import io.fenceq.store.raft.consensus.recovery.RecoveryState;
import io.fenceq.store.raft.state.GroupStateMachine;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the steps of {@code store recover} in a node with {@code --single-replica} whose directory is a copy. That option
 * accepts in advance that a copy may be outdated. Any other loss waits for the command, and so does one of several replica sets.
 */
final class SingleReplicaRecovery implements AutoCloseable {
    private static final long POLL_INTERVAL_MILLIS = 20;
    private static final Logger LOG = LoggerFactory.getLogger(SingleReplicaRecovery.class);

    private final StoreNodeOptions options;
    private final RecoveryLock lock;
    private final ConsensusHost<List<WriteResult>> consensus;
    private final List<GroupStateMachine> states;
    private final StoreLayout layout;
    private final Thread thread;

    SingleReplicaRecovery(
            StoreNodeOptions options,
            RecoveryLock lock,
            ConsensusHost<List<WriteResult>> consensus,
            List<GroupStateMachine> states,
            StoreLayout layout,
            Consumer<Throwable> onFatalError) {
        this.options = options;
        this.lock = lock;
        this.consensus = consensus;
        this.states = states;
        this.layout = layout;
        thread = new Thread(() -> runOrReport(onFatalError), "fenceq-store-recovery");
    }

    /** Also finishes a recovery that an earlier process began. Does nothing if none is needed. */
    void start() {
        if (lock.isLocked() || hasCopy()) thread.start();
    }

    private void runOrReport(Consumer<Throwable> onFatalError) {
        try {
            recoverGroups();
        } catch (InterruptedException e) {
            // The node is closing. Its next start finds the lock or the copy.
        } catch (IOException | RuntimeException e) {
            if (!Thread.currentThread().isInterrupted()) onFatalError.accept(e);
        }
    }

    private void recoverGroups() throws IOException, InterruptedException {
        waitForEveryGroup(
                group -> consensus.getRecoveryState(group).isAdmitted() || consensus.findMajorityLoss(group) != null);
        if (!matchesEveryGroup(this::canContinueAlone)) return;
        if (hasCopy()) lock.setLocked(true);
        consensus.acceptMajorityLoss();
        waitForEveryGroup(group -> consensus.getLog(group).isLeader());
        if (!lock.isLocked()) return;
        // The other sets have queues to pause too, and after a change only all of them tell where the shards are.
        if (options.replicaSet().count() > 1 || hasStoredLayout()) {
            LOG.warn(
                    "The directory is a copy, and its store has or had further replica sets; run `fenceq store recover`");
            return;
        }
        for (int group = 0; group < states.size(); group++) {
            while (!tryMarkShards(group)) Thread.sleep(POLL_INTERVAL_MILLIS);
        }
        var store = new LocalSlotStore();
        for (int shard = 0; shard < layout.getShardCount(); shard++) {
            LeaseRecord lease =
                    requireNonNull(states.get(layout.getGroup(shard)).findLease(shard));
            if (!Seals.isDropped(lease)) options.queuePauser().pauseQueues(store, shard, lease, lease.lastSequence());
        }
        lock.setLocked(false);
        LOG.warn("The directory is a copy, which may lack confirmed tasks, so every queue is paused."
                + " Enqueue any lost tasks again, and then run `fenceq backup resume --address ...`");
    }

    private boolean hasStoredLayout() throws InterruptedException {
        var get = new ReadOperation.Get(LayoutRow.SLOT, Long.MAX_VALUE, 0, List.of(LayoutRow.createKey()));
        return ((ReadResult.Values) readRows(0, get)).values().get(0) != null;
    }

    private ReadResult readRows(int group, ReadOperation operation) throws InterruptedException {
        ReadResult result;
        while ((result = states.get(group).read(operation)) == null) Thread.sleep(POLL_INTERVAL_MILLIS);
        return result;
    }

    private boolean hasCopy() {
        return IntStream.range(0, states.size()).anyMatch(consensus::isCopy);
    }

    private boolean canContinueAlone(int group) {
        return consensus.getMembers(group).equals(List.of(options.nodeName()))
                && (consensus.isCopy(group) || consensus.getRecoveryState(group) == RecoveryState.INTACT);
    }

    /** Returns whether every shard of {@code group} has committed a {@link DataLossMarker}. */
    private boolean tryMarkShards(int group) throws IOException, InterruptedException {
        long owner = new SecureRandom().nextLong(1, Long.MAX_VALUE);
        long clockEpoch = LeaseRecord.deriveEpochFromClock(System.currentTimeMillis());
        List<WriteOperation> operations = new ArrayList<>();
        for (int shard = 0; shard < layout.getShardCount(); shard++) {
            if (layout.getGroup(shard) != group) continue;
            LeaseRecord lease = requireNonNull(states.get(group).findLease(shard));
            ShardHistory history = ShardHistory.readHistory(operation -> readRows(group, operation), shard, lease);
            // An interrupted `store replica-sets --add` has dropped the slot.
            if (history == null) continue;
            operations.addAll(
                    history.createMarkerOperations(shard, lease, owner, Math.max(clockEpoch, lease.epoch() + 2)));
        }
        if (operations.isEmpty()) return true;
        return tryWrite(group, operations)
                .filter(results -> results.stream().noneMatch(WriteResult.Fenced.class::isInstance))
                .isPresent();
    }

    /** Returns no results if the outcome is unknown. */
    private Optional<List<WriteResult>> tryWrite(int group, List<WriteOperation> operations)
            throws InterruptedException {
        ByteBuf command = Unpooled.buffer();
        WriteCodec.encodeRequest(operations, command);
        BlockingQueue<Optional<List<WriteResult>>> outcome = new LinkedBlockingQueue<>();
        consensus.getLog(group).proposeCommand(command.nioBuffer(), new ProposalCallback<>() {
            @Override
            public void onApplied(List<WriteResult> results) {
                outcome.add(Optional.of(List.copyOf(results)));
            }

            @Override
            public void onFailed(ProposalFailure failure) {
                outcome.add(Optional.empty());
            }
        });
        return outcome.take();
    }

    private void waitForEveryGroup(IntPredicate condition) throws InterruptedException {
        while (!matchesEveryGroup(condition)) Thread.sleep(POLL_INTERVAL_MILLIS);
    }

    private boolean matchesEveryGroup(IntPredicate condition) {
        return IntStream.range(0, states.size()).allMatch(condition);
    }

    @Override
    public void close() {
        thread.interrupt();
        Uninterruptibles.joinUninterruptibly(thread);
    }

    /** The node's own groups, without the recovery lock. */
    private final class LocalSlotStore implements SlotStore {
        @Override
        public StoreLayout getLayout() {
            return layout;
        }

        @Override
        public void adoptLayout(StoreLayout newLayout) {
            throw new UnsupportedOperationException("a node reaches only its own replica set");
        }

        @Override
        public List<WriteResult> write(int group, List<WriteOperation> operations) throws InterruptedException {
            while (true) {
                Optional<List<WriteResult>> results = tryWrite(group, operations);
                if (results.isPresent()) return results.orElseThrow();
                Thread.sleep(POLL_INTERVAL_MILLIS);
            }
        }

        @Override
        public List<ReadResult> read(int group, List<ReadOperation> operations) throws InterruptedException {
            List<ReadResult> results = new ArrayList<>();
            for (ReadOperation operation : operations) results.add(readRows(group, operation));
            return results;
        }

        @Override
        public boolean isSpaceLow(int group) {
            return false;
        }
    }
}
