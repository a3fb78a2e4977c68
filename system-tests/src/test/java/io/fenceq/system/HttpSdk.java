package io.fenceq.system;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;

/** The SDKs that use the HTTP API. Their programs are in the directory that {@link #DIRECTORY_VARIABLE} names. */
enum HttpSdk {
    PYTHON_THREADS,
    PYTHON_ASYNCIO,
    GO;

    static final String DIRECTORY_VARIABLE = "FENCEQ_SDK_BIN";

    static String findProgram(String name) {
        return Path.of(System.getenv(DIRECTORY_VARIABLE), name).toString();
    }

    SdkDriver startDriver(Redirect log) throws IOException {
        if (this == GO) {
            // The go command caches the driver, and passes its streams on.
            return new ProcessDriver(
                    new ProcessBuilder(findProgram("go"), "-C", "../sdk-go", "run", "./internal/scenariodriver")
                            .redirectError(log));
        }
        var command = new ProcessBuilder(
                findProgram("python3"),
                "../sdk-python/tests/scenario_driver.py",
                this == PYTHON_THREADS ? "threads" : "asyncio");
        command.environment().put("PYTHONPATH", "../sdk-python/src");
        return new ProcessDriver(command.redirectError(log));
    }
}
