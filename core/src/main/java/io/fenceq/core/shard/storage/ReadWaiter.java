package io.fenceq.core.shard.storage;

import io.fenceq.core.environment.Preloadable;

/** Waits for any number of store reads. Each call of {@link #beginWait} is followed by one of {@link #endWait}. */
public interface ReadWaiter extends Preloadable {
    void beginWait();

    void endWait();
}
