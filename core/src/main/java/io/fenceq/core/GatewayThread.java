package io.fenceq.core;

import java.util.random.RandomGenerator;

/**
 * What one gateway takes from the thread that runs it.
 *
 * @param clock has the same origin as the {@link BrokerCore}'s
 * @param peers opens links to other brokers, whose listeners run on that thread
 */
public record GatewayThread(RoleExecutor executor, Clock clock, PeerConnector peers, RandomGenerator random) {}
