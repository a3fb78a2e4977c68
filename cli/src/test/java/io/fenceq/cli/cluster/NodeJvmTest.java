package io.fenceq.cli.cluster;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeJvmTest {
    @ParameterizedTest
    @ValueSource(strings = {"broker", "store"})
    void setsNoPauseGoalForAnAdaptiveYoungGeneration(String role) throws IOException {
        List<String> command = NodeJvm.createJavaCommand(/* nodeCount= */ 1_000, role);

        assertTrue(command.contains("-XX:+UseAdaptiveSizePolicy"), command::toString);
        assertFalse(command.stream().anyMatch(option -> option.contains("MaxGCPauseMillis")), command::toString);
    }

    @Test
    void startsOneThreadPerCompilerForANodeWithOneCore() throws IOException {
        List<String> command = NodeJvm.createJavaCommand(Runtime.getRuntime().availableProcessors(), "broker");

        assertTrue(command.contains("-XX:CICompilerCount=2"), command::toString);
    }
}
