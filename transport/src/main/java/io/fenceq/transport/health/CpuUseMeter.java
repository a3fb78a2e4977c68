package io.fenceq.transport.health;

import com.google.common.collect.Maps;
import com.sun.management.OperatingSystemMXBean;
import io.netty.channel.EventLoop;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Measures the CPU time that the process and its busiest loop use between two samples. */
final class CpuUseMeter {
    private static final OperatingSystemMXBean SYSTEM =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

    private record Sample(long nanos, long processCpuNanos, Map<EventLoop, Long> cpuNanosByLoop) {}

    private final SlownessDetector detector;
    private @Nullable Sample previous;

    CpuUseMeter(SlownessDetector detector) {
        this.detector = detector;
    }

    void takeSample(List<EventLoop> loops) {
        Map<EventLoop, Long> cpuNanosByLoop = Maps.toMap(
                loops, loop -> ManagementFactory.getThreadMXBean().getThreadCpuTime(CpuWaitMeter.getThreadId(loop)));
        var sample = new Sample(System.nanoTime(), SYSTEM.getProcessCpuTime(), cpuNanosByLoop);
        if (previous != null) {
            double elapsedNanos = (double) (sample.nanos() - previous.nanos());
            detector.recordCpuUse(
                    (double) (sample.processCpuNanos() - previous.processCpuNanos()) / elapsedNanos,
                    (double) computeMaxIncrease(previous.cpuNanosByLoop(), cpuNanosByLoop) / elapsedNanos);
        }
        previous = sample;
    }

    static <K> long computeMaxIncrease(Map<K, Long> previous, Map<K, Long> current) {
        return current.entrySet().stream()
                .mapToLong(entry -> entry.getValue() - previous.getOrDefault(entry.getKey(), entry.getValue()))
                .max()
                .orElse(0);
    }
}
