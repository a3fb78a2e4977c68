package io.fenceq.cli.api;

import io.fenceq.cli.output.Durations;
import java.util.HashMap;
import java.util.Map;
import picocli.CommandLine.Option;

/** The payload, headers and delay of a task or of its next step. A picocli mixin. */
final class ContentOptions extends PayloadOptions {
    @Option(names = "--header", paramLabel = "NAME=VALUE", description = "Repeatable.")
    Map<String, String> headers = new HashMap<>();

    @Option(
            names = "--delay",
            paramLabel = "DURATION",
            converter = Durations.class,
            description = "The time before the first hand-out.")
    long delayMillis;

    boolean isGiven() {
        return hasPayload() || !headers.isEmpty() || delayMillis != 0;
    }
}
