package io.fenceq.store.move;

import io.fenceq.store.DataLossMarker;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.LeaseRules;
import io.fenceq.store.Mutations;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.Seals;
import io.fenceq.store.ShardLocation;
import io.fenceq.store.SlotStore;
import io.fenceq.store.Store;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.stream.ImportProgress;
import io.fenceq.store.stream.ShardImporter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Which of a shard's commits the rows of one slot include. See journal/recovery-of-moved-shards.md.
 *
 * <p>Between two {@link DataLossMarker}s a shard's commits form one sequence, because each slot is sealed before the next one serves.
 * Such a branch is named by the epoch of its marker, or by 0 before the first. A marker's commit also writes a row with the last
 * included commit of every earlier branch, and moves copy that row.
 *
 * @param versionsByBranch the last included commit of each branch; empty if the slot has no rows of a broker
 * @param markerEpoch the epoch of the latest marker, or 0
 * @param isMarked whether no broker has served the shard since that marker
 * @param emptiedEpoch the epoch of the marker with which a recovery last started the shard without rows, or 0
 */
public record ShardHistory(
        SortedMap<Long, Version> versionsByBranch, long markerEpoch, boolean isMarked, long emptiedEpoch) {
    public static final ShardHistory EMPTY = new ShardHistory(Collections.emptySortedMap(), 0, false, 0);

    private static final byte FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 1 + 2 * Long.BYTES;
    private static final int BRANCH_BYTES = 2 * Long.BYTES + Integer.BYTES;

    /** One commit of a branch. {@code slot} is where it was made, even if another slot has a copy of it. */
    public record Version(int slot, long sequence) {
        private static final Comparator<Version> ORDER =
                Comparator.comparingInt(Version::slot).thenComparingLong(Version::sequence);

        /** The commit of a hand-over changes no row of the shard. */
        private static Version fromLease(int slot, LeaseRecord lease) {
            return new Version(slot, lease.lastSequence() - (Seals.findTarget(lease) == null ? 0 : 1));
        }
    }

    /** Reads from the group of one slot, until the result is definite. */
    public interface RowReader {
        ReadResult readRows(ReadOperation operation) throws IOException, InterruptedException;
    }

    /** No table of a broker has this key. */
    public static byte[] createKey() {
        return new byte[] {(byte) 0xff, 'h', 'i', 's', 't', 'o', 'r', 'y'};
    }

    /** Returns null for a slot that is dropped or has a partial copy. */
    public static @Nullable ShardHistory readHistory(SlotStore store, ShardLocation location, LeaseRecord lease)
            throws IOException, InterruptedException {
        return readHistory(
                operation -> store.read(location.group(), List.of(operation)).get(0), location.slot(), lease);
    }

    /** Returns null for a slot that is dropped or has a partial copy. */
    public static @Nullable ShardHistory readHistory(RowReader reader, int slot, LeaseRecord lease)
            throws IOException, InterruptedException {
        if (Seals.isDropped(lease)) return null;
        boolean isCopy = ShardImporter.isImporting(lease);
        if (lease.lastSequence() == 0) return isCopy ? null : EMPTY;
        List<byte[]> keys = List.of(
                ImportProgress.createKey(), createKey(), DataLossMarker.createKey(), DataLossMarker.createServedKey());
        if (!(reader.readRows(new ReadOperation.Get(slot, ReadOperation.INSPECTION_EPOCH, lease.lastSequence(), keys))
                instanceof ReadResult.Values rows)) throw createReadError(slot);
        Version version = Version.fromLease(slot, lease);
        if (isCopy) {
            byte[] progressRow = rows.values().get(0);
            ImportProgress progress = progressRow == null ? null : ImportProgress.decode(progressRow);
            if (progress == null || progress.phase() == ImportProgress.Phase.COPYING) return null;
            // The lease of a source that is itself a copy does not tell where the commits were made.
            if (ShardImporter.isImporting(progress.lease())) return null;
            version = Version.fromLease(progress.shard(), progress.lease());
        }
        byte[] historyRow = rows.values().get(1);
        byte[] marker = rows.values().get(2);
        ShardHistory stored = historyRow == null ? EMPTY : decode(historyRow);
        long markerEpoch = Math.max(
                stored.markerEpoch,
                Math.max(decodeEpoch(marker), decodeEpoch(rows.values().get(3))));
        // A restore, or a recovery under a release before 0.5.1, writes its marker without the row.
        boolean hasOwnCommits = marker == null
                ? version.sequence > 0
                : stored.markerEpoch < markerEpoch && hasBrokerRows(reader, slot, lease);
        SortedMap<Long, Version> versionsByBranch = new TreeMap<>(stored.versionsByBranch);
        if (hasOwnCommits) versionsByBranch.put(markerEpoch, version);
        return new ShardHistory(versionsByBranch, markerEpoch, marker != null, stored.emptiedEpoch);
    }

    /** Returns the history of a shard that loses all rows at a marker with {@code epoch}. */
    public static ShardHistory createEmptied(long epoch) {
        return new ShardHistory(EMPTY.versionsByBranch, epoch, true, epoch);
    }

    public boolean isEmpty() {
        return versionsByBranch.isEmpty();
    }

    /** Returns whether these rows are those of {@code other}, or descend from them. */
    public boolean includes(ShardHistory other) {
        return other.versionsByBranch.entrySet().stream().allMatch(branch -> {
            Version version = versionsByBranch.get(branch.getKey());
            return version != null && Version.ORDER.compare(version, branch.getValue()) >= 0;
        });
    }

    /** Returns whether no broker has served the shard since a marker that did not record the origin of its rows. */
    public boolean hasUnknownOrigin() {
        return isMarked && versionsByBranch.containsKey(markerEpoch);
    }

    /** Like {@link DataLossMarker#createOperations}, for the slot that has this history at {@code lease}. The commit stores the history. */
    public List<WriteOperation> createMarkerOperations(int slot, LeaseRecord lease, long historyId, long epoch) {
        ByteBuffer value = ByteBuffer.allocate(HEADER_BYTES + versionsByBranch.size() * BRANCH_BYTES)
                .put(FORMAT_VERSION)
                .putLong(epoch)
                .putLong(emptiedEpoch);
        versionsByBranch.forEach(
                (branch, version) -> value.putLong(branch).putInt(version.slot).putLong(version.sequence));
        var rows = new Mutations.Builder();
        rows.put(createKey(), value.array(), Mutations.NEVER_EXPIRES);
        return DataLossMarker.createOperations(slot, lease, historyId, epoch, rows);
    }

    /** Writes a marker to {@code location}, which has this history at {@code lease}, and returns its new lease. Throws if that had changed. */
    public LeaseRecord writeMarker(
            SlotStore store, ShardLocation location, LeaseRecord lease, long historyId, long epoch)
            throws IOException, InterruptedException {
        List<WriteOperation> operations = createMarkerOperations(location.slot(), lease, historyId, epoch);
        if (store.write(location.group(), operations).get(0) instanceof WriteResult.Acquired acquired) {
            LeaseRecord marked =
                    LeaseRules.decideWrite(acquired.lease(), operations.get(1)).lease();
            if (acquired.lease().lastSequence() == lease.lastSequence()) return marked;
            // The commit's sequence had been used, by an earlier copy of this request or by the previous owner.
            ShardHistory stored = readHistory(store, location, marked);
            if (stored != null && stored.markerEpoch == epoch) return marked;
        }
        throw new IOException("another process has written to " + location);
    }

    private static ShardHistory decode(byte[] value) throws IOException {
        ByteBuffer input = ByteBuffer.wrap(value);
        byte formatVersion = input.get();
        if (formatVersion != FORMAT_VERSION) {
            throw new IOException("a shard's history has format version " + formatVersion
                    + ", but this release reads only version " + FORMAT_VERSION);
        }
        long markerEpoch = input.getLong();
        long emptiedEpoch = input.getLong();
        SortedMap<Long, Version> versionsByBranch = new TreeMap<>();
        while (input.hasRemaining())
            versionsByBranch.put(input.getLong(), new Version(input.getInt(), input.getLong()));
        return new ShardHistory(versionsByBranch, markerEpoch, true, emptiedEpoch);
    }

    /** Every format of a marker, and of the row that replaces it, starts with the epoch. */
    private static long decodeEpoch(byte @Nullable [] marker) {
        return marker == null ? 0 : ByteBuffer.wrap(marker).getLong();
    }

    /** A broker's first commit has a scanned row, which it never deletes. */
    private static boolean hasBrokerRows(RowReader reader, int slot, LeaseRecord lease)
            throws IOException, InterruptedException {
        byte[] toKey = {(byte) Store.FIRST_UNSCANNED_KEY_BYTE};
        var scan = new ReadOperation.Scan(
                slot, ReadOperation.INSPECTION_EPOCH, lease.lastSequence(), new byte[] {1}, toKey, 1, 1);
        if (!(reader.readRows(scan) instanceof ReadResult.Rows page)) throw createReadError(slot);
        return !page.rows().isEmpty();
    }

    private static IOException createReadError(int slot) {
        return new IOException("another process has dropped slot " + slot);
    }
}
