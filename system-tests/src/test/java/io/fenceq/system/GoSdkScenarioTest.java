package io.fenceq.system;

import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

@EnabledIfEnvironmentVariable(named = HttpSdk.DIRECTORY_VARIABLE, matches = ".+")
class GoSdkScenarioTest extends HttpSdkScenarios {
    GoSdkScenarioTest() {
        super(HttpSdk.GO);
    }
}
