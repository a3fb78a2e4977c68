package io.fenceq.core.shard.storage;

import static java.util.Objects.requireNonNull;

import io.fenceq.core.common.Context;
import io.fenceq.core.common.Timers;
import io.fenceq.core.environment.Preloadable;
import io.fenceq.core.lease.Tenure;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The requests of one shard that wait for a change. They hold no row, and nothing that they wait for depends on them. */
public final class Waiters implements Preloadable {
    /** The waiters of all shards of an owner. Their limit leaves most of its pending requests to polls and other queries. */
    public static final class Budget {
        private int waiterCount;
    }

    private final Context context;
    private final Tenure tenure;
    private final Budget budget;
    private final Map<Object, Set<Waiter>> waitersByKey = new LinkedHashMap<>();

    Waiters(Context context, Tenure tenure, Budget budget) {
        this.tenure = tenure;
        this.context = context;
        this.budget = budget;
    }

    @Override
    public int preloadMemory() {
        return waitersByKey.size();
    }

    public int getMaxCount() {
        return Math.max(1, context.options.maxPendingEnqueues() / 2);
    }

    /** Calls {@code onEnd} once: at {@link #wake}, at {@code endNanos} or at {@link #close}, unless the waiter is cancelled.
     * Returns null if there is no room. */
    public @Nullable Waiter tryAdd(Object key, long endNanos, Runnable onEnd) {
        if (budget.waiterCount >= getMaxCount()) return null;
        budget.waiterCount++;
        var waiter = new Waiter(key, onEnd);
        waitersByKey.computeIfAbsent(key, unused -> new LinkedHashSet<>()).add(waiter);
        waiter.timer.scheduleBy(endNanos);
        return waiter;
    }

    public boolean contains(Object key) {
        return !waitersByKey.isEmpty() && waitersByKey.containsKey(key);
    }

    /** The caller is between two atomic changes. */
    public void wake(Object key) {
        if (contains(key)) List.copyOf(requireNonNull(waitersByKey.get(key))).forEach(Waiter::end);
    }

    /** Requests a commit only if {@code key} has a waiter. */
    public void wakeAfterCommit(Object key) {
        if (contains(key)) tenure.afterCommit(() -> wake(key));
    }

    public void close() {
        List.copyOf(waitersByKey.keySet()).forEach(this::wake);
    }

    public final class Waiter {
        private final Object key;
        private final Runnable onEnd;
        private final Timers.Timer timer = context.timers.create(this::end);

        Waiter(Object key, Runnable onEnd) {
            this.key = key;
            this.onEnd = onEnd;
        }

        void end() {
            if (cancel()) onEnd.run();
        }

        /** Returns false if the wait had ended already. */
        public boolean cancel() {
            Set<Waiter> waiters = waitersByKey.get(key);
            if (waiters == null || !waiters.remove(this)) return false;
            if (waiters.isEmpty()) waitersByKey.remove(key);
            timer.cancel();
            budget.waiterCount--;
            return true;
        }
    }
}
