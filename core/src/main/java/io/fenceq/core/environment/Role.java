package io.fenceq.core.environment;

/**
 * One of a broker's deterministic state machines: its {@code BrokerCore}, a further owner, or a gateway.
 *
 * <p>One thread makes every call of an instance, those of listeners and store callbacks included. Inputs only change
 * state; {@link #flush} sends what they produced, in batches. An exception from any call is a violated invariant, after
 * which the broker must stop.
 */
public interface Role {
    /** Runs due timers and sends all pending output. Returns the {@link Clock#getNanos} by which to call it again. */
    long flush();

    /** Returns how many requests this role has handled. At a high rate, its thread collects larger batches. */
    long getRequestCount();

    /** Moves this role's shards or streams to other brokers. It still serves requests. */
    void startDraining();

    /** Returns whether a draining role has handed over its shards or streams. Calls may be in progress. */
    boolean isDrained();
}
