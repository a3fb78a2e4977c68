package io.fenceq.broker.sqs;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.fenceq.protocol.v1.Queue;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Caches the attributes that sending and receiving need. Thread-safe. */
final class QueueConfigs {
    /** The time until a change reaches the other brokers. SQS allows itself 60 s. */
    private static final Duration TIME_TO_LIVE = Duration.ofSeconds(10);

    private static final int MAX_QUEUE_COUNT = 100_000;

    record QueueConfig(
            String queue,
            long queueId,
            boolean hasContentBasedDeduplication,
            boolean hasMessageGroupScope,
            int delaySeconds,
            int maxMessageBytes,
            int waitSeconds,
            @Nullable RedrivePolicy redrivePolicy) {
        static QueueConfig readConfig(Queue queue) {
            Map<String, String> attributes = QueueAttributes.readAttributes(queue);
            String policy = attributes.get(QueueAttributes.REDRIVE_POLICY);
            return new QueueConfig(
                    queue.getQueue(),
                    queue.getQueueId(),
                    Boolean.parseBoolean(attributes.get(QueueAttributes.CONTENT_BASED_DEDUPLICATION)),
                    QueueAttributes.MESSAGE_GROUP_SCOPE.equals(attributes.get(QueueAttributes.DEDUPLICATION_SCOPE)),
                    QueueAttributes.getInteger(attributes, QueueAttributes.DELAY_SECONDS),
                    QueueAttributes.getInteger(attributes, QueueAttributes.MAXIMUM_MESSAGE_SIZE),
                    QueueAttributes.getInteger(attributes, QueueAttributes.WAIT_TIME_SECONDS),
                    policy == null ? null : RedrivePolicy.parsePolicy(policy));
        }
    }

    /** {@code config} was current at some time after {@code readNanos}. Null keeps an earlier read from being cached. */
    private record CachedConfig(@Nullable QueueConfig config, long readNanos) {}

    private final Cache<String, CachedConfig> configsByQueue = CacheBuilder.newBuilder()
            .maximumSize(MAX_QUEUE_COUNT)
            .expireAfterWrite(TIME_TO_LIVE)
            .build();

    /**
     * Runs {@code action} with the queue's configuration. A cached one may be that of a deleted queue, so the action must make
     * its effects depend on {@link QueueConfig#queueId}. If it is refused, and the name has another queue by now, it runs again.
     */
    <T> CompletableFuture<T> runWithConfig(
            SqsCall call, String queue, Function<QueueConfig, CompletableFuture<T>> action) {
        return getConfig(call, queue)
                .thenCompose(config -> completedFuture(config)
                        .thenCompose(action)
                        .exceptionallyCompose(failure -> {
                            if (SqsException.unwrapFailure(failure).error.isRetryable()) return failedFuture(failure);
                            return loadConfig(call, queue)
                                    .thenCompose(current -> current.queueId == config.queueId
                                            ? failedFuture(failure)
                                            : runWithConfig(call, queue, action));
                        }));
    }

    private CompletableFuture<QueueConfig> getConfig(SqsCall call, String queue) {
        QueueConfig config = findCachedConfig(queue);
        return config != null ? completedFuture(config) : loadConfig(call, queue);
    }

    @Nullable
    QueueConfig findCachedConfig(String queue) {
        CachedConfig cached = configsByQueue.getIfPresent(queue);
        return cached != null && System.nanoTime() - cached.readNanos < TIME_TO_LIVE.toNanos() ? cached.config : null;
    }

    /** Returns the current configuration. */
    CompletableFuture<QueueConfig> loadConfig(SqsCall call, String queue) {
        long readNanos = System.nanoTime();
        return call.lookUpQueue(queue).thenApply(description -> {
            QueueConfig config = QueueConfig.readConfig(description);
            cacheIfLatest(queue, new CachedConfig(config, readNanos));
            return config;
        });
    }

    private void cacheIfLatest(String queue, CachedConfig entry) {
        configsByQueue
                .asMap()
                .merge(queue, entry, (cached, next) -> next.readNanos - cached.readNanos >= 0 ? next : cached);
    }

    void removeConfig(String queue) {
        cacheIfLatest(queue, new CachedConfig(null, System.nanoTime()));
    }
}
