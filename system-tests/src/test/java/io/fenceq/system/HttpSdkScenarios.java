package io.fenceq.system;

import java.lang.ProcessBuilder.Redirect;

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
}
