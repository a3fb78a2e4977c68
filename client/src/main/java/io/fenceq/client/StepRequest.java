package io.fenceq.client;

import com.google.protobuf.ByteString;
import io.fenceq.protocol.v1.AwaitSignal;
import io.fenceq.protocol.v1.NextStep;
import java.time.Duration;
import java.util.Map;

/** The next step of a task, for {@link Task#continueWith}. Immutable. */
public final class StepRequest {
    private final NextStep step;

    private StepRequest(NextStep.Builder step) {
        this.step = step.build();
    }

    public static StepRequest of(ByteString payload) {
        return new StepRequest(NextStep.newBuilder().setPayload(payload));
    }

    public static StepRequest of(byte[] payload) {
        return of(ByteString.copyFrom(payload));
    }

    /** Encodes {@code payload} as UTF-8. */
    public static StepRequest of(String payload) {
        return of(ByteString.copyFromUtf8(payload));
    }

    /** Of the current step's headers, only the trace context is passed on by default. */
    public StepRequest withHeader(String name, String value) {
        return new StepRequest(step.toBuilder().putHeaders(name, value));
    }

    /** The step is not handed out before {@code delay} has passed, and the task holds its ordering key meanwhile. */
    public StepRequest withDelay(Duration delay) {
        return new StepRequest(step.toBuilder().setDelayMillis(delay.toMillis()));
    }

    /**
     * Instead of a delay: the step is handed out once the task has the signal {@code name}, or after {@code timeout}. The task holds
     * its ordering key meanwhile. See {@link Task#signal} and {@link FenceqClient#sendSignal}.
     */
    public StepRequest withAwaitedSignal(String name, Duration timeout) {
        return new StepRequest(step.toBuilder()
                .setAwaitSignal(AwaitSignal.newBuilder().setName(name).setTimeoutMillis(timeout.toMillis())));
    }

    NextStep toProto(String queue, Map<String, String> defaultHeaders) {
        return NextStep.newBuilder()
                .setQueue(queue)
                .putAllHeaders(defaultHeaders)
                .mergeFrom(step)
                .build();
    }
}
