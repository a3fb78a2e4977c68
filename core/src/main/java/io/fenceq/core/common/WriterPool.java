package io.fenceq.core.common;

import com.google.protobuf.ByteString;
import io.fenceq.protocol.wire.FieldReader;
import io.fenceq.protocol.wire.FieldWriter;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** Reuses the buffers of one thread, so that they stay in the processor's cache and an idle link or shard holds none. */
public final class WriterPool {
    private static final int MAX_RETAINED_BYTES = 4 << 20;

    private final ArrayDeque<FieldWriter> writers = new ArrayDeque<>();
    private int retainedBytes;

    /** Returns an empty writer. */
    public FieldWriter acquireWriter() {
        FieldWriter writer = writers.pollLast();
        if (writer == null) return new FieldWriter();
        retainedBytes -= writer.getArray().length;
        return writer;
    }

    /** Passes a reader of a temporary copy of {@code encoded} to {@code consumer}, unless it is empty. */
    public void readFields(ByteString encoded, Consumer<FieldReader> consumer) {
        if (encoded.isEmpty()) return;
        FieldWriter copy = acquireWriter();
        copy.writeRawBytes(encoded);
        consumer.accept(new FieldReader(copy.getArray(), 0, copy.size()));
        releaseWriter(copy);
    }

    public void releaseWriter(FieldWriter writer) {
        if (retainedBytes + writer.getArray().length > MAX_RETAINED_BYTES) return;
        retainedBytes += writer.getArray().length;
        writer.clear();
        writers.add(writer);
    }
}
