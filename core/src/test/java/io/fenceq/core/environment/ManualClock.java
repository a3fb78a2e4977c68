package io.fenceq.core.environment;

/** A clock that only the test advances. Its wall time is always 0. */
public final class ManualClock implements Clock {
    private long nowNanos;

    public void advanceNanos(long nanos) {
        nowNanos += nanos;
    }

    @Override
    public long getNanos() {
        return nowNanos;
    }

    @Override
    public long getWallMillis() {
        return 0;
    }
}
