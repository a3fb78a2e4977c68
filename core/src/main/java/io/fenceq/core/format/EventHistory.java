package io.fenceq.core.format;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.fenceq.core.proto.TaskRecord;
import io.fenceq.protocol.v1.TaskEvent;
import io.fenceq.protocol.wire.FieldWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The latest events of a task. Nearly every task has only the lease of its first attempt and that attempt's completion, which
 * are kept as fields. Any other history is a list of messages.
 */
public final class EventHistory {
    private static final int MAX_EVENTS = 16;
    /** An upper bound on the encoding of an event without its texts. */
    private static final int EVENT_BYTES = 24;

    /** Invariant: if {@code events} is not null, {@code commonEventCount} is 0. */
    private @Nullable List<TaskEvent> events;

    private int commonEventCount;
    private long leasedAt;
    private long completedAt;
    private ByteString workerId = ByteString.EMPTY;

    public void addLease(long time, int attempt, ByteString workerId) {
        if (attempt != 1 || !isEmpty()) {
            addUncommonEvent(createEvent(TaskEvent.Type.LEASED, time, attempt, workerId));
            return;
        }
        commonEventCount = 1;
        leasedAt = time;
        this.workerId = workerId;
    }

    public void addCompletion(long time, int attempt) {
        if (attempt != 1 || commonEventCount != 1) {
            addUncommonEvent(createEvent(TaskEvent.Type.COMPLETED, time, attempt, ByteString.EMPTY));
            return;
        }
        commonEventCount = 2;
        completedAt = time;
    }

    public void addEvent(TaskEvent event) {
        boolean isLease = event.getType() == TaskEvent.Type.LEASED;
        boolean isCompletion =
                event.getType() == TaskEvent.Type.COMPLETED && event.getActor().isEmpty();
        if (!event.getDetail().isEmpty() || !(isLease || isCompletion)) addUncommonEvent(event);
        else if (isLease) addLease(event.getTime(), event.getAttempt(), event.getActorBytes());
        else addCompletion(event.getTime(), event.getAttempt());
    }

    public int size() {
        return events == null ? commonEventCount : events.size();
    }

    public boolean isEmpty() {
        return size() == 0;
    }

    /** Returns the events, oldest first. The caller does not change the list. */
    public List<TaskEvent> toList() {
        if (events != null) return events;
        return List.of(
                        createEvent(TaskEvent.Type.LEASED, leasedAt, 1, workerId),
                        createEvent(TaskEvent.Type.COMPLETED, completedAt, 1, ByteString.EMPTY))
                .subList(0, commonEventCount);
    }

    /** The history is not empty. */
    public TaskEvent getLast() {
        return toList().get(size() - 1);
    }

    public long getLastTime() {
        return commonEventCount == 2 ? completedAt : getLast().getTime();
    }

    public int getLastAttempt() {
        return commonEventCount > 0 ? 1 : getLast().getAttempt();
    }

    /** Returns the length of the events' actors and details, or an upper bound. */
    public int countCharacters() {
        if (events == null) return workerId.size();
        int characterCount = 0;
        for (TaskEvent event : events)
            characterCount += event.getDetail().length() + event.getActor().length();
        return characterCount;
    }

    /** Returns the size of {@link #writeTo}'s output, or an upper bound. */
    public int countEncodedBytes() {
        if (events == null) return commonEventCount * EVENT_BYTES + workerId.size();
        int byteCount = 0;
        for (TaskEvent event : events)
            byteCount += CodedOutputStream.computeMessageSize(TaskRecord.HISTORY_FIELD_NUMBER, event);
        return byteCount;
    }

    /** Returns whether the events are the lease and the completion of the first attempt. */
    boolean isPackable() {
        return commonEventCount == 2;
    }

    /** Writes the part of the packed form of {@link TaskRecords}. */
    void writePacked(FieldWriter output) {
        output.writeRawVarint(leasedAt);
        output.writeRawVarint(workerId.size());
        output.writeRawBytes(workerId);
        output.writeRawVarint(completedAt - leasedAt);
    }

    /** Writes the history field of a {@link TaskRecord}. */
    void writeTo(FieldWriter output) {
        if (commonEventCount == 1) {
            int lengthOffset = output.beginMessage(TaskRecord.HISTORY_FIELD_NUMBER);
            output.writeVarint(TaskEvent.TYPE_FIELD_NUMBER, TaskEvent.Type.LEASED_VALUE);
            output.writeVarint(TaskEvent.TIME_FIELD_NUMBER, leasedAt);
            output.writeVarint(TaskEvent.ATTEMPT_FIELD_NUMBER, 1);
            output.writeBytes(TaskEvent.ACTOR_FIELD_NUMBER, workerId);
            output.endMessage(lengthOffset);
        } else if (!isEmpty()) {
            for (TaskEvent event : toList()) output.writeMessage(TaskRecord.HISTORY_FIELD_NUMBER, event);
        }
    }

    private void addUncommonEvent(TaskEvent event) {
        if (events == null) events = new ArrayList<>(toList());
        commonEventCount = 0;
        workerId = ByteString.EMPTY;
        if (events.size() == MAX_EVENTS) events.remove(0);
        events.add(event);
    }

    private static TaskEvent createEvent(TaskEvent.Type type, long time, int attempt, ByteString actor) {
        return TaskEvent.newBuilder()
                .setType(type)
                .setTime(time)
                .setAttempt(attempt)
                .setActorBytes(actor)
                .build();
    }
}
