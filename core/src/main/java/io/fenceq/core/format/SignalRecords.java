package io.fenceq.core.format;

import static java.util.Objects.requireNonNull;

import io.fenceq.core.proto.ReceivedSignal;
import io.fenceq.core.proto.TaskSignals;
import io.fenceq.protocol.v1.Signal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads and changes the signals of a task's record. Null stands for a task that has never received or awaited one. */
public final class SignalRecords {
    public static final int MAX_COUNT = 16;

    /** Of all payloads together. They are part of the record, which each change of the task writes. */
    public static final int MAX_PAYLOAD_BYTES = 16 << 10;

    private SignalRecords() {}

    public static List<ReceivedSignal> listReceived(@Nullable TaskSignals signals) {
        return signals == null ? List.of() : signals.getReceivedList();
    }

    public static @Nullable ReceivedSignal findReceived(@Nullable TaskSignals signals, String name) {
        return listReceived(signals).stream()
                .filter(signal -> signal.getName().equals(name))
                .findFirst()
                .orElse(null);
    }

    /** Returns whether the current step has neither its signal nor an attempt. */
    public static boolean isAwaiting(@Nullable TaskSignals signals) {
        return signals != null
                && !signals.getAwaitedName().isEmpty()
                && !signals.getIsTimedOut()
                && findReceived(signals, signals.getAwaitedName()) == null;
    }

    public static TaskSignals addReceived(@Nullable TaskSignals signals, ReceivedSignal signal) {
        return toBuilder(signals).addReceived(signal).build();
    }

    /** {@code awaitedName} is empty if the new step awaits no signal. */
    public static @Nullable TaskSignals beginStep(@Nullable TaskSignals signals, String awaitedName) {
        if (signals == null && awaitedName.isEmpty()) return null;
        TaskSignals.Builder next = toBuilder(signals);
        if (next.getIsTimedOut() && !next.getTimedOutNamesList().contains(next.getAwaitedName()))
            next.addTimedOutNames(next.getAwaitedName());
        return next.setAwaitedName(awaitedName).clearIsTimedOut().build();
    }

    /** Returns whether any step has been handed out without the signal {@code name} that it awaited. */
    public static boolean isLate(@Nullable TaskSignals signals, String name) {
        return signals != null
                && ((signals.getIsTimedOut() && signals.getAwaitedName().equals(name))
                        || signals.getTimedOutNamesList().contains(name));
    }

    /** Keeps only what recognizes a repeated signal. */
    static @Nullable TaskSignals dropPayloads(TaskSignals signals) {
        var retained = TaskSignals.newBuilder();
        for (ReceivedSignal signal : signals.getReceivedList())
            retained.addReceived(signal.toBuilder().clearPayload());
        return retained.getReceivedCount() == 0 ? null : retained.build();
    }

    /** Returns what each attempt of a step that awaits a signal gets. */
    public static Signal createHandOut(TaskSignals signals) {
        var signal = Signal.newBuilder().setName(signals.getAwaitedName());
        return (signals.getIsTimedOut()
                        ? signal.setTimedOut(true)
                        : signal.setPayload(requireNonNull(findReceived(signals, signal.getName()))
                                .getPayload()))
                .build();
    }

    private static TaskSignals.Builder toBuilder(@Nullable TaskSignals signals) {
        return signals == null ? TaskSignals.newBuilder() : signals.toBuilder();
    }
}
