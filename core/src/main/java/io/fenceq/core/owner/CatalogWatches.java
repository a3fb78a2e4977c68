package io.fenceq.core.owner;

import com.google.protobuf.ByteString;
import io.fenceq.core.common.Selectors;
import io.fenceq.core.proto.PoolShards;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.catalog.GroupPlacement;
import io.fenceq.core.shard.catalog.SelectedShardsOperation;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tells each pool with a prefix in which shards its queues lie, while this owner has the catalog. Such a pool is always
 * subscribed here. See docs/dispatch.md.
 *
 * <p>Invariant: while the catalog is open and a watch is complete, each subscriber has been sent every shard of every
 * matching queue. A creation is sent before its commit, and so before the queue can have a task.
 */
final class CatalogWatches {
    /** The shards of one subscription, in one tenure of the catalog. */
    private static final class Watch {
        final BitSet shards = new BitSet();
        boolean isComplete;
        boolean hasSkippedScan;
    }

    private final Owner owner;
    private final int shardCount;
    private final Map<Subscription, Watch> watchesBySubscription = new LinkedHashMap<>();

    /** The latest tenure that has opened here. */
    private @Nullable Shard catalog;

    CatalogWatches(Owner owner) {
        this.owner = owner;
        shardCount = owner.context.layout.getShardCount();
        owner.membership.addListener(this::startSkippedScans);
    }

    void addSubscriber(Subscriber subscriber) {
        Subscription subscription = subscriber.subscription;
        Watch watch = watchesBySubscription.get(subscription);
        if (watch != null) sendShards(watch, List.of(subscriber));
        else if (listSelectors(subscription).stream().anyMatch(Selectors::isPrefix)) startWatch(subscription);
    }

    /** Call it after {@code subscriber} has left its subscription. */
    void removeSubscriber(Subscriber subscriber) {
        if (!subscriber.subscription.hasSubscribers()) watchesBySubscription.remove(subscriber.subscription);
    }

    /** Returns whether {@code subscriber} has been sent all its shards. */
    boolean isComplete(Subscriber subscriber) {
        Watch watch = watchesBySubscription.get(subscriber.subscription);
        return watch != null && watch.isComplete;
    }

    /** Another owner may have created queues since this one last had the catalog. */
    void onCatalogOpened(Shard openedCatalog) {
        catalog = openedCatalog;
        List.copyOf(watchesBySubscription.keySet()).forEach(this::startWatch);
    }

    void onQueueCreated(QueueDescriptor queue) {
        for (Selector selector : owner.dispatcher.index.findSelectors(queue.getName())) {
            for (Subscription subscription : selector.getSubscriptions()) {
                Watch watch = watchesBySubscription.get(subscription);
                if (watch == null) continue;
                int knownCount = watch.shards.cardinality();
                GroupPlacement.addShards(queue.getGroup(), shardCount, watch.shards);
                if (watch.shards.cardinality() > knownCount) sendShards(watch, subscription.announcer.getSubscribers());
            }
        }
    }

    private void startWatch(Subscription subscription) {
        var watch = new Watch();
        watchesBySubscription.put(subscription, watch);
        Shard openCatalog = findOpenCatalog();
        if (openCatalog == null) return;
        if (!owner.membership.hasFullMesh()) {
            SelectedShardsOperation.findShards(
                    openCatalog, listSelectors(subscription), shards -> completeWatch(subscription, watch, shards));
        } else {
            // Most prefixes are at most of so few brokers, so a scan would gain nothing.
            watch.hasSkippedScan = true;
            watch.shards.set(0, shardCount);
            completeWatch(subscription, watch, watch.shards);
        }
    }

    private void completeWatch(Subscription subscription, Watch watch, BitSet shards) {
        if (watchesBySubscription.get(subscription) != watch) return;
        watch.shards.or(shards);
        watch.isComplete = true;
        sendShards(watch, subscription.announcer.getSubscribers());
    }

    private void startSkippedScans() {
        if (findOpenCatalog() == null || owner.membership.hasFullMesh()) return;
        for (var entry : List.copyOf(watchesBySubscription.entrySet())) {
            if (entry.getValue().hasSkippedScan) startWatch(entry.getKey());
        }
    }

    private void sendShards(Watch watch, Iterable<Subscriber> subscribers) {
        Shard openCatalog = findOpenCatalog();
        if (openCatalog == null || !watch.isComplete) return;
        PoolShards.Builder message = PoolShards.newBuilder()
                .setShards(ByteString.copyFrom(watch.shards.toByteArray()))
                .setTenureEpoch(openCatalog.tenure.getTenureEpoch());
        for (Subscriber subscriber : subscribers) {
            PoolShards poolShards = message.setPoolId(subscriber.poolId).build();
            subscriber.connection.append(poolShards.getSerializedSize()).addPoolShards(poolShards);
        }
    }

    private @Nullable Shard findOpenCatalog() {
        if (catalog != null && !catalog.isOpen()) catalog = null;
        return catalog;
    }

    private static List<String> listSelectors(Subscription subscription) {
        return subscription.selectors.stream().map(selector -> selector.text).toList();
    }
}
