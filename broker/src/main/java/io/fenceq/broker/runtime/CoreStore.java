package io.fenceq.broker.runtime;

import io.fenceq.store.Member;
import io.fenceq.store.MembershipView;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.ReplicaStatus;
import io.fenceq.store.Store;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;

/** Runs the callbacks of a store through {@link RoleLoop#runInRole}. */
final class CoreStore implements Store {
    private final Store store;
    private final RoleLoop<?> coreLoop;
    private final StoreQueueingMeter queueingMeter;

    CoreStore(Store store, RoleLoop<?> coreLoop, StoreQueueingMeter queueingMeter) {
        this.queueingMeter = queueingMeter;
        this.store = store;
        this.coreLoop = coreLoop;
    }

    @Override
    public StoreLayout getLayout() {
        return store.getLayout();
    }

    @Override
    public void adoptLayout(StoreLayout layout) {
        store.adoptLayout(layout);
    }

    @Override
    public void write(int group, List<WriteOperation> operations, Consumer<List<WriteResult>> callback) {
        long startNanos = EventClock.readNanos();
        store.write(group, operations, wrapCallback(results -> {
            queueingMeter.recordWrite(group, startNanos, coreLoop.getClock().getNanos());
            callback.accept(results);
        }));
    }

    @Override
    public void read(int group, List<ReadOperation> operations, Consumer<List<ReadResult>> callback) {
        store.read(group, operations, wrapCallback(callback));
    }

    @Override
    public boolean isSpaceLow(int group) {
        return store.isSpaceLow(group);
    }

    @Override
    public boolean isWriterBehind(int group) {
        return store.isWriterBehind(group);
    }

    @Override
    public boolean isSpaceCritical(int group) {
        return store.isSpaceCritical(group);
    }

    @Override
    public boolean isWritable() {
        return store.isWritable();
    }

    @Override
    public boolean hasReachedAllGroups() {
        return store.hasReachedAllGroups();
    }

    @Override
    public long getWallMillis(int group) {
        return store.getWallMillis(group);
    }

    @Override
    public List<Integer> listNearGroups(String zone) {
        return store.listNearGroups(zone);
    }

    @Override
    public OptionalInt findZonePriority(String zone) {
        return store.findZonePriority(zone);
    }

    @Override
    public String getLocalSlowReason() {
        return store.getLocalSlowReason();
    }

    @Override
    public List<ReplicaStatus> getReplicaStatuses() {
        return store.getReplicaStatuses();
    }

    @Override
    public void sendHeartbeat(Member member, Consumer<MembershipView> callback) {
        store.sendHeartbeat(member, wrapCallback(callback));
    }

    @Override
    public void setViewListener(Consumer<MembershipView> listener) {
        store.setViewListener(wrapCallback(listener));
    }

    @Override
    public void close() {
        store.close();
    }

    private <T> Consumer<T> wrapCallback(Consumer<T> callback) {
        return result -> coreLoop.runInRole(() -> callback.accept(result));
    }
}
