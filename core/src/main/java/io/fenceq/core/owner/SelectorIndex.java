package io.fenceq.core.owner;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.SortedMultiset;
import com.google.common.collect.TreeMultiset;
import com.google.common.primitives.Ints;
import io.fenceq.core.common.Selectors;
import io.fenceq.core.shard.partition.EvictedQueue;
import io.fenceq.core.shard.partition.QueuePartition;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2ObjectSortedMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Which selectors match which of an owner's partitions. It holds only the partitions that have reported ready tasks, and
 * each selector once, however many subscriptions list it.
 */
final class SelectorIndex {
    /** {@code sequence} tells the partitions of one queue apart. */
    private record Position(String queueName, long sequence) {}

    private record Entry(QueuePartition partition, Position position, List<Selector> selectors) {}

    private static final Comparator<Position> POSITION_ORDER =
            Comparator.comparing(Position::queueName).thenComparingLong(Position::sequence);

    private final Function<String, Selector> selectorFactory;
    private final Consumer<QueuePartition> removalListener;
    private final Map<String, Selector> selectorsByName = new HashMap<>();
    private final Map<String, Selector> selectorsByPrefix = new HashMap<>();
    private final SortedMultiset<Integer> prefixLengths = TreeMultiset.create();
    private int[] distinctPrefixLengths = {};
    /** In the order of their sequences. */
    private final Object2ObjectSortedMap<QueuePartition, Entry> entriesByPartition =
            new Object2ObjectLinkedOpenHashMap<>();

    /** Only a new selector needs this order, so it lacks the entries from {@link #firstUnsortedSequence} on. */
    private final SortedMap<Position, Entry> entriesByPosition = new TreeMap<>(POSITION_ORDER);
    /** The queues whose evicted partitions have dispatchable tasks. */
    private final SortedMap<Position, EvictedQueue> evictedQueuesByPosition = new TreeMap<>(POSITION_ORDER);

    private long nextSequence;
    private long firstUnsortedSequence;

    SelectorIndex(Function<String, Selector> selectorFactory, Consumer<QueuePartition> removalListener) {
        this.selectorFactory = selectorFactory;
        this.removalListener = removalListener;
    }

    List<Selector> findSelectors(String queueName) {
        List<Selector> matches = new ArrayList<>(2);
        Selector exact = selectorsByName.isEmpty() ? null : selectorsByName.get(queueName);
        if (exact != null) matches.add(exact);
        for (int length : distinctPrefixLengths) {
            if (length > queueName.length()) break;
            Selector prefix = selectorsByPrefix.get(queueName.substring(0, length));
            if (prefix != null) matches.add(prefix);
        }
        return matches;
    }

    List<Selector> getSelectors(QueuePartition partition) {
        Entry entry = entriesByPartition.get(partition);
        return entry == null ? findSelectors(partition.getQueueName()) : entry.selectors;
    }

    /** {@code partition} may have become dispatchable. */
    void markReady(QueuePartition partition) {
        Entry entry = entriesByPartition.get(partition);
        if (entry == null) {
            String name = partition.getQueueName();
            entry = new Entry(partition, new Position(name, nextSequence++), findSelectors(name));
            entriesByPartition.put(partition, entry);
        }
        for (Selector selector : entry.selectors) selector.markReady(partition);
    }

    void markLoading(QueuePartition partition) {
        Entry entry = entriesByPartition.get(partition);
        if (entry == null) return;
        for (Selector selector : entry.selectors) selector.markLoading(partition);
    }

    /** {@code partition} has handed out a task. */
    void endTurn(QueuePartition partition) {
        if (partition.reloadCause == null) return;
        partition.reloadCause = null;
        getSelectors(partition).forEach(selector -> selector.releasePartition(partition));
    }

