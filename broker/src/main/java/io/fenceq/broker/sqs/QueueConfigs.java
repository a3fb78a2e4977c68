package io.fenceq.broker.sqs;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.fenceq.protocol.v1.Queue;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Caches the attributes that sending and receiving need. Thread-safe. */
final class QueueConfigs {
    /** The time until a change reaches the other brokers. SQS allows itself 60 s. */
    private static final Duration TIME_TO_LIVE = Duration.ofSeconds(10);

    private static final int MAX_QUEUE_COUNT = 100_000;

    record QueueConfig(
            String queue,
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
                    Boolean.parseBoolean(attributes.get(QueueAttributes.CONTENT_BASED_DEDUPLICATION)),
                    QueueAttributes.MESSAGE_GROUP_SCOPE.equals(attributes.get(QueueAttributes.DEDUPLICATION_SCOPE)),
                    QueueAttributes.getInteger(attributes, QueueAttributes.DELAY_SECONDS),
                    QueueAttributes.getInteger(attributes, QueueAttributes.MAXIMUM_MESSAGE_SIZE),
                    QueueAttributes.getInteger(attributes, QueueAttributes.WAIT_TIME_SECONDS),
                    policy == null ? null : RedrivePolicy.parsePolicy(policy));
        }
    }

    private final Cache<String, QueueConfig> configsByQueue = CacheBuilder.newBuilder()
            .maximumSize(MAX_QUEUE_COUNT)
            .expireAfterWrite(TIME_TO_LIVE)
            .build();

    CompletableFuture<QueueConfig> getConfig(SqsCall call, String queue) {
        QueueConfig config = configsByQueue.getIfPresent(queue);
        return config != null
                ? CompletableFuture.completedFuture(config)
                : call.getQueue(queue).thenApply(this::updateConfig);
    }

    QueueConfig updateConfig(Queue queue) {
        QueueConfig config = QueueConfig.readConfig(queue);
        configsByQueue.put(queue.getQueue(), config);
        return config;
    }

    void removeConfig(String queue) {
        configsByQueue.invalidate(queue);
    }
}
