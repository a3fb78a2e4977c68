package io.fenceq.core;

import static io.fenceq.protocol.v1.ErrorCode.INVALID_ARGUMENT;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.core.access.Action;
import io.fenceq.core.access.Principal;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.ChangeRecord;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class QueueLabelsTest {
    private static final String CREATION = "create_queue {queue: 'q' ordering_group: 'q' ";
    private static final String UPDATE = "update_queue {queue: 'q' request_id: '1' ";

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

    @Test
    void appliesEachOfTheChangesThatShareARequestIdOnce() {
        broker.call(CREATION + "}");
        for (String value : List.of("1", "2", "3", "1", "2"))
            broker.call(UPDATE + "labels {key: 'a' value: '" + value + "'}}");

        assertEquals(Map.of("a", "3"), getLabels());
    }

    @Test
    void appliesAnEqualChangeOfAnotherToken() {
        broker.call(CREATION + "}");
        broker.call(UPDATE + "labels {key: 'a' value: '1'}}");
        broker.call("update_queue {queue: 'q' removed_labels: 'a'}");
        broker.setPrincipal(new Principal("other", "ID", EnumSet.allOf(Action.class), List.of("*")));
        broker.call(UPDATE + "labels {key: 'a' value: '1'}}");

        assertEquals(Map.of("a", "1"), getLabels());
    }

    @Test
    void recognizesACopyWithAnotherLabelOrderAndSqsTimestamp() {
        String timestamp = " labels {key: 'sqs:attribute:LastModifiedTimestamp' value: ";
        broker.call(CREATION + "}");
        broker.call(UPDATE + "labels {key: 'a' value: '1'}" + timestamp + "'1'}}");
        broker.call("update_queue {queue: 'q' labels {key: 'a' value: '2'}}");
        broker.call(UPDATE + timestamp + "'2'} labels {key: 'a' value: '1'}}");

        assertEquals("2", getLabels().get("a"));
    }

    @Test
    void recognizesACopyOfAChangeThatAnEarlierReleaseApplied() {
        broker.call(CREATION + "}");
        broker.call(UPDATE + "labels {key: 'a' value: '1'}}");
        broker.call("update_queue {queue: 'q' removed_labels: 'a'}");
        broker.restartWithWrites(broker.convertSnapshot((key, value) -> key[0] == RowKeys.CHANGE
                ? RowValues.parseValue(ChangeRecord.parser(), value).toBuilder()
                        .clearExactChangeId()
                        .build()
                        .toByteArray()
                : value));
        broker.call(UPDATE + "labels {key: 'a' value: '1'}}");

        assertEquals(Map.of(), getLabels());
    }

    private Map<String, String> getLabels() {
        return broker.call("get_queue {queue: 'q'}").getGetQueue().getLabelsMap();
    }
}
