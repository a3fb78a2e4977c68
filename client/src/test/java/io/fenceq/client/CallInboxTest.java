package io.fenceq.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CallInboxTest {
    @Test
    void runsManyActionsInOrderWithoutStarvingTheEventLoop() {
        var environment = new ScriptedEnvironment();
        var inbox = new CallInbox(environment);
        List<Integer> indexes = new ArrayList<>();
        List<Integer> countsAtTimer = new ArrayList<>();
        IntStream.range(0, 5_000).forEach(index -> inbox.add(() -> indexes.add(index)));
        environment.schedule(0, () -> countsAtTimer.add(indexes.size()));
        environment.advance(0);

        assertEquals(IntStream.range(0, 5_000).boxed().toList(), indexes);
        assertTrue(countsAtTimer.get(0) < 5_000, "the timer ran after all actions");
    }

    @Test
    void pollsEachMillisecondOnlyAtAHighRateOfActions() {
        var environment = new ScriptedEnvironment();
        var inbox = new CallInbox(environment);
        int threshold = CallInbox.MIN_POLLED_ACTIONS_PER_MILLISECOND;

        assertEquals(0, measureMaxDelayMillis(environment, inbox, threshold - 1));
        assertEquals(1, measureMaxDelayMillis(environment, inbox, 2 * threshold));
        environment.advance(2 * RateThreshold.WINDOW_MILLIS);
        assertEquals(0, measureMaxDelayMillis(environment, inbox, threshold - 1));
    }

    /** Adds {@code actionsPerMillisecond} actions, one at a time, in each millisecond of four windows. */
    private static long measureMaxDelayMillis(
            ScriptedEnvironment environment, CallInbox inbox, int actionsPerMillisecond) {
        var delaysMillis = new LongSummaryStatistics();
        long durationMillis = 4 * RateThreshold.WINDOW_MILLIS;
        for (int millis = 0; millis < durationMillis; millis++) {
            long addedMillis = environment.getTimeMillis();
            for (int index = 0; index < actionsPerMillisecond; index++) {
                inbox.add(() -> delaysMillis.accept(environment.getTimeMillis() - addedMillis));
                environment.advance(0);
            }
            environment.advance(1);
        }
        assertEquals(durationMillis * actionsPerMillisecond, delaysMillis.getCount());
        return delaysMillis.getMax();
    }
}
