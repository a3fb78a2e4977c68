package io.fenceq.core.format;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.InvalidProtocolBufferException;
import io.fenceq.core.proto.TaskRecord;
import io.fenceq.protocol.v1.TaskEvent;
import io.fenceq.protocol.wire.FieldWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EventHistoryTest {
    private static final int HISTORY_COUNT = 2_000;
    private static final int MAX_EVENTS = 16;
    private static final List<TaskEvent.Type> TYPES =
            List.of(TaskEvent.Type.LEASED, TaskEvent.Type.COMPLETED, TaskEvent.Type.FAILED);

    @Test
    void compactAndGeneralFormsKeepTheLatestEvents() throws InvalidProtocolBufferException {
        var random = new Random(1);
        int packableCount = 0;

        for (int i = 0; i < HISTORY_COUNT; i++) {
            var history = new EventHistory();
            List<TaskEvent> expected = new ArrayList<>();
            for (int step = 0; step < MAX_EVENTS + 2; step++) {
                TaskEvent event = createEvent(random);
                history.addEvent(event);
                expected.add(event);
                if (expected.size() > MAX_EVENTS) expected.remove(0);
                if (history.isPackable()) packableCount++;

                var output = new FieldWriter();
                history.writeTo(output);
                assertEquals(expected, history.toList());
                assertEquals(
                        expected, TaskRecord.parseFrom(output.toByteArray()).getHistoryList());
                assertEquals(event.getTime(), history.getLastTime());
                assertEquals(event.getAttempt(), history.getLastAttempt());
                assertTrue(output.size() <= history.countEncodedBytes());
            }
        }
        assertTrue(packableCount > 0, "no history had only the first attempt's lease and completion");
    }

    private static TaskEvent createEvent(Random random) {
        return TaskEvent.newBuilder()
                .setType(TYPES.get(random.nextInt(TYPES.size())))
                .setTime(1_800_000_000_000L + random.nextInt())
                .setAttempt(random.nextInt(4) == 0 ? 2 : 1)
                .setActor(random.nextBoolean() ? "w\u00f6rker" : "")
                .setDetail(random.nextInt(8) == 0 ? "timeout" : "")
                .build();
    }
}
