package io.fenceq.protocol;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;

/** Maps keys to partitions. Stored tasks and the SDKs' routing depend on the result, so it must never change. */
public final class Partitioning {
    private Partitioning() {}

    /** {@code key} is an ordering key, or the task key of a task without one. */
    public static int getPartition(String key, int partitionCount) {
        byte[] bytes = key.getBytes(StandardCharsets.UTF_8);
        return getPartition(bytes, 0, bytes.length, partitionCount);
    }

    /** The key is a range of {@code bytes}, in UTF-8. */
    public static int getPartition(byte[] bytes, int offset, int length, int partitionCount) {
        if (partitionCount == 1) return 0;
        long hash =
                Hashing.farmHashFingerprint64().hashBytes(bytes, offset, length).asLong();
        return (int) Long.remainderUnsigned(hash, partitionCount);
    }
}
