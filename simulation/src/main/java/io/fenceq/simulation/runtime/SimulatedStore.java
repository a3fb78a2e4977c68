package io.fenceq.simulation.runtime;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.fenceq.store.LayoutCodec;
import io.fenceq.store.LayoutRow;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Member;
import io.fenceq.store.MembershipView;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.ShardLocation;
import io.fenceq.store.Store;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.memory.InMemoryState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A store with every behavior that {@link Store} permits: writes are reordered, duplicated, dropped or applied long after
 * their timeout, and reads are delayed or served by a replica that lags. Its name in the network is {@link #NAME}.
 */
public final class SimulatedStore {
    public static final String NAME = "store";
    public static final long TIMEOUT_NANOS = Scheduler.SECOND;

    /** Lets a scenario take over requests. It returns true to hold one, which reaches the store when it is run. */
    public interface Interceptor<O> {
        boolean hold(String nodeName, List<O> operations, Runnable delivery);
    }

    private static final long MAX_LATE_WRITE_NANOS = 15 * Scheduler.SECOND;
    private static final int MAX_REPLICA_LAG = 64;

    private final Scheduler scheduler;
    private final Network network;
    private final Map<String, String> localSlowReasonsByNodeName = new HashMap<>();
    private final StoreLayout initialLayout;
    private final InMemoryState leader = new InMemoryState();
    private final InMemoryState follower = new InMemoryState();
    private final ArrayDeque<WriteOperation> unreplicatedWrites = new ArrayDeque<>();
    private final List<WriteOperation> appliedWrites = new ArrayList<>();
    private final List<Connection> connections = new ArrayList<>();
    private final SimulatedMembership membership;
    private final Set<String> evictedNames = new HashSet<>();
    private final BitSet unavailableGroups = new BitSet();
    private Consumer<WriteOperation.Commit> commitListener = commit -> {};
    private Interceptor<WriteOperation> writeInterceptor = (nodeName, operations, delivery) -> false;
    private Interceptor<ReadOperation> readResultInterceptor = (nodeName, operations, delivery) -> false;
    private Function<String, List<Integer>> nearGroupsByNodeName = nodeName -> List.of();
    private final Map<Integer, Integer> stateKeysByShard = new HashMap<>();
    private @Nullable SimulatedCopies copies;
    private double faultRate;
    private boolean isSpaceLow;
    private boolean hasHistory = true;
    private long uncertainWriteCount;

    public SimulatedStore(Scheduler scheduler, Network network, int shardCount, int groupCount) {
        this.scheduler = scheduler;
        this.network = network;
        initialLayout = StoreLayout.createRoundRobin(1, groupCount, shardCount);
        this.membership = new SimulatedMembership(scheduler, this::pushView);
    }

    public Store connect(Node node) {
        var connection = new Connection(node);
        connections.add(connection);
        node.addExitListener(connection::close);
        return connection;
    }

    public StoreLayout getLayout() {
        return Objects.requireNonNullElse(membership.getView().layout(), initialLayout);
    }

    /** Requires the history. */
    public SimulatedCopies enableMoves() {
        copies = new SimulatedCopies(initialLayout, scheduler.getRandom().nextInt(1, 1_000_000));
        for (WriteOperation write : appliedWrites)
            copies.applyRequest(initialLayout.getGroup(write.shard()), List.of(write));
        return copies;
    }

    /** Returns the lease of the slot in which a broker has last acquired {@code shard}. */
    public LeaseRecord getLease(int shard) {
        return leader.getLease(stateKeysByShard.getOrDefault(shard, shard));
    }

    /** Its shards are those that have not moved. */
    public InMemoryState getState() {
        return leader;
    }

    /** Returns every write that has reached the store, in order. */
    public List<WriteOperation> getAppliedWrites() {
        return appliedWrites;
    }

    /** Keeps neither past writes nor a lagging replica. Call it before the first write. */
    public void disableHistory() {
        hasHistory = false;
    }

    public void replayWrites(List<WriteOperation> writes) {
        applyWrites("restore", writes);
    }

    public long getUncertainWriteCount() {
        return uncertainWriteCount;
    }

    /** {@code commitListener} receives each commit right after its mutations are applied. */
    public void setCommitListener(Consumer<WriteOperation.Commit> commitListener) {
        this.commitListener = commitListener;
    }

    public void setWriteInterceptor(Interceptor<WriteOperation> writeInterceptor) {
        this.writeInterceptor = writeInterceptor;
    }

    /** The interceptor holds the result of a read, which has already taken its view. */
    public void setReadResultInterceptor(Interceptor<ReadOperation> readResultInterceptor) {
        this.readResultInterceptor = readResultInterceptor;
    }

    public void setNearGroups(Function<String, List<Integer>> nearGroupsByNodeName) {
        this.nearGroupsByNodeName = nearGroupsByNodeName;
    }

    /** Sets why the store node beside the broker {@code nodeName} is slow; {@code reason} is empty if it is not. */
    public void setLocalSlowReason(String nodeName, String reason) {
        localSlowReasonsByNodeName.put(nodeName, reason);
    }

    /** Sets the fraction of requests that suffer a fault. */
    public void setFaultRate(double faultRate) {
        this.faultRate = faultRate;
    }

    /** An unavailable group drops all requests, as during an election. Group 0 also holds the membership. */
    public void setGroupAvailable(int group, boolean isAvailable) {
        unavailableGroups.set(group, !isAvailable);
    }

    public void setSpaceLow(boolean isSpaceLow) {
        this.isSpaceLow = isSpaceLow;
    }

    /** An evicted member is removed and its heartbeats are lost, as with a wrong failure detector. Its writes arrive. */
    public void setMemberEvicted(String name, boolean isEvicted) {
        if (isEvicted) {
            evictedNames.add(name);
            membership.evict(name);
        } else {
            evictedNames.remove(name);
        }
    }

    public long getViewVersion() {
        return membership.getView().version();
    }

    private void pushView(MembershipView view) {
        connections.removeIf(connection -> connection.isClosed || !connection.node.isAlive());
        for (Connection connection : connections) {
            if (!evictedNames.contains(connection.node.getName()))
                connection.reply(0, () -> connection.deliverView(view, connection.viewListener));
        }
    }

    /** Returns the shard of the states that stands for a slot. */
    private int toStateKey(int storedGroup, int slot) {
        boolean isInitial = slot < initialLayout.getShardCount() && storedGroup == initialLayout.getGroup(slot);
        return isInitial ? slot : (storedGroup + 1) << Short.SIZE | slot;
    }

    private List<WriteResult> applyRequest(String nodeName, int storedGroup, List<WriteOperation> operations) {
        if (copies == null) return applyWrites(nodeName, operations);
        copies.applyRequest(storedGroup, operations);
        return applyWrites(
                nodeName,
                operations.stream()
                        .map(operation -> operation.withSlot(toStateKey(storedGroup, operation.shard())))
                        .toList());
    }

    private void publishLayout() {
        var get =
                new ReadOperation.Get(toStateKey(0, LayoutRow.SLOT), Long.MAX_VALUE, 0, List.of(LayoutRow.createKey()));
        byte[] value =
                ((ReadResult.Values) requireNonNull(leader.read(get))).values().get(0);
        membership.setLayout(LayoutCodec.decode(requireNonNull(value)));
    }

    private List<WriteResult> applyWrites(String nodeName, List<WriteOperation> operations) {
        List<WriteResult> results = new ArrayList<>(operations.size());
        for (WriteOperation operation : operations) {
            long previousSequence = leader.getLease(operation.shard()).lastSequence();
            WriteResult result = leader.write(operation);
            boolean isApplied = leader.getLease(operation.shard()).lastSequence() > previousSequence;
            scheduler.trace(() -> "store <- " + nodeName + " " + describeWrite(operation) + " = " + result);
            int slot = operation.shard() & ShardLocation.SLOT_LIMIT;
            int shard = initialLayout.getShardOfSlot(slot);
            boolean isOfBroker = slot != LayoutRow.SLOT && SimulatedCopies.isBroker(leader.getLease(operation.shard()));
            if (isOfBroker && result instanceof WriteResult.Acquired) stateKeysByShard.put(shard, operation.shard());
            if (isApplied && operation instanceof WriteOperation.Commit commit) {
                scheduler.addToDigest(Arrays.hashCode(commit.mutations().getEncoded()));
                if (isOfBroker) {
                    stateKeysByShard.put(shard, commit.shard());
                    commitListener.accept((WriteOperation.Commit) commit.withSlot(shard));
                }
                if (commit.shard() == toStateKey(0, LayoutRow.SLOT)) publishLayout();
            }
            results.add(result);
            if (!hasHistory) continue;
            appliedWrites.add(operation);
            unreplicatedWrites.add(operation);
            if (unreplicatedWrites.size() > MAX_REPLICA_LAG) follower.write(unreplicatedWrites.remove());
        }
        return results;
    }

    private static String describeWrite(WriteOperation operation) {
        return operation instanceof WriteOperation.Commit commit
                ? "Commit[shard=" + commit.shard() + ", epoch=" + commit.epoch() + ", sequence=" + commit.sequence()
                        + ", shardTimeMillis=" + commit.shardTimeMillis() + "]"
                : operation.toString();
    }

    /** The follower serves the oldest view that {@code minSequence} permits. */
    private ReadResult serveRead(ReadOperation operation, boolean isFollower) {
        ReadResult result = (isFollower ? follower : leader).read(operation);
        while (result == null && isFollower && !unreplicatedWrites.isEmpty()) {
            follower.write(unreplicatedWrites.remove());
            result = follower.read(operation);
        }
        return result != null ? result : ReadResult.UNAVAILABLE;
    }

    private final class Connection implements Store {
        private final Node node;
        private Consumer<MembershipView> viewListener = view -> {};
        private StoreLayout layout = SimulatedStore.this.getLayout();
        private boolean isInView;
        private boolean hasRegistered;
        private boolean isClosed;

        Connection(Node node) {
            this.node = node;
        }

        @Override
        public StoreLayout getLayout() {
            return layout;
        }

        @Override
        public void adoptLayout(StoreLayout newLayout) {
            layout = newLayout;
        }

        @Override
        public void write(int group, List<WriteOperation> operationList, Consumer<List<WriteResult>> callback) {
            List<WriteOperation> operations = List.copyOf(operationList);
            operations.forEach(operation -> checkGroup(group, operation.shard()));
            Consumer<List<WriteResult>> once =
                    callOnce(Collections.nCopies(operations.size(), WriteResult.UNKNOWN), callback);
            int storedGroup = SimulatedCopies.toStoredGroup(layout, group);
            if (storedGroup < 0) return;
            Runnable applyAndReply = () -> {
                List<WriteResult> results = applyRequest(node.getName(), storedGroup, operations);
                reply(0, () -> once.accept(results));
            };
            if (writeInterceptor.hold(node.getName(), operations, applyAndReply)) return;
            if (!scheduler.drawChance(faultRate)) {
                send(group, 0, applyAndReply);
                return;
            }
            uncertainWriteCount++;
            long lateNanos = scheduler.drawNanos(Scheduler.MILLI, MAX_LATE_WRITE_NANOS);
            switch (scheduler.drawElement(List.of(WriteFault.values()))) {
                case DROPPED -> {}
                case REPLY_LOST -> send(group, 0, () -> applyRequest(node.getName(), storedGroup, operations));
                case LATE -> send(group, lateNanos, applyAndReply);
                case DUPLICATED -> {
                    send(group, 0, applyAndReply);
                    send(group, lateNanos, applyAndReply);
                }
                case FAILED_EARLY_THEN_APPLIED -> {
                    reply(0, () -> once.accept(Collections.nCopies(operations.size(), WriteResult.UNKNOWN)));
                    send(group, lateNanos, applyAndReply);
                }
            }
        }

        @Override
        public void read(int group, List<ReadOperation> operationList, Consumer<List<ReadResult>> callback) {
            List<ReadOperation> operations = List.copyOf(operationList);
            operations.forEach(operation -> checkGroup(group, operation.shard()));
            Consumer<List<ReadResult>> once =
                    callOnce(Collections.nCopies(operations.size(), ReadResult.UNAVAILABLE), callback);
            int storedGroup = SimulatedCopies.toStoredGroup(layout, group);
            if (storedGroup < 0) return;
            send(group, drawReadDelayNanos(), () -> {
                boolean isFollower = hasHistory && scheduler.getRandom().nextBoolean();
                List<ReadResult> results = operations.stream()
                        .map(operation ->
                                serveRead(operation.withSlot(toStateKey(storedGroup, operation.shard())), isFollower))
                        .toList();
                Runnable delivery = () -> reply(drawReadDelayNanos(), () -> once.accept(results));
                if (!readResultInterceptor.hold(node.getName(), operations, delivery)) delivery.run();
            });
        }

        private long drawReadDelayNanos() {
            return scheduler.drawChance(faultRate) ? scheduler.drawNanos(Scheduler.MILLI, 2 * TIMEOUT_NANOS) : 0;
        }

        private void checkGroup(int group, int shard) {
            checkArgument(
                    shard >= layout.getShardCount() || initialLayout.getGroup(shard) == group,
                    "shard %s is not in group %s",
                    shard,
                    group);
        }

        @Override
        public List<Integer> listNearGroups(String zone) {
            return nearGroupsByNodeName.apply(node.getName());
        }

        @Override
        public boolean hasReachedAllGroups() {
            return unavailableGroups.isEmpty();
        }

        @Override
        public String getLocalSlowReason() {
            return localSlowReasonsByNodeName.getOrDefault(node.getName(), "");
        }

        @Override
        public void onReadSkipped(int shard, long tenureEpoch, byte[] key) {
            getState().checkRowAbsent(shard, tenureEpoch, key);
        }

        @Override
        public boolean isSpaceLow(int group) {
            return isSpaceLow;
        }

        @Override
        public void sendHeartbeat(Member member, Consumer<MembershipView> callback) {
            boolean wasInView = isInView;
            send(0, 0, () -> {
                if (isClosed || evictedNames.contains(node.getName())) return;
                // As in the built-in store, a removed member learns of its removal before it can join again.
                MembershipView previousView = membership.getView();
                if (wasInView && !previousView.members().isEmpty() && !includesNode(previousView)) {
                    reply(0, () -> deliverView(previousView, viewListener));
                    return;
                }
                if (!hasRegistered || !membership.isNameTaken(member)) membership.register(member, this);
                hasRegistered = true;
                MembershipView view = membership.getView();
                reply(0, () -> deliverView(view, callback));
            });
        }

        private void deliverView(MembershipView view, Consumer<MembershipView> receiver) {
            isInView = includesNode(view);
            receiver.accept(view);
        }

        private boolean includesNode(MembershipView view) {
            return view.members().stream().anyMatch(member -> member.name().equals(node.getName()));
        }

        @Override
        public void setViewListener(Consumer<MembershipView> listener) {
            viewListener = listener;
        }

        @Override
        public void close() {
            isClosed = true;
            send(0, 0, () -> membership.removeConnection(this));
        }

        /** Returns a receiver that passes on its first result, or {@code timeoutResult} if none comes in time. */
        private <T> Consumer<T> callOnce(T timeoutResult, Consumer<T> callback) {
            var isCalled = new AtomicBoolean();
            Consumer<T> once = result -> {
                if (!isClosed && !isCalled.getAndSet(true)) callback.accept(result);
            };
            scheduler.schedule(TIMEOUT_NANOS, () -> {
                if (!isCalled.get()) node.run(() -> once.accept(timeoutResult));
            });
            return once;
        }

        /** A request that has left the broker arrives even if the broker has exited. */
        private void send(int group, long delayNanos, Runnable request) {
            if (network.isBlocked(node.getName(), NAME)) return;
            scheduler.schedule(
                    delayNanos + network.getSendDelayNanos(node.getName()) + network.drawLatencyNanos(), () -> {
                        if (!unavailableGroups.get(group)) request.run();
                    });
        }

        private void reply(long delayNanos, Runnable response) {
            if (network.isBlocked(NAME, node.getName())) return;
            scheduler.schedule(delayNanos + network.drawLatencyNanos(), () -> {
                if (!isClosed) node.run(response);
            });
        }
    }

    private enum WriteFault {
        DROPPED,
        REPLY_LOST,
        LATE,
        DUPLICATED,
        FAILED_EARLY_THEN_APPLIED
    }
}
