package io.fenceq.store;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * The row with which a restore or recovery starts a new history. It tells a shard's next owner that confirmed commits may be
 * missing.
 *
 * @param epoch above those of all lost commits, from {@link LeaseRecord#deriveEpochFromClock}
 * @param historyId random, and the same in all shards of one restore or recovery
 */
public record DataLossMarker(long epoch, long historyId) {
    /** The owner of a tenure whose only commit is the marker. */
    public static final String OWNER_NAME = "(recovery)";

    /** The history ID of a shard that has had no loss, or only losses under releases before 0.5.0. */
    public static final long NO_HISTORY_ID = 0;

    /** Releases before 0.5.0 wrote only the epoch. */
    private static final byte FORMAT_VERSION = 2;

    private static final int BYTES = 2 * Long.BYTES + 1;

    /** Returns the lowest key of a shard. */
    public static byte[] createKey() {
        return new byte[] {0};
    }

    /** Returns the key of the row with which a broker replaces the marker before it serves the shard. */
    public static byte[] createServedKey() {
        return new byte[] {0, 1};
    }

    /**
     * Returns the operations that take over from {@code lease}, raise its epoch to {@code epoch} and write the marker.
     * {@code historyId} is also the ID of their owner.
     */
    public static List<WriteOperation> createOperations(int shard, LeaseRecord lease, long historyId, long epoch) {
        return createOperations(shard, lease, historyId, epoch, new Mutations.Builder());
    }

    /** The marker's commit also has {@code mutations}. */
    public static List<WriteOperation> createOperations(
            int shard, LeaseRecord lease, long historyId, long epoch, Mutations.Builder mutations) {
        if (historyId == NO_HISTORY_ID) throw new IllegalArgumentException("historyId=" + historyId + " is reserved");
        mutations.put(createKey(), new DataLossMarker(epoch, historyId).encode(), Mutations.NEVER_EXPIRES);
        return List.of(
                new WriteOperation.AcquireLease(shard, historyId, lease.epoch(), OWNER_NAME, 0),
                new WriteOperation.Commit(shard, historyId, epoch, lease.lastSequence() + 1, 0, mutations.build()));
    }

    public byte[] encode() {
        return ByteBuffer.allocate(BYTES)
                .putLong(epoch)
                .put(FORMAT_VERSION)
                .putLong(historyId)
                .array();
    }

    /** Reads a marker from {@code input}, which may continue after it. */
    public static DataLossMarker decode(ByteBuffer input) {
        long epoch = input.getLong();
        if (!input.hasRemaining()) return new DataLossMarker(epoch, NO_HISTORY_ID);
        byte version = input.get();
        if (version != FORMAT_VERSION) {
            throw new IllegalStateException("the data-loss marker has format version " + version
                    + ", but this release reads only versions up to " + FORMAT_VERSION);
        }
        return new DataLossMarker(epoch, input.getLong());
    }

    /** Returns the lastSequence of {@code lease}, without the commit of a marker that has just been written. */
    public static long getSequenceBeforeMarker(LeaseRecord lease) {
        return lease.lastSequence() - (isLastWrite(lease) ? 1 : 0);
    }

    /** Returns whether a marker has been written, and nobody has acquired the shard since. */
    public static boolean isLastWrite(LeaseRecord lease) {
        return lease.ownerName().equals(OWNER_NAME) && lease.epoch() > lease.tenureEpoch();
    }
}
