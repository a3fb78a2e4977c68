package io.fenceq.store.raft.state;

import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.StampedLock;

/** Lets one thread wait for the reads that are running, without delaying the reads that start meanwhile. */
final class ReadBarrier {
    private volatile StampedLock generation = new StampedLock();

    /** Starts a read. Unlocking the result ends it. */
    Lock startRead() {
        while (true) {
            Lock lock = generation.asReadLock();
            if (lock.tryLock()) return lock;
        }
    }

    /** Any read that is running on return has started after this call began. Only one thread may call it. */
    void waitForRunningReads() {
        StampedLock ended = generation;
        generation = new StampedLock();
        // It stays locked, so a reader that still holds a reference to it tries again with the new generation.
        long unused = ended.writeLock();
    }
}
