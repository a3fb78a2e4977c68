package io.fenceq.core.common;

import io.fenceq.protocol.v1.QueueSettings;
import java.time.Duration;

/** The settings of a queue that was created without any. */
public final class QueueDefaults {
    public static final long RETAIN_FOREVER = -1;

    public static final QueueSettings SETTINGS = QueueSettings.newBuilder()
            .setLeaseMillis(30_000)
            .setMaxAttempts(0)
            .setRetryInitialMillis(1_000)
            .setRetryMaxMillis(60_000)
            .setTaskKeyRetentionMillis(Duration.ofDays(7).toMillis())
            .setDeadLetter(false)
            .setPaused(false)
            .setMaxDispatchPerSecond(0)
            .setRateLimit("")
            .setPriority(0)
            .setMaxLeased(0)
            .build();

    private QueueDefaults() {}
}
