package io.fenceq.store.raft;

import io.fenceq.store.LeaseRecord;
import io.fenceq.store.raft.consensus.disk.Disk;
import io.fenceq.store.raft.state.GroupStateMachine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Keeps brokers away from a node between the start of a recovery and the raising of the epochs. Thread-safe. */
final class RecoveryLock {
    private record EpochRequirement(GroupStateMachine state, List<Integer> shards, long minEpoch) {
        boolean isMet() {
            return shards.stream().allMatch(shard -> {
                LeaseRecord lease = state.findLease(shard);
                return lease != null && lease.epoch() >= minEpoch;
            });
        }
    }

    private final Path dataDirectory;
    private final Path file;
    private final Queue<EpochRequirement> unmetRequirements = new ConcurrentLinkedQueue<>();
    private volatile boolean hasFile;

    RecoveryLock(Path dataDirectory) {
        this.dataDirectory = dataDirectory;
        file = dataDirectory.resolve("recovery-lock");
        hasFile = Files.exists(file);
    }

    /**
     * Holds the lock until {@code shards} have {@code minEpoch}. Releases up to 0.4.1 resumed from copies without a lock
     * file, and raised the epochs at the first write. The replay of the log shows whether that write has happened.
     */
    void requireMinEpoch(GroupStateMachine state, List<Integer> shards, long minEpoch) {
        if (minEpoch > 0) unmetRequirements.add(new EpochRequirement(state, shards, minEpoch));
    }

    boolean isLocked() {
        if (!unmetRequirements.isEmpty()) unmetRequirements.removeIf(EpochRequirement::isMet);
        return hasFile || !unmetRequirements.isEmpty();
    }

    boolean hasFile() {
        return hasFile;
    }

    /** Waits for the disk. */
    synchronized void setLocked(boolean isLocked) throws IOException {
        if (isLocked) {
            Files.write(file, new byte[0]);
        } else {
            Files.deleteIfExists(file);
        }
        new Disk().syncDirectory(dataDirectory);
        hasFile = isLocked;
    }
}
