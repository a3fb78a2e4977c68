package io.fenceq.client.producer;

import io.fenceq.client.connection.ConnectionSettings;

/** The limits of a producer's calls. */
public record ProducerSettings(
        ConnectionSettings connection, long callTimeoutMillis, int maxPendingCalls, long maxPendingBytes) {}
