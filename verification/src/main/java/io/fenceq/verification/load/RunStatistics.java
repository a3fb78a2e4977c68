package io.fenceq.verification.load;

import io.fenceq.verification.history.DispatchListener;
import io.fenceq.verification.history.TaskDescription;
import io.fenceq.verification.report.Counter;
import io.fenceq.verification.report.Latency;
import io.fenceq.verification.report.Percentiles;
import io.fenceq.verification.report.TimelineSecond;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** The counters and histograms of a run. Any thread records without blocking; one thread at a time reads. */
final class RunStatistics implements DispatchListener {
    /** The latencies of tasks scheduled inside and outside the measured window. */
    private static final class LatencySeries {
        final StripedRecorder measuredRecorder = new StripedRecorder();
        final StripedRecorder unmeasuredRecorder = new StripedRecorder();
        final Histogram measuredTotal = Latency.createHistogram();
        final Histogram interval = Latency.createHistogram();

        Percentiles collectInterval() {
            interval.reset();
            measuredRecorder.drainInto(interval);
            measuredTotal.add(interval);
            unmeasuredRecorder.drainInto(interval);
            return Percentiles.of(interval);
        }
    }

    private final Map<Counter, LongAdder> counters = new EnumMap<>(Counter.class);
    private final Map<Counter, Long> previousCounts = new EnumMap<>(Counter.class);
    private final Map<Latency, LatencySeries> series = new EnumMap<>(Latency.class);
    private final AtomicReference<@Nullable Throwable> firstEnqueueError = new AtomicReference<>();
    private volatile long measuredStartNanos = Long.MAX_VALUE;
    private volatile long measuredEndNanos = Long.MAX_VALUE;

    RunStatistics() {
        for (Counter counter : Counter.values()) {
            counters.put(counter, new LongAdder());
        }
        for (Latency latency : Latency.values()) {
            series.put(latency, new LatencySeries());
        }
    }

    void setMeasuredWindow(long startNanos, long endNanos) {
        measuredStartNanos = startNanos;
        measuredEndNanos = endNanos;
    }

    private boolean isMeasured(long nanos) {
        return nanos >= measuredStartNanos && nanos < measuredEndNanos;
    }

    @SuppressWarnings("NullAway") // The constructor adds every counter.
    private LongAdder getAdder(Counter counter) {
        return counters.get(counter);
    }

    @SuppressWarnings("NullAway") // The constructor adds every series.
    private LatencySeries getSeries(Latency latency) {
        return series.get(latency);
    }

    void incrementCounter(Counter counter) {
        getAdder(counter).increment();
    }

    long getCount(Counter counter) {
        return getAdder(counter).sum();
    }

    void recordSend(TaskDescription task, long nowNanos) {
        incrementCounter(Counter.SENT);
        recordLatency(Latency.SEND_LAG, task.scheduledNanos(), nowNanos - task.scheduledNanos());
    }

    void recordAcknowledgment(TaskDescription task, long nowNanos) {
        incrementCounter(Counter.ACKNOWLEDGED);
        recordLatency(Latency.ENQUEUE, task.scheduledNanos(), nowNanos - task.scheduledNanos());
    }

    void recordEnqueueFailure(Throwable error) {
        firstEnqueueError.compareAndSet(null, error);
        incrementCounter(Counter.FAILED_ENQUEUE);
    }

    /** Returns the first error since the previous call. Later ones are often its consequence, such as a suspended key. */
    @Nullable
    Throwable takeFirstEnqueueError() {
        return firstEnqueueError.getAndSet(null);
    }

    void recordCompletion(long sentNanos) {
        recordLatency(Latency.COMPLETION, sentNanos, System.nanoTime() - sentNanos);
    }

    @Override
    public void onFirstHandOut(
            TaskDescription task, long runnableNanos, long receivedNanos, boolean hasWaitedForPredecessor) {
        recordLatency(Latency.DISPATCH, task.scheduledNanos(), receivedNanos - runnableNanos);
        if (hasWaitedForPredecessor && isMeasured(task.scheduledNanos())) {
            incrementCounter(Counter.MEASURED_WAITED);
        }
    }

    @Override
    public void onCancelledBeforeHandOut(TaskDescription task) {
        if (isMeasured(task.scheduledNanos())) {
            incrementCounter(Counter.MEASURED_CANCELLED);
        }
    }

    @Override
    public void onTaskFinished(long nowNanos) {
        incrementCounter(Counter.COMPLETED);
        if (isMeasured(nowNanos)) {
            incrementCounter(Counter.MEASURED_COMPLETED);
        }
    }

    /** {@code originNanos} decides whether the value belongs to the measured window. */
    private void recordLatency(Latency latency, long originNanos, long nanos) {
        LatencySeries target = getSeries(latency);
        StripedRecorder recorder = isMeasured(originNanos) ? target.measuredRecorder : target.unmeasuredRecorder;
        recorder.recordValue(Latency.toMicros(nanos));
    }

    /** Returns what happened since the previous call. */
    synchronized TimelineSecond collectSecond(int second, boolean hasFault, List<String> events) {
        Percentiles dispatch = getSeries(Latency.DISPATCH).collectInterval();
        var unused = getSeries(Latency.COMPLETION).collectInterval();
        return new TimelineSecond(
                second,
                collectIncrease(Counter.SENT),
                collectIncrease(Counter.COMPLETED),
                collectIncrease(Counter.FAILED_ENQUEUE),
                dispatch.p50(),
                dispatch.p99(),
                dispatch.max(),
                getSeries(Latency.ENQUEUE).collectInterval().p99(),
                getSeries(Latency.SEND_LAG).collectInterval().max(),
                hasFault,
                events);
    }

    private long collectIncrease(Counter counter) {
        long count = getCount(counter);
        Long previousCount = previousCounts.put(counter, count);
        return previousCount == null ? count : count - previousCount;
    }

    /** Returns the measured latencies up to the last collected second. What never arrived counts as infinite. */
    synchronized Map<Latency, Histogram> getHistograms() {
        long sentCount = getSeries(Latency.SEND_LAG).measuredTotal.getTotalCount();
        Map<Latency, Histogram> histograms = new EnumMap<>(Latency.class);
        series.forEach((latency, values) -> {
            Histogram histogram = values.measuredTotal.copy();
            long cancelledCount = latency == Latency.DISPATCH ? getCount(Counter.MEASURED_CANCELLED) : 0;
            long missingCount = sentCount - cancelledCount - histogram.getTotalCount();
            if (missingCount > 0 && latency != Latency.COMPLETION) {
                histogram.recordValueWithCount(Latency.INFINITE_MICROS, missingCount);
            }
            histograms.put(latency, histogram);
        });
        return histograms;
    }
}
