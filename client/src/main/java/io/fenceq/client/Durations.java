package io.fenceq.client;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

/** Validates options. */
final class Durations {
    static final Duration MAX_TIMEOUT = Duration.ofDays(365);

    private Durations() {}

    static void checkRange(String name, Duration value, Duration min, Duration max) {
        checkArgument(
                value.compareTo(min) >= 0 && value.compareTo(max) <= 0,
                "%s must be between %s and %s: %s",
                name,
                min,
                max,
                value);
    }
}
