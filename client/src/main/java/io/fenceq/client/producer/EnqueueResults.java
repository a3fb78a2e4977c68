package io.fenceq.client.producer;

import io.fenceq.client.producer.KeyOrder.PendingEnqueue;
import io.fenceq.protocol.v1.EnqueueTaskResponse;

/** Reports the results of enqueues to their callers. */
interface EnqueueResults {
    void succeed(PendingEnqueue enqueue, EnqueueTaskResponse response);

    void fail(PendingEnqueue enqueue, RuntimeException exception);
}
