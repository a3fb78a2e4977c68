package io.fenceq.verification.report;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.fenceq.verification.history.ViolationType;
import io.fenceq.verification.workload.WorkloadReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportFileTest {
    @TempDir
    Path directory;

    private static RunResult createResult(
            long taskCount, long latencyMicros, long storeTimeoutCount, boolean isViolated) throws IOException {
        Map<Latency, Histogram> histograms = new EnumMap<>(Latency.class);
        for (Latency latency : Latency.values()) {
            histograms.put(latency, Latency.createHistogram());
            histograms.get(latency).recordValueWithCount(latencyMicros, taskCount);
        }
        return new RunResult(
                WorkloadReader.parseWorkload("{\"requiresStoreTimeouts\": true}", Map.of()),
                1,
                10,
                Map.of(
                        Counter.COMPLETED, taskCount,
                        Counter.MEASURED_COMPLETED, taskCount,
                        Counter.STORE_TIMEOUT, storeTimeoutCount,
                        Counter.UNCERTAIN_WRITE, storeTimeoutCount),
                histograms,
                isViolated ? Map.of(ViolationType.REORDERED_TASK, 1L) : Map.of(),
                isViolated ? List.of("a description") : List.of(),
                List.of(),
                null,
                1.0,
                null,
                List.of(new TimelineSecond(1, taskCount, taskCount, 0, 1, 1, 1, 1, 1, false, List.of())));
    }

    private RunResult writeAndRead(RunResult result) throws IOException {
        Path file = directory.resolve("report.json");
        ReportFile.writeReport(file, result, result.getFailures(), Map.of());
        return ReportFile.readReport(file);
    }

    @Test
    void mergesReportsOfSeveralGenerators() throws IOException {
        RunResult first = writeAndRead(createResult(995, 2000, 40, false));
        RunResult second = writeAndRead(createResult(5, Latency.INFINITE_MICROS, 41, true));
        writeAndRead(first.mergeWith(second));

        JsonNode report =
                new ObjectMapper().readTree(directory.resolve("report.json").toFile());
        assertEquals(100, report.get("completedPerSecond").asDouble());
        assertEquals(2000, report.get("offeredPerSecond").asDouble());
        assertEquals(1, report.get("violationCount").asInt());
        assertEquals(41, report.get("uncertainWriteCount").asInt());
        assertEquals(2, report.at("/dispatchLatencyMillis/p99").asDouble());
        assertEquals("Infinity", report.at("/dispatchLatencyMillis/p999").asText());
        assertEquals(1000, report.at("/timeline/0/completedCount").asInt());
        assertEquals("false", report.get("passed").asText());
    }

    @Test
    void failsWithoutRequiredStoreTimeoutsOrWithoutWork() throws IOException {
        assertEquals(List.of(), createResult(10, 1, 1, false).getFailures());
        assertTrue(createResult(10, 1, 0, false).getFailures().get(0).contains("requires store timeouts"));
        assertEquals(
                List.of("no task was completed"), createResult(0, 1, 1, false).getFailures());
    }

    @Test
    void refusesUnknownVersion() throws IOException {
        Path file = Files.writeString(directory.resolve("future.json"), "{\"version\": 2}");
        var error = assertThrows(IOException.class, () -> ReportFile.readReport(file));
        assertTrue(error.getMessage().contains("reads only version 1"), error.getMessage());
    }
}
