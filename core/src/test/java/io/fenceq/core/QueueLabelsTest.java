package io.fenceq.core;

import static io.fenceq.protocol.v1.ErrorCode.INVALID_ARGUMENT;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Map;
import org.junit.jupiter.api.Test;

class QueueLabelsTest {
    private static final String CREATION = "create_queue {queue: 'q' ordering_group: 'q' ";

    private final SingleBroker broker = new SingleBroker();

    @Test
    void changesLabelsOnlyByAnUpdate() {
        broker.call(CREATION + "labels {key: 'a' value: '1'} labels {key: 'b' value: '2'}}");
        broker.call(CREATION + "labels {key: 'a' value: 'ignored'}}");
        broker.call("update_queue {queue: 'q' labels {key: 'c' value: '3'} removed_labels: 'b'}");
        broker.restart();
        assertEquals(Map.of("a", "1", "c", "3"), getLabels());
    }

    @Test
    void refusesAnUpdateWhoseResultExceedsTheLimit() {
        String value = "x".repeat(20_000);
        broker.assertFails(INVALID_ARGUMENT, CREATION + "labels {key: 'a' value: '" + value + value + "'}}");
        broker.call(CREATION + "labels {key: 'a' value: '" + value + "'}}");
        broker.assertFails(INVALID_ARGUMENT, "update_queue {queue: 'q' labels {key: 'b' value: '" + value + "'}}");
        assertEquals(Map.of("a", value), getLabels());
    }

    private Map<String, String> getLabels() {
        return broker.call("get_queue {queue: 'q'}").getGetQueue().getLabelsMap();
    }
}
