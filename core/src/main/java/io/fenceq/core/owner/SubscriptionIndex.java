package io.fenceq.core.owner;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.fenceq.core.common.Selectors;
import io.fenceq.core.shard.QueuePartition;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Which subscriptions select which of an owner's partitions. */
final class SubscriptionIndex {
    private final ListMultimap<String, Subscription> subscriptionsBySelector = ArrayListMultimap.create();
    private final SortedMap<String, List<QueuePartition>> partitionsByQueueName = new TreeMap<>();
    private final IdentityHashMap<QueuePartition, List<Subscription>> subscriptionsByPartition =
            new IdentityHashMap<>();

    List<Subscription> getSubscriptions(QueuePartition partition) {
        return subscriptionsByPartition.getOrDefault(partition, List.of());
    }

    void addPartition(QueuePartition partition) {
        String name = partition.getQueueName();
        partitionsByQueueName.computeIfAbsent(name, key -> new ArrayList<>(1)).add(partition);
        Set<Subscription> matches = new LinkedHashSet<>(subscriptionsBySelector.get(name));
        for (int length = 0; length <= name.length(); length++) {
            matches.addAll(subscriptionsBySelector.get(Selectors.forPrefix(name.substring(0, length))));
        }
        subscriptionsByPartition.put(partition, new ArrayList<>(matches));
    }

    void removePartition(QueuePartition partition) {
        partitionsByQueueName.computeIfPresent(partition.getQueueName(), (name, partitions) -> {
            partitions.remove(partition);
            return partitions.isEmpty() ? null : partitions;
        });
        subscriptionsByPartition.remove(partition);
    }

    /** Returns the partitions that {@code subscription} selects. */
    Set<QueuePartition> addSubscription(Subscription subscription) {
        for (String selector : subscription.selectors) subscriptionsBySelector.put(selector, subscription);
        Set<QueuePartition> partitions = findPartitions(subscription);
        for (QueuePartition partition : partitions) getSubscriptions(partition).add(subscription);
        return partitions;
    }

    void removeSubscription(Subscription subscription) {
        for (String selector : subscription.selectors) subscriptionsBySelector.remove(selector, subscription);
        for (QueuePartition partition : findPartitions(subscription))
            getSubscriptions(partition).remove(subscription);
    }

    private Set<QueuePartition> findPartitions(Subscription subscription) {
        Set<QueuePartition> partitions = new LinkedHashSet<>();
        for (String selector : subscription.selectors) {
            String stem = Selectors.getStem(selector);
            String end = stem + (Selectors.isPrefix(selector) ? Character.MAX_VALUE : Character.MIN_VALUE);
            partitionsByQueueName.subMap(stem, end).values().forEach(partitions::addAll);
        }
        return partitions;
    }
}
