package io.fenceq.verification.workload;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.verification.history.TaskDescription;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkloadTest {
    private static Workload readBundledWorkload(String name, Map<String, String> overrides) throws IOException {
        return WorkloadReader.readFile(Path.of("..", "workloads", name + ".json"), overrides);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"reference", "shared-group", "peer", "peer-wide", "peak", "scale", "hot-key", "one-partition"})
    void readsBundledWorkload(String name) throws IOException {
        assertEquals(name, readBundledWorkload(name, Map.of()).name());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"rate": 5}                        | unknown field rate
            {"queues": {"size": 5}}            | unknown field queues.size
            {"ratePerSecond": -1}              | ratePerSecond must be between 0.1 and 10000000, but is -1
            {"ratePerSecond": "fast"}          | ratePerSecond must be of type NUMBER
            {"workers": null}                  | workers must be of type OBJECT
            {"queues": {"count": 1.5}}         | queues.count is invalid
            {"queues": {"count": 99999999999}} | queues.count is invalid
            {"workers": {"poolCount": 2}}      | workers.poolCount must be between 1 and 1, but is 2
            {"version": 2}                     | reads only version 1
            {"name": "a", "name": "b"}         | Duplicate field
            [1]                                | expected a JSON object
            {                                  | not JSON
            """)
    void rejectsInvalidWorkload(String json, String expectedMessage) {
        var error = assertThrows(IllegalArgumentException.class, () -> WorkloadReader.parseWorkload(json, Map.of()));
        assertTrue(error.getMessage().contains(expectedMessage), error.getMessage());
    }

    @Test
    void readsFileWithByteOrderMark(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("workload.json"), "\uFEFF{\"ratePerSecond\": 100}\r\n");
        assertEquals(100, WorkloadReader.readFile(file, Map.of()).ratePerSecond());
    }

    @Test
    void appliesOverrides() throws IOException {
        Workload workload = readBundledWorkload("reference", Map.of("queues.count", "100", "name", "small"));
        assertEquals(100, workload.queues().count());
        assertEquals(1, workload.queues().zipfExponent());
        assertEquals("small", workload.name());
    }

    @Test
    void scalesHotKeysWithRateOnlyOnRequest() throws IOException {
        assertEquals(
                30_000,
                readBundledWorkload("scale", Map.of()).withRate(90_000).keys().hotCount());
        assertEquals(
                10_000,
                readBundledWorkload("reference", Map.of())
                        .withRate(90_000)
                        .keys()
                        .hotCount());
    }

    @Test
    void dividesWorkloadAmongGenerators() throws IOException {
        Workload share = readBundledWorkload("reference", Map.of()).divideAmong(4);
        assertEquals(7_500, share.ratePerSecond());
        assertEquals(10_000, share.queues().count());
        assertEquals(2_500, share.keys().hotCount());
        assertEquals(1_500, share.workers().count());
        assertEquals(5, share.workers().poolCount());
        assertEquals(13, share.watermarkSamplesPerSecond());
    }

    @Test
    void dividesQueuesOfOneGroupAmongGenerators() throws IOException {
        Workload share = readBundledWorkload("shared-group", Map.of()).divideAmong(3);
        assertEquals(13_333, share.queues().count());
        assertEquals(13_333, share.queues().countPerGroup());
        assertEquals(48, share.queues().partitionCount());
    }

    @Test
    void schedulesReferenceWorkloadAsSpecified() throws IOException {
        ArrivalSchedule.Cursor cursor =
                new ArrivalSchedule(readBundledWorkload("reference", Map.of()), 1).createCursor(0);
        int seconds = 100;
        int[] hotKeyCounts = new int[10_000];
        int[] queueCounts = new int[40_000];
        Map<Integer, Integer> queuesByHotKey = new HashMap<>();
        long shortGapCount = 0;
        long previousNanos = 0;
        for (cursor.moveToNextArrival(); cursor.getScheduledNanos() < seconds * 1e9; cursor.moveToNextArrival()) {
            TaskDescription task = cursor.createTask();
            queueCounts[task.queueIndex()]++;
            if (task.keyIndex() < hotKeyCounts.length) {
                hotKeyCounts[task.keyIndex()]++;
                assertEquals(
                        task.queueIndex(), queuesByHotKey.computeIfAbsent(task.keyIndex(), key -> task.queueIndex()));
            }
            shortGapCount += task.scheduledNanos() - previousNanos < 1e9 / 30_000 ? 1 : 0;
            previousNanos = task.scheduledNanos();
        }
        double taskCount = Arrays.stream(queueCounts).sum();
        assertEquals(30_000, taskCount / seconds, 100);
        assertEquals(1 - 1 / Math.E, shortGapCount / taskCount, 0.005, "exponential gaps");
        assertEquals(0.5, Arrays.stream(hotKeyCounts).sum() / taskCount, 0.005);
        assertEquals(5, hotKeyCounts[0] / (double) seconds, 0.75);
        // The harmonic number of 40,000 is 11.17.
        assertEquals(1 / 11.17, queueCounts[0] / taskCount, 0.005);
        assertEquals(1 / 11.17 / 10, queueCounts[9] / taskCount, 0.002);
    }
}
