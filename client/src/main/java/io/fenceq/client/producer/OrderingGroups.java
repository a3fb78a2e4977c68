package io.fenceq.client.producer;

import static java.util.Objects.requireNonNull;

import io.fenceq.client.connection.ClientEnvironment;
import io.fenceq.protocol.v1.GetQueueRequest;
import io.fenceq.protocol.v1.Queue;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Caches the ordering group of each queue, and looks it up on request. */
final class OrderingGroups {
    enum Relation {
        SAME_GROUP,
        OTHER_GROUP,
        UNKNOWN
    }

    private static final int MAX_CACHED_QUEUES = 200_000;
    private static final long LOOKUP_TIMEOUT_MILLIS = 5_000;
    private static final long LOOKUP_RETRY_MILLIS = 1_000;

    private final ClientEnvironment environment;
    private final RetryingCaller caller;
    private final Consumer<String> onLookupEnded;
    private final Map<String, String> groupsByQueue = new LinkedHashMap<>();
    private final Map<String, Set<String>> waitingKeysByQueue = new HashMap<>();
    private final Set<String> recentlyRefusedQueues = new HashSet<>();

    /** {@code onLookupEnded} receives each ordering key that was passed to {@link #startLookup}. */
    OrderingGroups(ClientEnvironment environment, RetryingCaller caller, Consumer<String> onLookupEnded) {
        this.environment = environment;
        this.caller = caller;
        this.onLookupEnded = onLookupEnded;
    }

    @Nullable
    String findGroup(String queue) {
        return groupsByQueue.get(queue);
    }

    /** A queue whose lookup was refused is assumed to share the group of every other. */
    Relation compareQueues(String queue, String otherQueue) {
        return compareQueues(queue, otherQueue, Relation.SAME_GROUP);
    }

    Relation compareQueues(String queue, String otherQueue, Relation relationIfRefused) {
        if (queue.equals(otherQueue)) return Relation.SAME_GROUP;
        String group = findGroup(queue);
        String otherGroup = findGroup(otherQueue);
        if (group != null && otherGroup != null)
            return group.equals(otherGroup) ? Relation.SAME_GROUP : Relation.OTHER_GROUP;
        return recentlyRefusedQueues.contains(queue) || recentlyRefusedQueues.contains(otherQueue)
                ? relationIfRefused
                : Relation.UNKNOWN;
    }

    void recordQueue(Queue queue) {
        groupsByQueue.put(queue.getQueue(), queue.getOrderingGroup());
        if (groupsByQueue.size() > MAX_CACHED_QUEUES)
            forgetQueue(groupsByQueue.keySet().iterator().next());
    }

    void forgetQueue(String queue) {
        groupsByQueue.remove(queue);
    }

    /** Looks up the group of {@code queue}, unless it is known or was refused a moment ago. */
    void startLookup(String queue, String orderingKey) {
        if (groupsByQueue.containsKey(queue) || recentlyRefusedQueues.contains(queue)) return;
        Set<String> waitingKeys = waitingKeysByQueue.get(queue);
        if (waitingKeys == null) {
            waitingKeys = new LinkedHashSet<>();
            waitingKeysByQueue.put(queue, waitingKeys);
            caller.call(
                    Request.newBuilder()
                            .setGetQueue(
                                    GetQueueRequest.newBuilder().setQueue(queue).setOmitPartitions(true)),
                    environment.getTimeMillis() + LOOKUP_TIMEOUT_MILLIS,
                    (response, mayBeApplied) -> finishLookup(queue, response));
        }
        waitingKeys.add(orderingKey);
    }

    private void finishLookup(String queue, Response response) {
        if (response.hasGetQueue()) {
            recordQueue(response.getGetQueue());
        } else if (!response.getProblem().getRetryable()) {
            recentlyRefusedQueues.add(queue);
            environment.schedule(LOOKUP_RETRY_MILLIS, () -> recentlyRefusedQueues.remove(queue));
        }
        requireNonNull(waitingKeysByQueue.remove(queue)).forEach(onLookupEnded);
    }
}
