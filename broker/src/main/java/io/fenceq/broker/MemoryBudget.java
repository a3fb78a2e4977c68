package io.fenceq.broker;

import java.util.concurrent.atomic.AtomicLong;

/** Counts the bytes that all client connections hold for one purpose. Thread safe. */
final class MemoryBudget {
    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    MemoryBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** A negative {@code byteCount} releases bytes. */
    void addBytes(long byteCount) {
        usedBytes.addAndGet(byteCount);
    }

    long getUsedBytes() {
        return usedBytes.get();
    }

    boolean isExceeded() {
        return usedBytes.get() > limitBytes;
    }
}
