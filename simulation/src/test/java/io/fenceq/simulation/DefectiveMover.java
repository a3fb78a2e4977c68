package io.fenceq.simulation;

import com.google.common.reflect.Reflection;
import io.fenceq.store.LayoutRow;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.LeaseRules;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.Seals;
import io.fenceq.store.ShardLocation;
import io.fenceq.store.ShardMove;
import io.fenceq.store.SlotStore;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.move.ShardMover;
import io.fenceq.store.stream.RowPage;
import io.fenceq.store.stream.ShardImporter;
import io.fenceq.store.stream.ShardStream;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Turns the product's mover into a wrong one, by changing its requests and their results. */
final class DefectiveMover implements SlotStore {
    private static final String WRONG_ROWS = "commit to both|lost or outdated rows|a live slot was dropped";

    private static final int MAX_HIDDEN_SEALS = 10;

    enum Defect {
        NO_SEAL(WRONG_ROWS),
        NO_EPOCH_FLOOR("is not above"),
        TAKE_USED_TARGET(WRONG_ROWS),
        PUBLISH_BEFORE_SEAL(WRONG_ROWS + "|is not above"),
        SEAL_ANY_EPOCH(WRONG_ROWS + "|is not above"),
        COPY_OUTDATED_ROWS(WRONG_ROWS);

        final String expectedFailure;

        Defect(String expectedFailure) {
            this.expectedFailure = expectedFailure;
        }
    }

    private final SlotStore store;
    private final Defect defect;
    private final Map<ShardLocation, Long> tenureEpochsByLocation = new HashMap<>();

    /** The seals that this process has sent, or has only pretended to. */
    private final Map<ShardLocation, LeaseRecord> sealsByLocation = new HashMap<>();

    private int hiddenSealCount;

    private DefectiveMover(SlotStore store, Defect defect) {
        this.store = store;
        this.defect = defect;
    }

    static ShardMover addDefect(ShardMover mover, Defect defect) {
        return defect == Defect.COPY_OUTDATED_ROWS
                ? new ShardMover(mover.store(), outdateRows(mover.stream()), mover.randomIds())
                : new ShardMover(new DefectiveMover(mover.store(), defect), mover.stream(), mover.randomIds());
    }

    /** Gives each page of rows the position of a later state. */
    private static ShardStream outdateRows(ShardStream stream) {
        return Reflection.newProxy(ShardStream.class, (proxy, method, arguments) -> {
            if (method.isDefault()) return InvocationHandler.invokeDefault(proxy, method, arguments);
            try {
                Object result = method.invoke(stream, arguments);
                if (!(result instanceof RowPage page)) return result;
                var location = (ShardLocation) arguments[0];
                RowPage later = stream.readRows(
                        location,
                        page.nextCursor(),
                        stream.readEndPosition(location.group()).index());
                return new RowPage(later.log(), later.lease(), page.rows(), page.nextCursor());
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });
    }

    @Override
    public List<WriteResult> write(int group, List<WriteOperation> operations)
            throws IOException, InterruptedException {
        WriteOperation last = operations.isEmpty() ? null : operations.get(operations.size() - 1);
        if (last == null || last.shard() == LayoutRow.SLOT) return store.write(group, operations);
        var location = new ShardLocation(group, last.shard());
        // An unconditional application shows what kind of lease the operation asks for.
        LeaseRecord requested = last instanceof WriteOperation.AcquireLease acquire
                ? LeaseRules.decideWrite(new LeaseRecord(acquire.expectedEpoch(), 0, 0, "", 0, 0, 0), last)
                        .lease()
                : LeaseRecord.INITIAL;
        if (Seals.findTarget(requested) != null) return sealSource(location, operations, requested);
        if (defect == Defect.NO_SEAL && sealsByLocation.containsKey(location))
            return List.of(new WriteResult.Fenced(sealsByLocation.get(location)));
        if (defect == Defect.PUBLISH_BEFORE_SEAL && Seals.isFrozen(requested)) publishTarget(location);
        if (defect == Defect.NO_EPOCH_FLOOR && last instanceof WriteOperation.Commit commit) {
            return store.write(
                    group,
                    List.of(new WriteOperation.Commit(
                            commit.shard(),
                            commit.owner(),
                            tenureEpochsByLocation.get(location),
                            commit.sequence(),
                            commit.shardTimeMillis(),
                            commit.mutations())));
        }
        List<WriteResult> results = store.write(group, operations);
        if (results.get(0) instanceof WriteResult.Acquired acquired)
            tenureEpochsByLocation.put(location, acquired.lease().tenureEpoch());
        if (defect == Defect.TAKE_USED_TARGET
                && operations.size() == 1
                && results.get(0) instanceof WriteResult.Fenced fenced)
            return List.of(new WriteResult.Fenced(hideFinishedMove(location, fenced.lease())));
        return results;
    }

    private List<WriteResult> sealSource(ShardLocation source, List<WriteOperation> operations, LeaseRecord seal)
            throws IOException, InterruptedException {
        sealsByLocation.put(source, seal);
        if (defect == Defect.NO_SEAL) return List.of();
        List<WriteResult> results = store.write(source.group(), operations);
        if (defect == Defect.SEAL_ANY_EPOCH && results.get(results.size() - 1) instanceof WriteResult.Fenced fenced)
            store.writeOperation(
                    source.group(),
                    Seals.createSeal(source.slot(), fenced.lease().epoch(), Seals.findTarget(seal)));
        return results;
    }

    private void publishTarget(ShardLocation source) throws IOException, InterruptedException {
        LayoutRow.updateLayout(
                store,
                layout -> layout.withLocations(layout.moves().stream()
                        .filter(move -> move.source().equals(source))
                        .map(ShardMove::target)
                        .toList()));
    }

    /** Shows the slots of a move that another process has sealed as those of an unfinished copy. */
    private LeaseRecord hideFinishedMove(ShardLocation location, LeaseRecord lease) {
        boolean isHidden = store.getLayout().moves().stream()
                .anyMatch(move -> !sealsByLocation.containsKey(move.source())
                        && (move.target().equals(location)
                                ? !Seals.isSealed(lease)
                                : move.source().equals(location) && Seals.isSealed(lease) && !hasHiddenSeal()));
        return isHidden && lease.epoch() > 0
                ? new LeaseRecord(
                        lease.epoch(), lease.tenureEpoch(), 2, ShardImporter.OWNER_NAME, 0, lease.lastSequence(), 0)
                : lease;
    }

    /** The process notices a seal in the end, so that it terminates. */
    private boolean hasHiddenSeal() {
        return ++hiddenSealCount > MAX_HIDDEN_SEALS;
    }

    @Override
    public StoreLayout getLayout() {
        return store.getLayout();
    }

    @Override
    public void adoptLayout(StoreLayout layout) throws IOException, InterruptedException {
        store.adoptLayout(layout);
    }

    @Override
    public List<ReadResult> read(int group, List<ReadOperation> operations) throws IOException, InterruptedException {
        return store.read(group, operations);
    }

    @Override
    public boolean isSpaceLow(int group) throws IOException, InterruptedException {
        return store.isSpaceLow(group);
    }
}
