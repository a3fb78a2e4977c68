package io.fenceq.core.format;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.MessageLite;
import io.fenceq.protocol.wire.FieldWriter;
import io.fenceq.store.Mutations;

/** Encodes row values in one reused buffer, which stays in the processor's cache. */
public final class RowEncoder {
    /** Grows to at most twice the largest row, which request validation limits. */
    private final FieldWriter value = new FieldWriter();

    /** Returns the writer of the next value. */
    public FieldWriter beginValue() {
        value.clear();
        return value;
    }

    /** Puts the value that was written since {@link #beginValue}, and returns its length. */
    @CanIgnoreReturnValue
    public int putValue(Mutations.Builder mutations, byte[] key, long expiresAtMillis) {
        mutations.put(key, value.getArray(), value.size(), expiresAtMillis);
        return value.size();
    }

    public void putRow(Mutations.Builder mutations, byte[] key, MessageLite message) {
        beginValue().writeFields(message);
        putValue(mutations, key, Mutations.NEVER_EXPIRES);
    }
}