    /** {@code partition} is not dispatchable. If it only lacks a permit, it keeps its positions for the time when it has one. */
    void suspendPartition(QueuePartition partition) {
        if (!partition.readyTasks.isThrottled()) {
            removePartition(partition);
            return;
        }
        Entry entry = entriesByPartition.get(partition);
        if (entry == null) return;
        for (Selector selector : entry.selectors) selector.suspendPartition(partition);
        removalListener.accept(partition);
    }

    void removePartition(QueuePartition partition) {
        Entry entry = entriesByPartition.remove(partition);
        if (entry == null) return;
        if (entry.position.sequence < firstUnsortedSequence) entriesByPosition.remove(entry.position);
        for (Selector selector : entry.selectors) selector.removePartition(partition);
        removalListener.accept(partition);
    }

    /** Call when the slow store groups have changed. */
    void reclassifyPartitions() {
        for (Entry entry : entriesByPartition.values())
            entry.selectors.forEach(selector -> selector.reclassifyPartition(entry.partition));
    }

    void updateEvictedQueue(EvictedQueue queue) {
        var position = new Position(queue.name, queue.queueId);
        if (queue.hasDispatchableTasks()) {
            if (evictedQueuesByPosition.put(position, queue) == null)
                findSelectors(queue.name).forEach(selector -> selector.addEvictedQueue(queue));
        } else if (evictedQueuesByPosition.remove(position) != null) {
            findSelectors(queue.name).forEach(selector -> selector.removeEvictedQueue(queue));
        }
    }

    boolean isInDemand(QueuePartition partition) {
        Entry entry = entriesByPartition.get(partition);
        if (entry != null && entry.selectors.stream().anyMatch(selector -> selector.needsPartition(partition)))
            return true;
        return partition.hasRateLimit()
                && !getSelectors(partition).isEmpty()
                && partition.readyTasks.tryRetainForPermit();
    }

    Selector getOrCreateSelector(String text) {
        Selector selector = getSelectorsByStem(text).get(Selectors.getStem(text));
        if (selector != null) return selector;
        selector = selectorFactory.apply(text);
        getSelectorsByStem(text).put(Selectors.getStem(text), selector);
        if (Selectors.isPrefix(text)) countPrefix(text, 1);
        for (Entry entry : findEntries(text)) {
            entry.selectors.add(selector);
            selector.markReady(entry.partition);
        }
        findMatches(evictedQueuesByPosition, text).forEach(selector::addEvictedQueue);
        return selector;
    }

    void removeSelector(Selector selector) {
        getSelectorsByStem(selector.text).remove(Selectors.getStem(selector.text));
        if (Selectors.isPrefix(selector.text)) countPrefix(selector.text, -1);
        for (Entry entry : findEntries(selector.text)) entry.selectors.remove(selector);
    }

    private void countPrefix(String text, int delta) {
        prefixLengths.setCount(text.length() - 1, prefixLengths.count(text.length() - 1) + delta);
        distinctPrefixLengths = Ints.toArray(prefixLengths.elementSet());
    }

    private Collection<Entry> findEntries(String text) {
        if (!entriesByPartition.isEmpty()) {
            var partitions = entriesByPartition.keySet().iterator(entriesByPartition.lastKey());
            while (partitions.hasPrevious()) {
                Entry entry = requireNonNull(entriesByPartition.get(partitions.previous()));
                if (entry.position.sequence < firstUnsortedSequence) break;
                entriesByPosition.put(entry.position, entry);
            }
        }
        firstUnsortedSequence = nextSequence;
        return findMatches(entriesByPosition, text);
    }

    private Map<String, Selector> getSelectorsByStem(String text) {
        return Selectors.isPrefix(text) ? selectorsByPrefix : selectorsByName;
    }

    private static <T> Collection<T> findMatches(SortedMap<Position, T> valuesByPosition, String text) {
        String stem = Selectors.getStem(text);
        String end = stem + (Selectors.isPrefix(text) ? Character.MAX_VALUE : Character.MIN_VALUE);
        return valuesByPosition
                .subMap(new Position(stem, 0), new Position(end, 0))
                .values();
    }
}
