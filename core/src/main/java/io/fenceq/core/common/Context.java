package io.fenceq.core.common;

import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.core.environment.Clock;
import io.fenceq.core.metrics.CoreMetrics;
import io.fenceq.store.StoreLayout;
import java.time.Duration;
import java.util.random.RandomGenerator;

/** What all parts of one role of a broker share. Only the totals of {@link #metrics} include its other roles. */
public final class Context {
    public static final long MILLISECOND = 1_000_000;
    public static final long SECOND = 1_000 * MILLISECOND;

    /** An owner decides a request within this time of its arrival at the gateway, or never. */
    public static final long CALL_TIMEOUT_MILLIS = 5_000;

    /** The row of a task key is stored for at least this long after its retention. See {@link TaskKeyGrace}. */
    public static final long TASK_KEY_GRACE_MILLIS = Duration.ofMinutes(5).toMillis();

    /** The limit on delays and deduplication windows. */
    public static final long MAX_DELAY_MILLIS = Duration.ofDays(365).toMillis();

    /** The shard that holds the catalog, beside its queue partitions. */
    public static final int CATALOG_SHARD = 0;

    public final String nodeName;

    /** That of the role's latest membership view. */
    public StoreLayout layout;

    public final BrokerOptions options;
    public final RandomGenerator random;
    public final CoreMetrics metrics;
    public final Timers timers;
    public final WriterPool writers = new WriterPool();

    private final Clock clock;
    private final long originNanos;

    public Context(
            String nodeName,
            StoreLayout layout,
            BrokerOptions options,
            Clock clock,
            RandomGenerator random,
            CoreMetrics metrics) {
        this.metrics = metrics;
        this.nodeName = nodeName;
        this.layout = layout;
        this.options = options;
        this.clock = clock;
        this.random = random;
        long origin = clock.getNanos();
        originNanos = origin;
        timers = new Timers(() -> clock.getNanos() - origin);
    }

    /** Returns the time since this broker started. */
    public long getNanos() {
        return clock.getNanos() - originNanos;
    }

    public long getWallMillis() {
        return clock.getWallMillis();
    }

    public long toClockNanos(long nanos) {
        return nanos + originNanos;
    }

    /** Returns a random ID other than 0. */
    public long createRandomId() {
        return random.nextLong() | 1;
    }
}
