package io.fenceq.store.raft;

import io.fenceq.store.LeaseRecord;
import io.fenceq.store.SlotStore;
import java.io.IOException;

/** The step of a {@link SingleReplicaRecovery} that needs the brokers' row format, which the store does not know. */
public interface QueuePauser {
    /** The caller holds {@code lease}, and has committed {@code lastSequence}. */
    void pauseQueues(SlotStore store, int shard, LeaseRecord lease, long lastSequence)
            throws IOException, InterruptedException;
}
