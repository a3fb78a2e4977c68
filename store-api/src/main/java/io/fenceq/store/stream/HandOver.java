package io.fenceq.store.stream;

import io.fenceq.store.LeaseRecord;
import io.fenceq.store.MutationReader;
import io.fenceq.store.Mutations;
import io.fenceq.store.WriteOperation;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The last commit of a slot, in the request that seals it. It tells a reader of the commits where the shard's next ones are.
 *
 * <p>Its position is earlier than its lease. That is correct, because the entries in between have only operations that the lease
 * refuses or has applied.
 */
public final class HandOver {
    private static final byte[] KEY = {(byte) 0xff, 'm', 'o', 'v', 'e', 'd'};

    private HandOver() {}

    /** {@code lease} is that of the complete copy in {@code slot}, and {@code log} any position before its completion. */
    public static Mutations createRow(int slot, LogPosition log, LeaseRecord lease) throws IOException {
        var row = new Mutations.Builder();
        var position = new ImportProgress(ImportProgress.Phase.COMPLETE, slot, log, lease, new byte[0]);
        row.put(KEY, position.encode(), Mutations.NEVER_EXPIRES);
        return row.build();
    }

    /** A copy of a sealed slot must not keep the row, which a reader of its commits could take for another hand-over. */
    static void deleteRow(Mutations.Builder mutations) {
        mutations.delete(KEY);
    }

    /** Returns the position from which to follow the shard, or null if {@code commit} is not a hand-over. */
    public static @Nullable StreamPosition findPosition(WriteOperation.Commit commit) throws IOException {
        byte[] encoded = commit.mutations().getEncoded();
        MutationReader row = new Mutations(encoded).createReader();
        if (!row.readNext() || row.isDelete()) return null;
        int keyEnd = row.getKeyOffset() + row.getKeyLength();
        if (!Arrays.equals(encoded, row.getKeyOffset(), keyEnd, KEY, 0, KEY.length)) return null;
        byte[] value = Arrays.copyOfRange(encoded, row.getValueOffset(), row.getValueOffset() + row.getValueLength());
        return ImportProgress.decode(value).getPosition();
    }
}
