package io.fenceq.system;

import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

@EnabledIfEnvironmentVariable(named = HttpSdk.DIRECTORY_VARIABLE, matches = ".+")
class PythonSdkScenarioTest extends HttpSdkScenarios {
    PythonSdkScenarioTest() {
        super(HttpSdk.PYTHON_THREADS);
    }
}
