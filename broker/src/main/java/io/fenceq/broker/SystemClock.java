package io.fenceq.broker;

import io.fenceq.core.Clock;

/** The clocks of this process. The monotonic one starts at 0, so that its values can be compared. */
final class SystemClock implements Clock {
    private final long originNanos = System.nanoTime();

    @Override
    public long getNanos() {
        return System.nanoTime() - originNanos;
    }

    @Override
    public long getWallMillis() {
        return System.currentTimeMillis();
    }
}
