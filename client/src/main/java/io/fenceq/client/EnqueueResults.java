package io.fenceq.client;

import io.fenceq.protocol.v1.EnqueueTaskResponse;

/** Reports the results of enqueues to their callers. */
interface EnqueueResults {
    void succeed(PendingEnqueue enqueue, EnqueueTaskResponse response);

    void fail(PendingEnqueue enqueue, FenceqException exception);
}
