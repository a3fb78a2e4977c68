package io.fenceq.core.gateway.request;

import static io.fenceq.core.common.Context.MAX_DELAY_MILLIS;
import static io.fenceq.core.gateway.request.FieldChecks.checkLease;
import static io.fenceq.core.gateway.request.FieldChecks.checkName;
import static io.fenceq.core.gateway.request.FieldChecks.checkRange;
import static io.fenceq.core.gateway.request.FieldChecks.checkRate;

import io.fenceq.core.common.QueueDefaults;
import io.fenceq.core.format.Priorities;
import io.fenceq.core.ratelimit.LeaseLedger;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.protocol.v1.SetRateLimitRequest;
import java.time.Duration;

/** The limits on the settings of queues and shared limits. Each check throws {@link InvalidRequestException}. */
final class SettingsChecks {
    /** Longer than a gateway retries an enqueue, so that its retries cannot create a second task. */
    private static final long MIN_RETENTION_MILLIS = 10_000;

    private static final long MAX_RETENTION_MILLIS = Duration.ofDays(36_500).toMillis();

    private SettingsChecks() {}

    static void checkSettings(QueueSettings settings) {
        if (settings.hasLeaseMillis()) checkLease(settings.getLeaseMillis());
        checkRange("maxAttempts", Integer.toUnsignedLong(settings.getMaxAttempts()), 0, Integer.MAX_VALUE);
        checkRange("retryInitialMillis", settings.getRetryInitialMillis(), 0, MAX_DELAY_MILLIS);
        checkRange("retryMaxMillis", settings.getRetryMaxMillis(), 0, MAX_DELAY_MILLIS);
        checkRange("sharedDelayMillis", settings.getSharedDelayMillis(), 0, MAX_DELAY_MILLIS);
        long retentionMillis = settings.getTaskKeyRetentionMillis();
        if (settings.hasTaskKeyRetentionMillis() && retentionMillis != QueueDefaults.RETAIN_FOREVER) {
            checkRange("taskKeyRetentionMillis", retentionMillis, MIN_RETENTION_MILLIS, MAX_RETENTION_MILLIS);
        }
        checkRange("priority", Integer.toUnsignedLong(settings.getPriority()), 0, Priorities.MAX_PRIORITY);
        checkMaxLeased(settings.getMaxLeased());
        if (settings.getMaxDispatchPerSecond() != 0) checkRate(settings.getMaxDispatchPerSecond());
        if (!settings.getRateLimit().isEmpty()) checkName("rateLimit", settings.getRateLimit());
    }

    static void checkSharedLimit(SetRateLimitRequest update) {
        checkName("rateLimit", update.getRateLimit());
        if (!update.hasMaxDispatchPerSecond() && !update.hasMaxLeased())
            throw new InvalidRequestException("maxDispatchPerSecond or maxLeased is required");
        if (update.getMaxDispatchPerSecond() != 0) checkRate(update.getMaxDispatchPerSecond());
        checkMaxLeased(update.getMaxLeased());
    }

    private static void checkMaxLeased(int maxLeased) {
        checkRange("maxLeased", Integer.toUnsignedLong(maxLeased), 0, LeaseLedger.MAX_LEASED);
    }
}
