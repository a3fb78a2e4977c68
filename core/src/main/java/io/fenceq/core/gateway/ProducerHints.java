package io.fenceq.core.gateway;

import static io.fenceq.core.common.Context.MILLISECOND;
import static io.fenceq.core.common.Context.SECOND;

import io.fenceq.core.access.Principal;
import io.fenceq.core.gateway.directory.QueueDirectory;
import io.fenceq.core.gateway.routing.QueueRoute;
import io.fenceq.core.gateway.routing.Router;
import io.fenceq.protocol.Enqueues;
import io.fenceq.protocol.v1.QueueShards;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.ShardOwners;
import io.fenceq.store.Member;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tells one stream's producer where to send the enqueues that this gateway had to forward to another broker, and the partitions of overloaded queues. */
final class ProducerHints {
    private static final long MIN_OWNERS_INTERVAL_NANOS = 250 * MILLISECOND;

    /** Unchanged owners are repeated, because another gateway may have sent the producer outdated ones since. */
    private static final long OWNERS_REPEAT_INTERVAL_NANOS = 5 * SECOND;

    /** A producer that has missed this many queues gets this many further routes with each miss, before it needs them. */
    private static final int READ_AHEAD_QUEUES = 32;

    /** At most this many overloaded queues get a hint per OWNERS_REPEAT_INTERVAL_NANOS. The busiest ones are refused first. */
    private static final int MAX_OVERLOADED_QUEUES = 64;

    private final ClientStream stream;
    private final Principal principal;
    private final Router router;
    private final QueueDirectory directory;
    private final AdvertisedOwners advertisedOwners;
    private final Set<String> missedQueues = new HashSet<>();
    private final Set<String> overloadedQueues = new HashSet<>();
    private long overloadEndNanos = Long.MIN_VALUE;
    private @Nullable ShardOwners sentOwners;
    private long ownersSentNanos;
    private int readAheadIndex;

    ProducerHints(ClientStream stream, Principal principal, Gateway gateway) {
        this.stream = stream;
        this.principal = principal;
        router = gateway.router;
        directory = gateway.directory;
        advertisedOwners = gateway.advertisedOwners;
    }

    /** Only a successful or overloaded enqueue gets a hint, so a caller learns nothing about a queue beyond its reach. */
    void recordResponse(Request request, Response response) {
        int partition;
        if (response.hasEnqueueTask()) {
            partition = response.getEnqueueTask().getPartition();
        } else if (response.hasEnqueueTasks()
                && response.getEnqueueTasks().getResults(0).hasTask()) {
            partition = response.getEnqueueTasks().getResults(0).getTask().getPartition();
        } else {
            if (Enqueues.countRefusedTasks(request, response) > 0)
                recordOverload(Enqueues.getFirstTask(request).getQueue());
            return;
        }
        QueueRoute route =
                directory.findCachedRoute(Enqueues.getFirstTask(request).getQueue());
        if (route != null) recordEnqueue(route, partition);
    }

    /** Without the partitions, an SDK cannot tell which of them refuse, and its window would overshoot by half in each round trip. */
    private void recordOverload(String queue) {
        long nowNanos = router.context.getNanos();
        if (nowNanos >= overloadEndNanos) {
            overloadedQueues.clear();
            overloadEndNanos = nowNanos + OWNERS_REPEAT_INTERVAL_NANOS;
        }
        if (overloadedQueues.size() >= MAX_OVERLOADED_QUEUES || overloadedQueues.contains(queue)) return;
        QueueRoute route = directory.findCachedRoute(queue);
        if (route == null || !principal.canReach(queue)) return;
        overloadedQueues.add(queue);
        sendRoute(route);
    }

    void recordEnqueue(QueueRoute route, int partition) {
        Member owner = router.membership.getOwner(route.getShard(partition));
        boolean isForwarded = owner != null && owner.incarnation() != router.membership.getIncarnation();
        sendOwnersIfDue(isForwarded);
        if (!isForwarded) return;
        sendRoute(route);
        if (missedQueues.size() < READ_AHEAD_QUEUES) missedQueues.add(route.name());
        else sendFurtherRoutes(route);
    }

    /** In a large cluster, the owners are a large message, and each of a producer's many streams would repeat a change. */
    @SuppressWarnings("ReferenceEquality") // AdvertisedOwners keeps the instance while the owners are equal.
    private void sendOwnersIfDue(boolean isForwarded) {
        if (!isForwarded && (sentOwners == null || !router.membership.hasFullMesh())) return;
        ShardOwners owners = advertisedOwners.getShardOwners();
        long ageNanos = router.context.getNanos() - ownersSentNanos;
        boolean isDue = owners == sentOwners
                ? isForwarded && ageNanos >= OWNERS_REPEAT_INTERVAL_NANOS
                : sentOwners == null || ageNanos >= MIN_OWNERS_INTERVAL_NANOS;
        if (!isDue) return;
        sentOwners = owners;
        ownersSentNanos += ageNanos;
        stream.append(owners.getSerializedSize()).setShardOwners(owners);
    }

    private void sendFurtherRoutes(QueueRoute missedRoute) {
        List<QueueRoute> routes = directory.prefetcher.listRoutes(readAheadIndex, READ_AHEAD_QUEUES);
        if (routes.isEmpty()) directory.prefetcher.recordProducerMiss(missedRoute);
        for (QueueRoute route : routes) {
            readAheadIndex++;
            if (principal.canReach(route.name())) sendRoute(route);
        }
    }

    private void sendRoute(QueueRoute route) {
        QueueShards shards = QueueShards.newBuilder()
                .setQueue(route.name())
                .setFirstShard(route.firstShard())
                .setPartitionCount(route.partitionCount())
                .build();
        stream.append(shards.getSerializedSize()).addQueueShards(shards);
    }
}
