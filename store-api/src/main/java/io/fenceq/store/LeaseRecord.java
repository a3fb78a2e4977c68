package io.fenceq.store;

import java.time.Instant;

/**
 * The fencing state of one shard.
 *
 * @param tenureEpoch the epoch at which {@code owner} acquired the shard; {@code tenureEpoch <= epoch}
 * @param owner a random ID, never 0, new for each expectedEpoch tried
 * @param viewVersion the version of the membership view on which {@code owner} acquired the shard
 * @param shardTimeMillis the highest shard time of any applied commit
 */
public record LeaseRecord(
        long epoch,
        long tenureEpoch,
        long owner,
        String ownerName,
        long viewVersion,
        long lastSequence,
        long shardTimeMillis) {
    /** The record of a shard that was never acquired. */
    public static final LeaseRecord INITIAL = new LeaseRecord(0, 0, 0, "", 0, 0, 0);

    private static final long CLOCK_ORIGIN_MILLIS =
            Instant.parse("2020-01-01T00:00:00Z").toEpochMilli();

    /**
     * Returns the milliseconds from 2020 to {@code wallMillis}. An owner lets its resends use one epoch per 2 ms on average, so
     * after a loss of writes this value is above every epoch that they can have used.
     */
    public static long deriveEpochFromClock(long wallMillis) {
        return wallMillis - CLOCK_ORIGIN_MILLIS;
    }

    /** The inverse of {@link #deriveEpochFromClock}. */
    public static Instant deriveTimeFromEpoch(long epoch) {
        return Instant.ofEpochMilli(CLOCK_ORIGIN_MILLIS + epoch);
    }
}
