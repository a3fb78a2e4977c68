package io.fenceq.broker;

import static io.fenceq.broker.OmittedCalls.MAX_GROUPS_WITH_HOST;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.broker.OmittedCalls.Group;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OmittedCallsTest {
    @Test
    void countsEveryCallInABoundedNumberOfGroups() {
        var calls = new OmittedCalls();
        for (int index = 0; index < 2_000; index++)
            calls.addCall("deleteQueue", "UNAUTHENTICATED", "host-" + index % 1_000);
        Map<Group, Long> counts = calls.takeCounts();

        assertEquals(MAX_GROUPS_WITH_HOST + 1, counts.size());
        assertEquals(2, counts.get(new Group("deleteQueue", "UNAUTHENTICATED", "host-0")));
        assertEquals(2_000, counts.values().stream().mapToLong(Long::longValue).sum());
        assertEquals(Map.of(), calls.takeCounts());
    }
}
