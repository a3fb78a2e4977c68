package io.fenceq.store.move;

import io.fenceq.store.LayoutRow;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Mutations;
import io.fenceq.store.ReplicaSetEntry;
import io.fenceq.store.ShardLocation;
import io.fenceq.store.SlotStore;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.WriteOperation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One recovery's hold on the layout, as its {@link StoreLayout#moverId}. It stops a running {@link Rebalancer}, and refuses new ones
 * until a recovery has released it. The next recovery takes it over once it is no longer renewed, after which the earlier one can
 * change the layout no more. Thread-safe.
 */
public final class RecoveryLease {
    public static final Duration RENEWAL_INTERVAL = Duration.ofMillis(500);

    /** A holder that misses this many renewals has probably been killed. */
    private static final int MAX_MISSED_RENEWAL_COUNT = 6;

    /** Waits for another recovery. */
    public interface Sleeper {
        void sleep(Duration duration) throws IOException, InterruptedException;
    }

    private final SlotStore store;
    private final long moverId;

    private RecoveryLease(SlotStore store, long moverId) {
        this.store = store;
        this.moverId = moverId;
    }

    /**
     * Stores the latest layout of any set in set 0, with this lease. Requires that every set of that layout answers.
     *
     * @param randomId new and positive
     * @param knownSets sets of this store, as their own copies of the layout have them. The latest layout can lack one after a
     *     recovery that was not told of it. Throws if another set has its index.
     */
    public static RecoveryLease acquireLease(
            SlotStore store, long randomId, List<ReplicaSetEntry> knownSets, Sleeper sleeper)
            throws IOException, InterruptedException {
        var acquired = new RecoveryLease(store, -randomId);
        adoptLatestLayout(store);
        LeaseRecord previousLease = LeaseRecord.INITIAL;
        int missedRenewalCount = 0;
        while (true) {
            LeaseRecord lease = acquired.readLease();
            StoreLayout stored = LayoutRow.findLayout(store, 0, lease);
            if (stored != null && stored.moverId() == acquired.moverId) {
                store.adoptLayout(stored);
                return acquired;
            }
            missedRenewalCount = lease.equals(previousLease) ? missedRenewalCount + 1 : 0;
            previousLease = lease;
            if (stored != null && stored.isRecovering() && missedRenewalCount < MAX_MISSED_RENEWAL_COUNT) {
                sleeper.sleep(RENEWAL_INTERVAL);
                continue;
            }
            StoreLayout layout = store.getLayout();
            if (stored != null && stored.version() >= layout.version()) layout = stored;
            for (ReplicaSetEntry set : knownSets) {
                if (set.isLeaving() || layout.findSetById(set.id()) != null) continue;
                if (layout.findSet(set.index()) != null) {
                    throw new IOException(
                            "the remaining layout has another replica set at index " + set.index()
                                    + " than that of "
                                    + set.nodes().stream()
                                            .map(ReplicaSetEntry.Node::address)
                                            .toList()
                                    + ". Restore a copy from after that set's addition or, to give up its tasks, omit it from --other-sets");
                }
                layout = layout.withSet(set);
            }
            LayoutRow.commitLayout(
                    store, 0, lease, layout.withMoverId(acquired.moverId).withVersion(layout.version() + 1));
        }
    }

    /** Throws if another recovery has taken over. A renewal raises the epoch of the layout's slot, and changes no row. */
    public void renewLease() throws IOException, InterruptedException {
        LeaseRecord lease = readLease();
        checkHeld(LayoutRow.findLayout(store, 0, lease));
        store.writeOperation(
                0,
                new WriteOperation.Commit(
                        LayoutRow.SLOT, lease.owner(), lease.epoch() + 1, lease.lastSequence(), 0, Mutations.EMPTY));
    }

    /** Has no effect if another recovery has taken over. */
    public void releaseLease() throws IOException, InterruptedException {
        LayoutRow.updateLayout(store, current -> current.moverId() == moverId ? current.withMoverId(0) : current);
    }

    /** Like {@link LayoutRow#updateLayout}, but throws if another recovery has taken over. */
    StoreLayout updateLayout(LayoutRow.Change change) throws IOException, InterruptedException {
        return LayoutRow.updateLayout(store, current -> {
            checkHeld(current);
            return change.applyTo(current);
        });
    }

    private LeaseRecord readLease() throws IOException, InterruptedException {
        return store.readLease(new ShardLocation(0, LayoutRow.SLOT));
    }

    private void checkHeld(@Nullable StoreLayout stored) throws IOException {
        if (stored == null || stored.moverId() != moverId)
            throw new IOException("another `store recover` has taken over");
    }

    private static void adoptLatestLayout(SlotStore store) throws IOException, InterruptedException {
        List<ReplicaSetEntry> sets = store.getLayout().sets();
        // Set 0 comes first, because an outdated copy can name a set that has been removed.
        for (ReplicaSetEntry set : sets) {
            StoreLayout copy = LayoutRow.findCopy(store, set.index());
            if (copy == null || copy.version() <= store.getLayout().version()) continue;
            store.adoptLayout(copy);
            adoptLatestLayout(store);
            return;
        }
    }
}
