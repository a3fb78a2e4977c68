package io.fenceq.verification.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs bin/check-soak-memory on samples with a warm-up, transient peaks, and a leak in store-0. */
class SoakMemoryCheckTest {
    @ParameterizedTest
    @CsvSource({
        "60, 60, 0, 0, 0, Memory has levelled off",
        "60, 60, 7, 0, 1, live_heap_kib of store-0 rose",
        "60, 60, 0, 20, 1, resident_kib of store-0 rose",
        "60, 30, 0, 0, 1, live_heap_kib of store-0 lacks samples",
        "2, 2, 7, 0, 0, Memory is not judged"
    })
    void judgesGrowth(
            int minuteCount,
            int lastHeapMinute,
            int heapMibPerMinute,
            int residentMibPerMinute,
            int expectedStatus,
            String expectedOutput,
            @TempDir Path directory)
            throws Exception {
        var csv = new StringBuilder("seconds,node,resident_kib,live_heap_kib\n");
        for (int minute = 1; minute <= minuteCount; minute++) {
            int baseMib = Math.min(1000, 70 * minute) + (minute % 3 == 0 ? 300 : 0);
            boolean hasHeapSample = minute % 5 == 1 && minute <= lastHeapMinute;
            csv.append("%s,broker-0,%s,%s\n".formatted(60 * minute, 2048 * baseMib, 1024 * baseMib));
            csv.append("%s,store-0,%s,%s\n"
                    .formatted(
                            60 * minute,
                            1024 * (2 * baseMib + residentMibPerMinute * minute),
                            hasHeapSample ? 1024 * (baseMib + heapMibPerMinute * minute) : ""));
        }
        Path file = Files.writeString(directory.resolve("resources.csv"), csv);

        Process process = new ProcessBuilder("../bin/check-soak-memory", file.toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);

        assertEquals(expectedStatus, process.waitFor(), output);
        assertTrue(output.contains(expectedOutput), output);
    }
}
