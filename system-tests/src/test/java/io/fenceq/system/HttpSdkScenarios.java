package io.fenceq.system;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.lang.ProcessBuilder.Redirect;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

abstract class HttpSdkScenarios extends SdkScenarios {
    private final HttpSdk sdk;

    HttpSdkScenarios(HttpSdk sdk) {
        this.sdk = sdk;
    }

    @Override
    SdkDriver startDriver() throws Exception {
        return sdk.startDriver(Redirect.INHERIT);
    }

    @Override
    boolean followsRouteHints() {
        return false;
    }

    /** JSON has one form for text, and another for other bytes. */
    @ParameterizedTest
    @ValueSource(strings = {"6f6b", "ff00"})
    void passesSignalsAndResult(String hex) throws Exception {
        SdkDriver driver = connect();
        Map<String, ?> fields =
                Map.of("queue", queue, "taskKey", "payout", "orderingKey", KEY, "signal", "settled", "hex", hex);
        assertEquals("OK", enqueueTask(driver, "payout").get());
        var status = driver.runCommand("waitForTask", fields);
        startWorker(driver, 1, LONG_MILLIS, LONG_MILLIS);
        takeTask(driver, "payout", 1);
        awaitSignal(driver, "payout", "approved", 1);

        String secondKey = "fenceq:" + queue + "/step-2/" + queue + "/payout";
        assertEquals(
                "approved true ", takeTask(driver, secondKey, 2).get("signal").asText());
        awaitSignal(driver, secondKey, "settled", LONG_MILLIS);
        assertEquals("OK", driver.runCommand("sendSignal", fields).get());
        assertEquals("DUPLICATE", driver.runCommand("sendSignal", fields).get());

        String thirdKey = secondKey.replace("step-2", "step-3");
        assertEquals(
                "settled false " + hex,
                takeTask(driver, thirdKey, 3).get("signal").asText());
        assertEquals("OK", driver.runCommand("setResult", fields).get());
        finishTask(driver, thirdKey, "return");
        assertEquals("completed " + hex, status.get());
    }

    private void awaitSignal(SdkDriver driver, String taskKey, String name, long timeoutMillis) throws Exception {
        Map<String, ?> step = Map.of("queue", queue, "payload", "", "signal", name, "timeoutMillis", timeoutMillis);
        assertEquals("OK", driver.runCommand("continueTask", step).get());
        finishTask(driver, taskKey, "return");
    }
}
