package io.fenceq.store;

import java.io.IOException;

/**
 * Reads whole shards while the store serves. {@link Store} cannot: its scans leave out the unscanned keys, and two reads
 * see different states. Methods block.
 */
public interface StoreExporter extends AutoCloseable {
    /** A chunk has about this size, or one larger row. */
    int CHUNK_BYTES = 4 << 20;

    interface ChunkConsumer {
        /** Receives puts only. */
        void acceptChunk(Mutations rows) throws IOException, InterruptedException;
    }

    int getShardCount();

    /** Returns the Unix time after which confirmed commits may be missing, if the store cannot prove that it is current. */
    default long getEndOfHistoryMillis() {
        return Long.MAX_VALUE;
    }

    /**
     * Passes on the unexpired rows of one state of {@code shard}, each once, and returns the lease of that state. It
     * includes every commit that was confirmed before this exporter was created, and before {@link #getEndOfHistoryMillis}.
     * If any shard's state has a commit, all have
     * the commits that were confirmed before that one was sent.
     */
    LeaseRecord exportShard(int shard, ChunkConsumer consumer) throws IOException, InterruptedException;

    @Override
    void close();
}
