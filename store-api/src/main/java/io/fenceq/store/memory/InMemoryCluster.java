package io.fenceq.store.memory;

import io.fenceq.store.Member;
import io.fenceq.store.MembershipView;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.Store;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** A thread-safe store of one group without durability, for the brokers of one process. */
public final class InMemoryCluster {
    private static final Duration MEMBER_TIMEOUT = Duration.ofMillis(1500);

    /** A longer time without any heartbeat is a pause of the whole process, which must remove no member. */
    private static final Duration MAX_HEARTBEAT_GAP = Duration.ofMillis(400);

    private final StoreLayout layout;
    private final InMemoryState state = new InMemoryState();
    private final List<Connection> connections = new ArrayList<>();
    private final Map<String, Registration> registrationsByName = new TreeMap<>();
    private MembershipView view = new MembershipView(1, List.of());
    private long lastHeartbeatNanos = System.nanoTime();

    /** The clock of the registrations, which excludes the pauses of the process. */
    private long activeNanos;

    public InMemoryCluster(int shardCount) {
        layout = new StoreLayout(1, 1, Collections.nCopies(shardCount, 0));
    }

    /** Returns a connection whose callbacks run on {@code storeThread}, which must queue its tasks. */
    public synchronized Store connect(Executor storeThread) {
        Connection connection = new Connection(storeThread);
        connections.add(connection);
        return connection;
    }

    private synchronized List<WriteResult> applyWrites(List<WriteOperation> operations) {
        return operations.stream().map(state::write).toList();
    }

    private synchronized List<ReadResult> serveReads(List<ReadOperation> operations) {
        return operations.stream()
                .map(operation ->
                        Objects.requireNonNullElse(state.read(operation), (ReadResult) ReadResult.UNAVAILABLE))
                .toList();
    }

    private synchronized MembershipView registerMember(Member member, Connection connection) {
        long nowNanos = System.nanoTime();
        activeNanos += Math.min(nowNanos - lastHeartbeatNanos, MAX_HEARTBEAT_GAP.toNanos());
        lastHeartbeatNanos = nowNanos;
        if (!connection.hasSentHeartbeat || !view.hasOtherIncarnation(member))
            registrationsByName.put(member.name(), new Registration(member, connection, activeNanos));
        connection.hasSentHeartbeat = true;
        registrationsByName.values().removeIf(other -> activeNanos - other.heartbeatNanos() > MEMBER_TIMEOUT.toNanos());
        publishView();
        return view;
    }

    private synchronized void removeConnection(Connection connection) {
        connections.remove(connection);
        registrationsByName.values().removeIf(other -> other.connection() == connection);
        publishView();
    }

    private void publishView() {
        List<Member> members =
                registrationsByName.values().stream().map(Registration::member).toList();
        if (members.equals(view.members())) return;
        MembershipView changed = new MembershipView(view.version() + 1, members);
        view = changed;
        for (Connection connection : connections) {
            connection.storeThread.execute(() -> connection.viewListener.accept(changed));
        }
    }

    private record Registration(Member member, Connection connection, long heartbeatNanos) {}

    private final class Connection implements Store {
        private final Executor storeThread;
        private Consumer<MembershipView> viewListener = unused -> {};
        private boolean hasSentHeartbeat;

        Connection(Executor storeThread) {
            this.storeThread = storeThread;
        }

        @Override
        public StoreLayout getLayout() {
            return layout;
        }

        @Override
        public void write(int group, List<WriteOperation> operations, Consumer<List<WriteResult>> callback) {
            deliverResult(applyWrites(operations), callback);
        }

        @Override
        public void read(int group, List<ReadOperation> operations, Consumer<List<ReadResult>> callback) {
            deliverResult(serveReads(operations), callback);
        }

        @Override
        public void onReadSkipped(int shard, long tenureEpoch, byte[] key) {
            state.checkRowAbsent(shard, tenureEpoch, key);
        }

        @Override
        public boolean isSpaceLow(int group) {
            return false;
        }

        @Override
        public void sendHeartbeat(Member member, Consumer<MembershipView> callback) {
            deliverResult(registerMember(member, this), callback);
        }

        @Override
        public void setViewListener(Consumer<MembershipView> listener) {
            viewListener = listener;
        }

        @Override
        public void close() {
            removeConnection(this);
        }

        private <T> void deliverResult(T result, Consumer<T> callback) {
            storeThread.execute(() -> callback.accept(result));
        }
    }
}
