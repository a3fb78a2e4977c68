package io.fenceq.core.owner;

import com.google.common.collect.Iterators;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.Iterator;

/** A set of subscriptions, oldest first, in which those that had a local subscriber when added precede the others. */
final class LocalFirstQueue implements Iterable<Subscription> {
    private final ObjectLinkedOpenHashSet<Subscription> local = new ObjectLinkedOpenHashSet<>(2);
    private final ObjectLinkedOpenHashSet<Subscription> remote = new ObjectLinkedOpenHashSet<>(2);

    void add(Subscription subscription) {
        (subscription.prefetcher.hasLocalSubscriber() ? local : remote).add(subscription);
    }

    @CanIgnoreReturnValue
    boolean remove(Subscription subscription) {
        return local.remove(subscription) || remote.remove(subscription);
    }

    boolean isEmpty() {
        return local.isEmpty() && remote.isEmpty();
    }

    boolean hasLocal() {
        return !local.isEmpty();
    }

    Subscription getFirst() {
        return (local.isEmpty() ? remote : local).first();
    }

    @Override
    public Iterator<Subscription> iterator() {
        return Iterators.concat(local.iterator(), remote.iterator());
    }
}
