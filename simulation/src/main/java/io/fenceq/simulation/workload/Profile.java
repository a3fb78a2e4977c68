package io.fenceq.simulation.workload;

/** The kinds of fault in a run, and so what the run can require beyond G1-G5. */
public enum Profile {
    /** Every fault. Workers die, stall and complete late, so short leases must expire. */
    ALL_FAULTS,

    /**
     * Every fault but the death of a worker. Leases last an hour, so every lost hand-out must be recovered without its
     * lease expiring.
     */
    LONG_LEASES,

    /** Brokers and workers restart gracefully while store writes time out. Leases last an hour, and no enqueue may fail. */
    ROLLING_RESTART
}
