package io.fenceq.core.common;

import com.google.common.math.LongMath;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.fenceq.protocol.wire.FieldReader;
import io.fenceq.protocol.wire.FieldWriter;
import java.math.RoundingMode;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.function.Consumer;

/**
 * Reuses the buffers of one thread, so that they stay in the processor's cache and an idle link or shard holds none. A pooled
 * buffer survives collections, so each one that is replaced becomes garbage in the old generation. Sizes are therefore kept
 * apart: a small message does not occupy a large buffer, and a large one rarely outgrows its own. See journal/jvm-options.md.
 */
public final class WriterPool {
    static final int MAX_RETAINED_BYTES = 12 << 20;

    private static final int MIN_CAPACITY = 512;
    private static final int SIZE_CLASS_COUNT = 14;

    /** A buffer of one of this many larger classes is preferred to a new one. */
    private static final int MAX_CLASS_EXCESS = 2;

    /** The buffers of the class with index {@code i} have at least {@code MIN_CAPACITY << i} bytes. */
    private static final class SizeClass {
        final ArrayDeque<FieldWriter> writers = new ArrayDeque<>();
        int retainedBytes;
    }

    private final SizeClass[] sizeClasses = new SizeClass[SIZE_CLASS_COUNT];
    private int retainedBytes;

    public WriterPool() {
        Arrays.setAll(sizeClasses, index -> new SizeClass());
    }

    /** Returns the next {@code expectedBytes} of a caller whose last message had {@code byteCount}: a slowly falling maximum. */
    public static int updateExpectedBytes(int expectedBytes, int byteCount) {
        return Math.max(byteCount, expectedBytes - expectedBytes / 16);
    }

    /** Returns an empty writer. {@code expectedBytes} only selects its buffer. */
    public FieldWriter acquireWriter(int expectedBytes) {
        int minIndex = Math.min(getClassIndex(2L * expectedBytes - 1), SIZE_CLASS_COUNT - 1);
        for (int index = minIndex; index <= minIndex + MAX_CLASS_EXCESS && index < SIZE_CLASS_COUNT; index++) {
            if (!sizeClasses[index].writers.isEmpty()) return removeWriter(sizeClasses[index]);
        }
        return new FieldWriter(MIN_CAPACITY << minIndex);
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
        int index = getClassIndex(capacity);
        if (index >= SIZE_CLASS_COUNT) return;
        writer.clear();
        sizeClasses[index].writers.add(writer);
        sizeClasses[index].retainedBytes += capacity;
        retainedBytes += capacity;
        while (retainedBytes > MAX_RETAINED_BYTES) removeWriter(findLargestClass());
    }

    private static int getClassIndex(long capacity) {
        return LongMath.log2(Math.max(1, capacity / MIN_CAPACITY), RoundingMode.FLOOR);
    }

    private SizeClass findLargestClass() {
        return Collections.max(
                Arrays.asList(sizeClasses), Comparator.comparingInt(sizeClass -> sizeClass.retainedBytes));
    }

    @CanIgnoreReturnValue
    private FieldWriter removeWriter(SizeClass sizeClass) {
        FieldWriter writer = sizeClass.writers.removeLast();
        sizeClass.retainedBytes -= writer.getArray().length;
        retainedBytes -= writer.getArray().length;
        return writer;
    }
}
