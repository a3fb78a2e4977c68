package io.fenceq.broker;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class FlushPacerTest {
    private static final long MILLISECOND = 1_000_000;

    @Test
    void neverDelaysABrokerWithTwoPeers() {
        assertEquals(0, findLongestDelay(4, 4, MILLISECOND / 10));
    }

    @Test
    void neverDelaysALightlyLoadedBrokerOfALargeCluster() {
        assertEquals(0, findLongestDelay(800, 2, MILLISECOND));
    }

    @Test
    void delaysABusyBrokerOfALargeClusterByABoundedTime() {
        assertEquals(5 * MILLISECOND, findLongestDelay(800, 400, MILLISECOND));
    }

    private static long findLongestDelay(int linkCount, int framesPerFlush, long intervalNanos) {
        var pacer = new FlushPacer();
        pacer.addLinks(linkCount);
        long longestNanos = 0;
        for (long nowNanos = 10 * MILLISECOND; nowNanos < 1_000 * MILLISECOND; nowNanos += intervalNanos) {
            for (int frame = 0; frame < framesPerFlush; frame++) pacer.recordFrame();
            pacer.recordFlush(nowNanos);
            longestNanos = Math.max(longestNanos, pacer.getNextFlushNanos() - nowNanos);
        }
        return longestNanos;
    }
}
