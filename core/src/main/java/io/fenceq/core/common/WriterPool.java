package io.fenceq.core.common;

import com.google.protobuf.ByteString;
import io.fenceq.protocol.wire.FieldReader;
import io.fenceq.protocol.wire.FieldWriter;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** Reuses the buffers of one thread, so that they stay in the processor's cache and an idle link or shard holds none. */
public final class WriterPool {
    /** Hundreds of small messages await a commit or a frame at once. With one class, each buffer would grow to the largest size. */
    private static final int MAX_SMALL_BYTES = 8 << 10;

    private static final class SizeClass {
        static final int MAX_RETAINED_BYTES = 4 << 20;

        final ArrayDeque<FieldWriter> writers = new ArrayDeque<>();
        int retainedBytes;
    }

    private final SizeClass small = new SizeClass();
    private final SizeClass large = new SizeClass();

    /** Returns the next {@code expectedBytes} of a caller whose last message had {@code byteCount}: a slowly falling maximum. */
    public static int updateExpectedBytes(int expectedBytes, int byteCount) {
        return Math.max(byteCount, expectedBytes - expectedBytes / 16);
    }

    /** Returns an empty writer. {@code expectedBytes} only selects its buffer. */
    public FieldWriter acquireWriter(int expectedBytes) {
        // A buffer is up to twice as large as its content.
        SizeClass sizeClass = 2 * expectedBytes > MAX_SMALL_BYTES ? large : small;
        FieldWriter writer = sizeClass.writers.pollLast();
        if (writer == null) return new FieldWriter();
        sizeClass.retainedBytes -= writer.getArray().length;
        return writer;
    }

    /** Passes a reader of a temporary copy of {@code encoded} to {@code consumer}, unless it is empty. */
    public void readFields(ByteString encoded, Consumer<FieldReader> consumer) {
        if (encoded.isEmpty()) return;
        FieldWriter copy = acquireWriter(encoded.size());
        copy.writeRawBytes(encoded);
        consumer.accept(new FieldReader(copy.getArray(), 0, copy.size()));
        releaseWriter(copy);
    }

    public void releaseWriter(FieldWriter writer) {
        int capacity = writer.getArray().length;
        SizeClass sizeClass = capacity > MAX_SMALL_BYTES ? large : small;
        if (sizeClass.retainedBytes + capacity > SizeClass.MAX_RETAINED_BYTES) return;
        sizeClass.retainedBytes += capacity;
        writer.clear();
        sizeClass.writers.add(writer);
    }
}
