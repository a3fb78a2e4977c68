package io.fenceq.core;

import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * What one gateway takes from the thread that runs it.
 *
 * @param executor runs tasks on that thread, in order, and flushes the gateway after them
 * @param peers opens links to other brokers, whose listeners run on that thread
 */
public record GatewayThread(Executor executor, PeerConnector peers, RandomGenerator random) {}
