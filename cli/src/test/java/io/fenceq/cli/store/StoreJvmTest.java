package io.fenceq.cli.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.cli.cluster.NodeJvm;
import io.fenceq.cli.cluster.files.ClusterNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class StoreJvmTest {
    @Test
    void refusesMistypedOption() throws Exception {
        List<String> command = new ArrayList<>(NodeJvm.createJavaCommand(1000, ClusterNode.STORE_ROLE));
        command.add(1, "-XX:MaxRamPercentage=10");
        command.add("--version");

        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();

        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertEquals(1, process.waitFor(), output);
        assertTrue(output.contains("MaxRamPercentage"), output);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void trimsNativeHeap() throws Exception {
        String report = NativeHeapTrimmer.trimNativeHeap().toString();

        assertTrue(report.contains("RSS"), report);
    }
}
