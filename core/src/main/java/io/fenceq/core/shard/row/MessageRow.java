package io.fenceq.core.shard.row;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.fenceq.core.common.HeapSizes;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.shard.storage.Row;
import io.fenceq.core.shard.storage.ShardStorage;
import io.fenceq.store.Mutations;
import org.jspecify.annotations.Nullable;

/** A row that holds one message and has no index. */
public final class MessageRow<M extends Message> extends Row {
    private static final int OVERHEAD_BYTES = 600;

    private final Parser<M> parser;
    private @Nullable M value;
    private boolean isStored;

    public MessageRow(ShardStorage storage, ByteString key, Parser<M> parser) {
        super(storage, key);
        this.parser = parser;
    }

    public @Nullable M getValue() {
        return value;
    }

    /** Null deletes the row. */
    public void setValue(@Nullable M newValue) {
        value = newValue;
        markChanged();
    }

    @Override
    public void decode(byte[] bytes) {
        value = RowValues.parseValue(parser, bytes);
        isStored = true;
    }

    @Override
    public void encodeChanges(Mutations.Builder mutations) {
        if (value != null) mutations.put(encodeKey(), value.toByteArray(), Mutations.NEVER_EXPIRES);
        else if (isStored) mutations.delete(encodeKey());
        isStored = value != null;
    }

    @Override
    public int countVariableBytes() {
        return value == null ? 0 : value.getSerializedSize();
    }

    @Override
    public int estimateBytes() {
        int labelCount = value instanceof QueueDescriptor queue ? queue.getLabelsCount() : 0;
        return OVERHEAD_BYTES
                + HeapSizes.MAP_ENTRY_OVERHEAD_BYTES * labelCount
                + (value == null ? 0 : value.getSerializedSize());
    }
}
