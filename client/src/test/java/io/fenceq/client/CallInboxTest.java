package io.fenceq.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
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
}
