package io.fenceq.store;

/**
 * A broker process.
 *
 * @param incarnation random, new for each start of the process
 * @param peerAddress host:port for other brokers
 * @param httpAddress host:port for clients
 * @param isDraining whether the broker takes no shards, because it is starting or stopping
 * @param placementState ASCII text of at most {@link #MAX_PLACEMENT_STATE_CHARS} characters, opaque to the store
 */
public record Member(
        String name,
        long incarnation,
        String peerAddress,
        String httpAddress,
        boolean isDraining,
        String placementState) {
    public static final int MAX_PLACEMENT_STATE_CHARS = 20_480;

    /** A member without a placement state. */
    public Member(String name, long incarnation, String peerAddress, String httpAddress, boolean isDraining) {
        this(name, incarnation, peerAddress, httpAddress, isDraining, "");
    }
}
