package io.fenceq.core.common;

import io.fenceq.protocol.wire.FieldWriter;
import java.util.ArrayDeque;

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

    public void releaseWriter(FieldWriter writer) {
        if (retainedBytes + writer.getArray().length > MAX_RETAINED_BYTES) return;
        retainedBytes += writer.getArray().length;
        writer.clear();
        writers.add(writer);
    }
}
