package io.fenceq.store;

/**
 * A broker process.
 *
 * @param incarnation random, new for each start of the process
 * @param peerAddress host:port for other brokers
 * @param httpAddress host:port for clients
 * @param isDraining whether the broker takes no shards, because it is starting or stopping
 */
public record Member(String name, long incarnation, String peerAddress, String httpAddress, boolean isDraining) {}
