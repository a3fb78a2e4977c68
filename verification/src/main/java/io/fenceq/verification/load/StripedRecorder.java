package io.fenceq.verification.load;

import io.fenceq.verification.report.Latency;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Records latencies from many threads, which would contend for the counters of a single {@link Recorder}. */
final class StripedRecorder {
    private static final int STRIPE_COUNT = 32;

    /** Each is created at its first value, because it takes 400 kB. */
    private final AtomicReferenceArray<Recorder> recorders = new AtomicReferenceArray<>(STRIPE_COUNT);

    private final Histogram scratch = Latency.createHistogram();

    void recordValue(long micros) {
        int index = (int) (Thread.currentThread().getId() % STRIPE_COUNT);
        if (recorders.get(index) == null) {
            recorders.compareAndSet(index, null, Latency.createRecorder());
        }
        recorders.get(index).recordValue(micros);
    }

    /** Adds the values since the previous call to {@code target}. One thread at a time may call this. */
    void drainInto(Histogram target) {
        for (int index = 0; index < STRIPE_COUNT; index++) {
            Recorder recorder = recorders.get(index);
            if (recorder != null) {
                recorder.getIntervalHistogramInto(scratch);
                target.add(scratch);
            }
        }
    }
}
