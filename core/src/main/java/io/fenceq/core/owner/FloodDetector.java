package io.fenceq.core.owner;

import static io.fenceq.core.common.Context.MILLISECOND;

import io.fenceq.protocol.Enqueues;
import io.fenceq.protocol.v1.Request;
import java.util.HashSet;
import java.util.Set;

/**
 * Tells a flood from a load that is only somewhat too high, by comparing the new tasks that arrive with those that start.
 * Retries do not count: they would make any load look like a flood for as long as it is treated as one.
 */
final class FloodDetector {
    private static final int FLOOD_FACTOR = 3;
    private static final long PERIOD = 250 * MILLISECOND;

    /** A task key is remembered for one or two generations, and so for longer than the SDKs' maximum backoff. */
    private static final long GENERATION = 3_000 * MILLISECOND;

    private static final int MAX_KEYS_PER_GENERATION = 1 << 16;

    private Set<Integer> keyHashes = new HashSet<>();
    private Set<Integer> previousKeyHashes = new HashSet<>();
    private long generationEndNanos;
    private long periodEndNanos;
    private long newTaskCount;
    private long startedTaskCount;
    private boolean isFlooded;

    /** Call for each enqueue that cannot start at once. */
    void recordArrival(Request request, long nowNanos) {
        if (!Enqueues.isSampled(request)) return;
        if (nowNanos >= generationEndNanos || keyHashes.size() == MAX_KEYS_PER_GENERATION) {
            previousKeyHashes = keyHashes;
            keyHashes = new HashSet<>();
            generationEndNanos = nowNanos + GENERATION;
        }
        int keyHash = Enqueues.getFirstTask(request).getTaskKey().hashCode();
        if (keyHashes.add(keyHash) && !previousKeyHashes.contains(keyHash)) {
            newTaskCount += (long) Enqueues.SAMPLE_INTERVAL * Enqueues.countTasks(request);
        }
    }

    /** Call for each such enqueue that starts. */
    void recordStart(Request request) {
        startedTaskCount += Enqueues.countTasks(request);
    }

    boolean checkFlooded(long nowNanos) {
        if (nowNanos >= periodEndNanos) {
            isFlooded = newTaskCount > FLOOD_FACTOR * startedTaskCount;
            newTaskCount = 0;
            startedTaskCount = 0;
            periodEndNanos = nowNanos + PERIOD;
        }
        return isFlooded;
    }
}
