package io.fenceq.store.stream;

/**
 * A committed entry of a group's log. A recovery that loses entries raises the term, so equal positions have equal histories.
 *
 * @param logId distinguishes the log from those of all other groups and stores
 */
public record LogPosition(long logId, long term, long index) {}
