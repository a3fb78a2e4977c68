package io.fenceq.verification.report;

import io.fenceq.verification.workload.Workload;
import java.util.Locale;

/** Formats the results of several runs as a table, with one line per run. */
public final class ReportTable {
    private static final String LINE_FORMAT = "%-10s %-4s %7s %9s %11s %12s %12s %12s %7s";

    public static final String HEADER = String.format(
                    LINE_FORMAT,
                    "NAME",
                    "API",
                    "BYTES",
                    "OFFERED/S",
                    "COMPLETED/S",
                    "ENQUEUE",
                    "DISPATCH",
                    "COMPLETION",
                    "CPU US")
            + "  (latencies: p50/p99 in ms)";

    private ReportTable() {}

    public static String formatRow(RunResult result) {
        Workload workload = result.workload();
        Double serverMicros = result.getMicrosPerTask(result.serverCpuSeconds());
        return String.format(
                Locale.ROOT,
                LINE_FORMAT,
                workload.name(),
                workload.usesSqs() ? "sqs" : workload.api(),
                workload.payloadBytes(),
                Math.round(workload.ratePerSecond()),
                Math.round(result.getCompletedPerSecond()),
                formatLatency(result, Latency.ENQUEUE),
                formatLatency(result, Latency.DISPATCH),
                formatLatency(result, Latency.COMPLETION),
                serverMicros == null ? "-" : Long.toString(Math.round(serverMicros)));
    }

    private static String formatLatency(RunResult result, Latency latency) {
        Percentiles millis = result.getPercentiles(latency);
        return String.format(Locale.ROOT, "%.1f/%.1f", millis.p50(), millis.p99());
    }
}
