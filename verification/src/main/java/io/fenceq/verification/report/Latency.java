package io.fenceq.verification.report;

import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** The latencies of a run. Their histograms are in microseconds. */
public enum Latency {
    /** From when a task could first run until a worker received it. */
    DISPATCH("dispatchLatencyMillis"),
    /** From the scheduled time until the acknowledgment. */
    ENQUEUE("enqueueLatencyMillis"),
    /** From the sending of a completion's successful try until its response. */
    COMPLETION("completionLatencyMillis"),
    /** From the scheduled time until the generator called the SDK. */
    SEND_LAG("sendLagMillis");

    static final long MAX_FINITE_MICROS = 1L << 32;

    /** Stands for a task that was never delivered or acknowledged. */
    public static final long INFINITE_MICROS = 2 * MAX_FINITE_MICROS;

    private static final int SIGNIFICANT_DIGITS = 3;

    private final String fieldName;

    Latency(String fieldName) {
        this.fieldName = fieldName;
    }

    String getFieldName() {
        return fieldName;
    }

    public static Histogram createHistogram() {
        return new Histogram(INFINITE_MICROS, SIGNIFICANT_DIGITS);
    }

    public static Recorder createRecorder() {
        return new Recorder(INFINITE_MICROS, SIGNIFICANT_DIGITS);
    }

    public static long toMicros(long nanos) {
        return Math.max(0, Math.min(nanos / 1000, MAX_FINITE_MICROS));
    }
}
