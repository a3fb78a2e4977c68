package io.fenceq.store;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads and changes the stored {@link StoreLayout}. It is a row of set 0, and the other sets have copies from the last change of the
 * sets. The lease of the row's slot has the cluster ID as its owner, which binds the set to its store.
 */
public final class LayoutRow {
    public static final int SLOT = ShardLocation.SLOT_LIMIT;

    /** Must give an equal layout when it is applied to its own result. */
    public interface Change {
        StoreLayout applyTo(StoreLayout layout) throws IOException;
    }

    private LayoutRow() {}

    public static byte[] createKey() {
        return new byte[] {'l', 'a', 'y', 'o', 'u', 't'};
    }

    /** Returns the acquisition that binds an unbound set to {@code clusterId}, for ever. */
    public static WriteOperation createBinding(long clusterId) {
        return new WriteOperation.AcquireLease(SLOT, clusterId, 0, "", 0);
    }

    /** Returns the commit that tells a bound set where the other sets of {@code initial} are, unless it has an earlier commit. */
    public static WriteOperation createInitialCopy(StoreLayout initial) {
        return createCommit(createInitialKey(), initial, 1, 1);
    }

    /** Returns the initial layout as the first broker of the one set of {@code store} knew it, or null. */
    public static @Nullable StoreLayout findInitialCopy(SlotStore store) throws IOException, InterruptedException {
        return findLayout(store, 0, store.readLease(getLocation(store.getLayout(), 0)), createInitialKey());
    }

    public static boolean isBoundToOtherStore(LeaseRecord lease, long clusterId) {
        return lease.epoch() != 0 && lease.owner() != clusterId;
    }

    /** Returns the current layout, which {@code store} adopts. */
    public static StoreLayout readLayout(SlotStore store) throws IOException, InterruptedException {
        return updateLayout(store, layout -> layout);
    }

    /** Applies {@code change} atomically. Returns the resulting layout or a later one, which {@code store} adopts. */
    public static StoreLayout updateLayout(SlotStore store, Change change) throws IOException, InterruptedException {
        while (true) {
            StoreLayout known = store.getLayout();
            LeaseRecord lease = store.readLease(getLocation(known, 0));
            StoreLayout stored = findLayout(store, 0, lease);
            checkNoLoss(stored, known);
            StoreLayout current = stored == null ? known : stored;
            StoreLayout changed = change.applyTo(current);
            if (changed.equals(current)) {
                if (!current.equals(known)) store.adoptLayout(current);
                return current;
            }
            // The store ignores this commit if another one has taken its sequence.
            commitLayout(store, 0, lease, changed.withVersion(Math.max(changed.version(), current.version() + 1)));
        }
    }

    /** Throws if {@code stored}, the current row of set 0, is earlier than a layout that was {@code known} before it was read. */
    public static void checkNoLoss(@Nullable StoreLayout stored, StoreLayout known) throws IOException {
        if ((stored == null ? 0 : stored.version()) < known.version()) {
            throw new IOException("replica set 0 has lost changes of the layout, whose version was " + known.version()
                    + "; run `fenceq store recover --outdated-copies --other-sets` for it");
        }
    }

    /** Returns the row of the set with {@code setIndex}, or null if it has none. */
    public static @Nullable StoreLayout findCopy(SlotStore store, int setIndex)
            throws IOException, InterruptedException {
        return findLayout(store, setIndex, store.readLease(getLocation(store.getLayout(), setIndex)));
    }

    /** Stores {@code layout} in each of its sets that has no row or an earlier version. */
    public static void writeCopies(SlotStore store, StoreLayout layout) throws IOException, InterruptedException {
        for (ReplicaSetEntry set : layout.sets()) {
            while (true) {
                LeaseRecord lease = store.readLease(getLocation(layout, set.index()));
                StoreLayout copy = findLayout(store, set.index(), lease);
                if (copy != null && copy.version() >= layout.version()) break;
                commitLayout(store, set.index(), lease, layout);
            }
        }
    }

    public static ShardLocation getLocation(StoreLayout layout, int setIndex) {
        return new ShardLocation(setIndex * layout.groupsPerSet(), SLOT);
    }

    /** Returns the row of the set with {@code setIndex} in a state that includes {@code lease}, or null if it has none. */
    public static @Nullable StoreLayout findLayout(SlotStore store, int setIndex, LeaseRecord lease)
            throws IOException, InterruptedException {
        return findLayout(store, setIndex, lease, createKey());
    }

    private static @Nullable StoreLayout findLayout(SlotStore store, int setIndex, LeaseRecord lease, byte[] key)
            throws IOException, InterruptedException {
        if (lease.lastSequence() == 0) return null;
        byte[] value = store.readValue(getLocation(store.getLayout(), setIndex), lease, key);
        return value == null ? null : LayoutCodec.decode(value);
    }

    /**
     * Has no effect unless the slot still has {@code lease}, so the caller must read the row again. The epoch is at least the version,
     * which fences a late commit from before a recovery, even if the set has lost commits and has reached its sequence again.
     */
    public static void commitLayout(SlotStore store, int setIndex, LeaseRecord lease, StoreLayout layout)
            throws IOException, InterruptedException {
        WriteOperation commit =
                createCommit(createKey(), layout, Math.max(lease.epoch(), layout.version()), lease.lastSequence() + 1);
        List<WriteResult> results =
                store.write(getLocation(layout, setIndex).group(), List.of(createBinding(layout.clusterId()), commit));
        if (results.get(1) instanceof WriteResult.Fenced fenced
                && isBoundToOtherStore(fenced.lease(), layout.clusterId()))
            throw new IOException("replica set " + setIndex + " belongs to another store");
    }

    private static WriteOperation createCommit(byte[] key, StoreLayout layout, long epoch, long sequence) {
        var row = new Mutations.Builder();
        row.put(key, LayoutCodec.encode(layout), Mutations.NEVER_EXPIRES);
        return new WriteOperation.Commit(SLOT, layout.clusterId(), epoch, sequence, 0, row.build());
    }

    /** Sorts after {@link #createKey}, so the slot's first row is its latest layout. */
    private static byte[] createInitialKey() {
        return new byte[] {'s', 'e', 't', 's'};
    }
}
