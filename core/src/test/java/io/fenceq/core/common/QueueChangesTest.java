package io.fenceq.core.common;

import static io.fenceq.protocol.v1.TaskEvent.Type.QUEUE_PAUSED;
import static io.fenceq.protocol.v1.TaskEvent.Type.QUEUE_RESUMED;
import static io.fenceq.protocol.v1.TaskEvent.Type.QUEUE_UPDATED;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.protocol.v1.QueueSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

class QueueChangesTest {
    private static final QueueDescriptor FIRST = QueueDescriptor.newBuilder()
            .setVersion(1)
            .setSettings(QueueDefaults.SETTINGS)
            .build();

    @Test
    void listsTheChangesThatPrecedeTheCreationOfAPartition() {
        QueueDescriptor next =
                updateQueue(FIRST, QueueSettings.newBuilder().setPaused(true).setMaxAttempts(3));

        assertEquals(List.of(), QueueChanges.listEvents(QueueDescriptor.getDefaultInstance(), FIRST));
        assertEquals(
                List.of(QUEUE_PAUSED, QUEUE_UPDATED),
                QueueChanges.listEvents(QueueDescriptor.getDefaultInstance(), next));
    }

    @Test
    void listsAnUncountedPauseAndItsEnd() {
        QueueDescriptor restored = FIRST.toBuilder()
                .mergeSettings(QueueSettings.newBuilder().setPaused(true).build())
                .build();
        QueueDescriptor resumed =
                updateQueue(restored, QueueSettings.newBuilder().setPaused(false));

        assertEquals(List.of(QUEUE_PAUSED), QueueChanges.listEvents(FIRST, restored));
        assertEquals(List.of(QUEUE_PAUSED, QUEUE_RESUMED), QueueChanges.listEvents(FIRST, resumed));
    }

    private static QueueDescriptor updateQueue(QueueDescriptor queue, QueueSettings.Builder settings) {
        QueueDescriptor.Builder next = queue.toBuilder().mergeSettings(settings.build());
        QueueChanges.countChanges(queue.getSettings(), next);
        return next.build();
    }
}
