package io.fenceq.outbox;

import com.google.common.cache.CacheBuilder;
import io.fenceq.client.FenceqClient;
import io.fenceq.protocol.v1.GetQueueRequest;
import io.fenceq.protocol.v1.Request;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Looks the ordering groups of queues up in the background. */
final class QueueGroups {
    private static final int MAX_QUEUE_COUNT = 10_000;
    /** A queue can be created later, or again in another group. */
    private static final Duration RETENTION = Duration.ofMinutes(1);

    private final FenceqClient client;
    private final Map<String, CompletableFuture<String>> groupsByQueue = CacheBuilder.newBuilder()
            .maximumSize(MAX_QUEUE_COUNT)
            .expireAfterWrite(RETENTION)
            .<String, CompletableFuture<String>>build()
            .asMap();

    QueueGroups(FenceqClient client) {
        this.client = client;
    }

    /** Returns false while that is unknown. */
    boolean haveSameGroup(String queue, String otherQueue) {
        if (queue.equals(otherQueue)) return true;
        String group = findGroup(queue);
        String otherGroup = findGroup(otherQueue);
        return group != null && group.equals(otherGroup);
    }

    private @Nullable String findGroup(String queue) {
        CompletableFuture<String> group = groupsByQueue.computeIfAbsent(queue, this::lookUpGroup);
        return group.isDone() && !group.isCompletedExceptionally() ? group.join() : null;
    }

    private CompletableFuture<String> lookUpGroup(String queue) {
        return client.callAsync(Request.newBuilder()
                        .setGetQueue(GetQueueRequest.newBuilder().setQueue(queue))
                        .build())
                .thenApply(response -> response.getGetQueue().getOrderingGroup());
    }
}
