package io.fenceq.system;

import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

@EnabledIfEnvironmentVariable(named = HttpSdk.DIRECTORY_VARIABLE, matches = ".+")
class PythonAsyncioSdkScenarioTest extends HttpSdkScenarios {
    PythonAsyncioSdkScenarioTest() {
        super(HttpSdk.PYTHON_ASYNCIO);
    }
}
