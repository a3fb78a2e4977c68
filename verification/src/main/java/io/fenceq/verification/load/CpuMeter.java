package io.fenceq.verification.load;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Measures the CPU time of some processes of this machine over one interval. Thread-safe. */
final class CpuMeter {
    private final List<Long> pids;
    private @Nullable Duration startTime;
    private @Nullable Duration endTime;

    CpuMeter(List<Long> pids) {
        this.pids = pids;
    }

    synchronized void markStart() {
        startTime = readCpuTime();
    }

    synchronized void markEnd() {
        endTime = readCpuTime();
    }

    /** Returns null without processes, without a whole interval, or if a process has exited. */
    synchronized @Nullable Double getSeconds() {
        return startTime == null || endTime == null
                ? null
                : endTime.minus(startTime).toMillis() / 1e3;
    }

    private @Nullable Duration readCpuTime() {
        List<Duration> times = pids.stream()
                .map(pid ->
                        ProcessHandle.of(pid).flatMap(process -> process.info().totalCpuDuration()))
                .flatMap(Optional::stream)
                .toList();
        return times.size() < pids.size()
                ? null
                : times.stream().reduce(Duration::plus).orElse(null);
    }
}
