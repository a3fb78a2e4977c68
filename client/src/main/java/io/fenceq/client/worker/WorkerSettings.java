package io.fenceq.client.worker;

import io.fenceq.client.connection.ConnectionSettings;
import io.fenceq.protocol.v1.Subscription;
import java.time.Duration;

/** The options of a worker. {@code subscription} has the fields that all its subscriptions share. */
public record WorkerSettings(
        ConnectionSettings connection,
        Subscription subscription,
        int concurrency,
        Duration attemptTimeout,
        Duration shutdownTimeout) {}
