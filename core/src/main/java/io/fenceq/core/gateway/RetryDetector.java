package io.fenceq.core.gateway;

import com.google.common.hash.Hashing;
import io.fenceq.protocol.Enqueues;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.Request;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;

/** Tells a stream's retries from a replay of old tasks, by a sample of the tasks that were recently confirmed on it. */
final class RetryDetector {
    /** 5 s. A caller with a longer timeout does not time out in a stream's window. */
    private static final int MAX_AGE_CHECKS = 50;

    /** Stands for 65,536 requests. */
    private static final int MAX_SAMPLE_COUNT = 1_024;

    private final Long2LongLinkedOpenHashMap checkNumbersByTaskHash = new Long2LongLinkedOpenHashMap(0);
    private long checkNumber;

    /** Call it for each confirmed enqueue. Returns whether it is known to repeat a recent one. */
    boolean recordConfirmation(Request enqueue) {
        if (!Enqueues.isSampled(enqueue)) return false;
        EnqueueTaskRequest task = Enqueues.getFirstTask(enqueue);
        long taskHash = Hashing.farmHashFingerprint64()
                .hashUnencodedChars(String.join("\n", task.getQueue(), task.getOrderingKey(), task.getTaskKey()))
                .asLong();
        if (checkNumbersByTaskHash.containsKey(taskHash)) return true;
        if (checkNumbersByTaskHash.size() < MAX_SAMPLE_COUNT) checkNumbersByTaskHash.put(taskHash, checkNumber);
        return false;
    }

    /** Call it every 100 ms. */
    void runCheck() {
        checkNumber++;
        while (!checkNumbersByTaskHash.isEmpty()
                && checkNumber - checkNumbersByTaskHash.get(checkNumbersByTaskHash.firstLongKey()) > MAX_AGE_CHECKS) {
            checkNumbersByTaskHash.removeFirstLong();
        }
    }
}
