package io.fenceq.store.raft.consensus.members;

import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Replica a has not answered, so its zone is unknown. */
final class ZonesTest {
    private static final List<String> OLD_MEMBERS = List.of("a", "b", "c");
    private static final Map<String, String> ZONE_BY_NAME =
            Map.of("b", "west", "c", "north", "d", "east", "e", "south");

    @Test
    void refusesAChangeInWhichAnUnknownZoneCanCompleteAMajority() {
        String refusal = String.valueOf(Zones.findRefusal(OLD_MEMBERS, List.of("a", "b", "d"), ZONE_BY_NAME));

        assertTrue(refusal.contains("the zones of [a] are unknown"), refusal);
    }

    @Test
    void acceptsAChangeThatNoUnknownZoneAffects() {
        assertNull(Zones.findRefusal(OLD_MEMBERS, List.of("b", "c", "d"), ZONE_BY_NAME));
        assertNull(Zones.findRefusal(OLD_MEMBERS, List.of("a", "b", "c", "d", "e"), ZONE_BY_NAME));
        assertNull(Zones.findRefusal(OLD_MEMBERS, List.of("a", "b", "d"), Map.of("b", "", "c", "", "d", "")));
    }
}
