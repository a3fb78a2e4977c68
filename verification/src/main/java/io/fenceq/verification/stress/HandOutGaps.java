package io.fenceq.verification.stress;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/** The longest time for which one queue handed out no task. Thread-safe. */
final class HandOutGaps {
    private final Map<String, AtomicLong> lastNanosByQueue = new ConcurrentHashMap<>();
    private final AtomicLong maxGapNanos = new AtomicLong();

    void recordHandOut(String queue) {
        long nowNanos = System.nanoTime();
        long gapNanos = nowNanos
                - lastNanosByQueue
                        .computeIfAbsent(queue, name -> new AtomicLong(nowNanos))
                        .getAndSet(nowNanos);
        if (gapNanos > maxGapNanos.get()) maxGapNanos.accumulateAndGet(gapNanos, Math::max);
    }

    void forgetEndedGaps() {
        maxGapNanos.set(0);
    }

    /** Includes the gaps that have not ended, of the queues that still have tasks. */
    double getMaxGapSeconds(Predicate<String> hasTasks) {
        long nowNanos = System.nanoTime();
        long gapNanos = maxGapNanos.get();
        for (Map.Entry<String, AtomicLong> queue : lastNanosByQueue.entrySet()) {
            long openGapNanos = nowNanos - queue.getValue().get();
            if (openGapNanos > gapNanos && hasTasks.test(queue.getKey())) gapNanos = openGapNanos;
        }
        return gapNanos / 1e9;
    }
}
