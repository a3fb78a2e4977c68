package io.fenceq.core;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;

/** Allocated bytes measure work without a clock. */
final class Allocations {
    private Allocations() {}

    static long measureAllocatedBytes(Runnable action) {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        action.run();
        return threads.getCurrentThreadAllocatedBytes() - startBytes;
    }
}
