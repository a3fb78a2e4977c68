package io.fenceq.store.postgres;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** The {@link CommitTail} of each shard, and the limit on their total size. */
final class CommitTails {
    /** Also bounds the commits that another broker must apply when it takes this broker's shards over. */
    private static final long MAX_BYTES =
            Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 16);

    private final AtomicLong totalBytes = new AtomicLong();
    private final List<CommitTail> tails;

    CommitTails(int shardCount) {
        tails = Stream.generate(() -> new CommitTail(totalBytes))
                .limit(shardCount)
                .toList();
    }

    CommitTail getTail(int shard) {
        return tails.get(shard);
    }

    int getShardCount() {
        return tails.size();
    }

    boolean isFull() {
        return totalBytes.get() >= MAX_BYTES;
    }

    boolean isCheckpointUrgent() {
        return totalBytes.get() >= MAX_BYTES / 2;
    }
}
