package io.fenceq.verification.chaos;

/** The faults of a chaos run. Those of one layer follow each other, and overlap with those of the other layers. */
public enum FaultType {
    KILL_BROKER(Layer.BROKERS),
    PAUSE_BROKER(Layer.BROKERS),
    /** Delays what a broker sends, for long enough that it is drained. */
    SLOW_BROKER(Layer.BROKERS),
    /** Clients still reach the broker. */
    ISOLATE_BROKER(Layer.BROKERS),
    CUT_BROKER_FROM_STORE_ONE_WAY(Layer.BROKERS),
    CUT_BROKER_FROM_PEERS_ONE_WAY(Layer.BROKERS),
    CUT_BROKER_FROM_CLIENTS_ONE_WAY(Layer.BROKERS),
    RESTART_BROKERS_GRACEFULLY(Layer.BROKERS),
    /** Kills a broker while slow disks leave it with many decisions that are not committed. */
    KILL_BROKER_WITH_UNCOMMITTED_STATE(Layer.BROKERS),
    KILL_WORKERS(Layer.BROKERS),
    RESTART_WORKERS_GRACEFULLY(Layer.BROKERS),

    KILL_STORE_LEADER(Layer.STORE),
    PAUSE_STORE_LEADER(Layer.STORE),
    /** Delays a leader's fsyncs or what it sends, for long enough that it is drained. */
    SLOW_STORE_LEADER(Layer.STORE),
    /** Brokers still reach the former leader. */
    ISOLATE_STORE_LEADER(Layer.STORE),
    CUT_STORE_ONE_WAY(Layer.STORE),
    SLOW_DISKS(Layer.STORE),
    FULL_DISK(Layer.STORE),
    ERASE_DISK(Layer.STORE),
    /** A replica restarts from an older copy of its directory. */
    RESTORE_OLD_DISK(Layer.STORE),
    LOSE_QUORUM(Layer.STORE),
    /** Also moves to the next rate of store timeouts. */
    RESTART_STORES_GRACEFULLY(Layer.STORE),
    /** Only on PostgreSQL: the synchronous standby replaces the primary. */
    FAIL_OVER_DATABASE(Layer.STORE),
    KILL_ALL_NODES(Layer.STORE),

    /** Removes the second replica set or adds it again, with commands that overlap and are killed. */
    MOVE_SHARDS(Layer.REPLICA_SETS),
    /** Multiplies the partitions of one ordering group, up to the workload's {@code queues.maxPartitionCount}. */
    SPLIT_GROUP(Layer.GROUPS);

    /** A group of faults that affect the same nodes. */
    public enum Layer {
        BROKERS,
        STORE,
        REPLICA_SETS,
        GROUPS
    }

    private final Layer layer;

    FaultType(Layer layer) {
        this.layer = layer;
    }

    /** True if it affects the nodes of both layers, so that no other fault may overlap with it. */
    public boolean isExclusive() {
        return this == KILL_ALL_NODES || this == KILL_BROKER_WITH_UNCOMMITTED_STATE;
    }

    public Layer getLayer() {
        return layer;
    }
}
