package io.fenceq.core.shard.row;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.ChangeRecord;
import io.fenceq.core.shard.storage.Row;
import io.fenceq.core.shard.storage.ShardStorage;
import io.fenceq.store.Mutations;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one step of an operator's change, committed with its effect. A client or gateway that retries a change
 * cannot withdraw the earlier copy, which may arrive after a later change; that copy finds this row and changes nothing.
 */
public final class ChangeRow extends Row {
    private static final int OVERHEAD_BYTES = 400;
    private static final long RETENTION_MILLIS = Duration.ofDays(7).toMillis();

    private @Nullable ChangeRecord outcome;

    public ChangeRow(ShardStorage storage, ByteString key) {
        super(storage, key);
    }

    /** Returns null unless an earlier copy has run. */
    public @Nullable ChangeRecord getOutcome() {
        return outcome;
    }

    public void setOutcome(ChangeRecord.Builder newOutcome) {
        outcome = newOutcome.build();
        markChanged();
    }

    @Override
    public void decode(byte[] value) {
        outcome = RowValues.parseValue(ChangeRecord.parser(), value);
    }

    @Override
    public void encodeChanges(Mutations.Builder mutations) {
        mutations.put(
                encodeKey(),
                requireNonNull(outcome).toByteArray(),
                storage.tenure.getShardTimeMillis() + RETENTION_MILLIS);
    }

    @Override
    public int countVariableBytes() {
        return outcome == null ? 0 : outcome.getSerializedSize();
    }

    @Override
    public int estimateBytes() {
        return OVERHEAD_BYTES;
    }

    @Override
    protected boolean isCacheable() {
        return false;
    }
}
