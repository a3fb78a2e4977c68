package io.fenceq.core.common;

import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.protocol.v1.TaskEvent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Carries the changes of a queue's settings from the catalog to the change feed. A change is confirmed only after the partitions
 * have its version or a later one. So the changes between two versions of a partition were concurrent, and only their counts matter.
 */
public final class QueueChanges {
    /** Bounds the commit of a partition that was unreachable during very many updates. */
    private static final int MAX_EVENTS_PER_KIND = 10_000;

    private QueueChanges() {}

    /** Counts in {@code next} how its settings differ from {@code previous}. */
    public static void countChanges(QueueSettings previous, QueueDescriptor.Builder next) {
        if (previous.getPaused() != next.getSettings().getPaused())
            next.setPauseChangeCount(next.getPauseChangeCount() + 1);
        if (differBeyondPause(previous, next.getSettings()))
            next.setSettingsChangeCount(next.getSettingsChangeCount() + 1);
    }

    /** Returns the events since {@code previous}, whose version is 0 if the partition was absent. A restore changes settings uncounted. */
    public static List<TaskEvent.Type> listEvents(QueueDescriptor previous, QueueDescriptor next) {
        boolean wasAbsent = previous.getVersion() == 0;
        boolean endsPaused = next.getSettings().getPaused();
        boolean isPaused = wasAbsent
                ? endsPaused ^ (next.getPauseChangeCount() % 2 == 1)
                : previous.getSettings().getPaused();
        int pauseChangeCount = limitCount(next.getPauseChangeCount() - previous.getPauseChangeCount());
        List<TaskEvent.Type> events = new ArrayList<>();
        while (events.size() < pauseChangeCount || isPaused != endsPaused) {
            isPaused = !isPaused;
            events.add(isPaused ? TaskEvent.Type.QUEUE_PAUSED : TaskEvent.Type.QUEUE_RESUMED);
        }
        int updateCount = Math.max(
                limitCount(next.getSettingsChangeCount() - previous.getSettingsChangeCount()),
                !wasAbsent && differBeyondPause(previous.getSettings(), next.getSettings()) ? 1 : 0);
        events.addAll(Collections.nCopies(updateCount, TaskEvent.Type.QUEUE_UPDATED));
        return events;
    }

    private static int limitCount(long count) {
        return (int) Math.max(0, Math.min(count, MAX_EVENTS_PER_KIND));
    }

    private static boolean differBeyondPause(QueueSettings first, QueueSettings second) {
        return !first.toBuilder()
                .clearPaused()
                .build()
                .equals(second.toBuilder().clearPaused().build());
    }
}
