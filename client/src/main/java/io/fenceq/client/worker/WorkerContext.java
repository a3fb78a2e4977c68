package io.fenceq.client.worker;

import io.fenceq.client.connection.ClientEnvironment;
import io.fenceq.client.connection.RetryPolicy;

/** What the streams and attempts of one worker share. */
record WorkerContext(
        ClientEnvironment environment, WorkerSettings settings, Application application, RetryPolicy retryPolicy) {}
