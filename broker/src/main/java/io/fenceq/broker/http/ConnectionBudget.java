package io.fenceq.broker.http;

import com.google.common.collect.Maps;
import io.fenceq.core.common.MemoryBudget;
import io.netty.channel.EventLoop;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Limits the memory that all connections hold for one {@link CallerClass}. Beyond the limit, each event loop above an
 * equal share evicts from its largest account. Refusing new calls instead would let stalled calls exclude valid ones.
 */
public final class ConnectionBudget {
    /**
     * Accounts are compared in this unit, and the oldest of equal ones is evicted first. A connection with one usual
     * request stays below it, so that a flood of still smaller connections does not evict each new one.
     */
    private static final int SIZE_UNIT_BYTES = 128 << 10;

    private static final long MIN_BUFFER_BYTES = 8 << 20;

    /** With this much, connections without a token stay below a third of the limit on connections. */
    private static final long MAX_UNAUTHENTICATED_BYTES = 128 << 20;

    private static final Comparator<Account> EVICTION_ORDER = Comparator.<Account>comparingLong(
                    account -> -account.unitCount)
            .thenComparingLong(account -> account.sequence);

    private final MemoryBudget total;
    private final long shareBytes;
    private final Map<EventLoop, Share> sharesByEventLoop = new ConcurrentHashMap<>();

    private ConnectionBudget(long limitBytes, int eventLoopCount) {
        total = new MemoryBudget(limitBytes);
        shareBytes = limitBytes / eventLoopCount;
    }

    /** {@code bufferBudgetBytes} is the limit of the input budget and of the output budget, which take effect first. */
    public static Map<CallerClass, ConnectionBudget> createBudgets(long bufferBudgetBytes, int eventLoopCount) {
        long bufferBytes = Math.max(bufferBudgetBytes, MIN_BUFFER_BYTES);
        return Maps.toMap(EnumSet.allOf(CallerClass.class), callerClass -> {
            long limitBytes = switch (callerClass) {
                case UNAUTHENTICATED -> Math.min(bufferBytes / 2, MAX_UNAUTHENTICATED_BYTES);
                case UNVERIFIED -> bufferBytes / 2;
                case AUTHENTICATED -> 3 * bufferBytes;
            };
            return new ConnectionBudget(limitBytes, eventLoopCount);
        });
    }

    public long getUsedBytes() {
        return total.getUsedBytes();
    }

    /** Each run of {@code evictor} must reduce the account before it returns. */
    Account openAccount(EventLoop eventLoop, Runnable evictor) {
        return new Account(sharesByEventLoop.computeIfAbsent(eventLoop, Share::new), evictor);
    }

    /** The bytes of one connection. All methods run on its event loop. */
    final class Account {
        private final Share share;
        private final Runnable evictor;
        private long byteCount;
        private long unitCount;
        private long sequence;

        private Account(Share share, Runnable evictor) {
            this.share = share;
            this.evictor = evictor;
        }

        /** A positive {@code delta} can end any exchange or connection of the event loop, including the caller's. */
        void addBytes(long delta) {
            if (delta == 0) return;
            if (byteCount == 0) sequence = share.nextSequence++;
            byteCount += delta;
            share.byteCount += delta;
            total.addBytes(delta);
            long newUnitCount = (byteCount + SIZE_UNIT_BYTES - 1) / SIZE_UNIT_BYTES;
            if (newUnitCount != unitCount) {
                share.accounts.remove(this);
                unitCount = newUnitCount;
                if (unitCount > 0) share.accounts.add(this);
            }
            if (delta < 0 || !total.isExceeded()) return;
            share.evictExcess();
            if (total.isExceeded()) sharesByEventLoop.values().forEach(Share::scheduleEviction);
        }
    }

    /** The accounts of one event loop that are not empty. */
    private final class Share {
        private final EventLoop eventLoop;
        private final TreeSet<Account> accounts = new TreeSet<>(EVICTION_ORDER);
        private final AtomicBoolean isEvictionScheduled = new AtomicBoolean();
        private long byteCount;
        private long nextSequence;
        private boolean isEvicting;

        Share(EventLoop eventLoop) {
            this.eventLoop = eventLoop;
        }

        /** May be called on any thread. */
        void scheduleEviction() {
            if (eventLoop.inEventLoop() || isEvictionScheduled.getAndSet(true)) return;
            eventLoop.execute(() -> {
                isEvictionScheduled.set(false);
                evictExcess();
            });
        }

        void evictExcess() {
            // The refusal that an eviction sends is charged too.
            if (isEvicting) return;
            isEvicting = true;
            try {
                while (byteCount > shareBytes && total.isExceeded())
                    accounts.first().evictor.run();
            } finally {
                isEvicting = false;
            }
        }
    }
}
