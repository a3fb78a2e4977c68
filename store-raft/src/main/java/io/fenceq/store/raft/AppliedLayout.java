package io.fenceq.store.raft;

import com.google.protobuf.ByteString;
import io.fenceq.store.LayoutRow;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.raft.state.GroupStateMachine;
import java.util.List;

/** The {@link LayoutRow} that a node has applied. One thread uses it. It reads the row only after a change. */
final class AppliedLayout {
    private final GroupStateMachine state;
    private ByteString encoded = ByteString.EMPTY;
    private LeaseRecord readLease = LeaseRecord.INITIAL;

    /** {@code state} is that of group 0. */
    AppliedLayout(GroupStateMachine state) {
        this.state = state;
    }

    /** Returns no bytes if there is no row. */
    ByteString getEncoded() {
        LeaseRecord lease = state.findLease(LayoutRow.SLOT);
        // After a recovery, another row can have the same sequence, but not the same epoch.
        if (lease == null || lease.equals(readLease)) return encoded;
        var get = new ReadOperation.Get(LayoutRow.SLOT, Long.MAX_VALUE, 0, List.of(LayoutRow.createKey()));
        if (state.read(get, /* mayReadFiles= */ true) instanceof ReadResult.Values row) {
            byte[] value = row.values().get(0);
            encoded = value == null ? ByteString.EMPTY : ByteString.copyFrom(value);
            readLease = lease;
        }
        return encoded;
    }
}
