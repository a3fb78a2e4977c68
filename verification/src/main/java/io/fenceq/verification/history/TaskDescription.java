package io.fenceq.verification.history;

/**
 * A task as its producer defines it.
 *
 * @param index identifies the task key; increases in call order per ordering key
 * @param keyIndex identifies the ordering key and its ordering group, or is {@link #NO_KEY}
 * @param scheduledNanos when the open-loop schedule enqueues the task
 */
public record TaskDescription(long index, int queueIndex, int keyIndex, long scheduledNanos, long delayMillis) {
    public static final int NO_KEY = -1;
}
