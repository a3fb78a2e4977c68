package io.fenceq.client.producer;

import io.fenceq.protocol.v1.EnqueueTaskRequest;
import org.jspecify.annotations.Nullable;

/** What all calls for one task have in common. */
record TaskIdentity(String queue, String orderingKey, String taskKey) {
    /** Not the 31 of String, with which ("a1", "b22") and ("a2", "b12") would collide. */
    private static final int HASH_FACTOR = 0x9e3779b1;

    static TaskIdentity of(EnqueueTaskRequest task) {
        return new TaskIdentity(task.getQueue(), task.getOrderingKey(), task.getTaskKey());
    }

    /** The generated methods share one type profile with all records, so the compiler cannot inline them. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof TaskIdentity identity
                && taskKey.equals(identity.taskKey)
                && orderingKey.equals(identity.orderingKey)
                && queue.equals(identity.queue);
    }

    @Override
    public int hashCode() {
        return (queue.hashCode() * HASH_FACTOR + orderingKey.hashCode()) * HASH_FACTOR + taskKey.hashCode();
    }
}
