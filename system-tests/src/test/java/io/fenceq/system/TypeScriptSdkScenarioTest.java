package io.fenceq.system;

import java.io.IOException;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledIf("isSdkBuilt")
class TypeScriptSdkScenarioTest extends SdkScenarios {
    static boolean isSdkBuilt() {
        if (Boolean.getBoolean("fenceq.javascript")) return true;
        System.err.println("SKIPPED TypeScriptSdkScenarioTest: build sdk-typescript and set -Dfenceq.javascript=true");
        return false;
    }

    @Override
    SdkDriver startDriver() throws IOException {
        return startNodeDriver();
    }

    static SdkDriver startNodeDriver() throws IOException {
        return new ProcessDriver(new ProcessBuilder("node", "../sdk-typescript/test/scenario-driver.js")
                .redirectError(ProcessBuilder.Redirect.INHERIT));
    }

    @ParameterizedTest
    @ValueSource(strings = {"block", "awaitThenBlock"})
    void keepsLeasesWhileHandlersBlockEventLoop(String payload) throws Exception {
        assertCompletedAtFirstAttempt(payload);
    }
}
