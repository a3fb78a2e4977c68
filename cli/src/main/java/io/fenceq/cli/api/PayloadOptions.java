package io.fenceq.cli.api;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A payload from the command line or from a file. A picocli mixin. */
class PayloadOptions {
    private static final int MAX_PAYLOAD_BYTES = 1 << 20;

    @Option(names = "--payload", paramLabel = "TEXT", description = "The payload, as UTF-8.")
    @Nullable
    String payload;

    @Option(names = "--payload-file", paramLabel = "FILE", description = "Holds the payload; - is standard input.")
    @Nullable
    Path payloadFile;

    boolean hasPayload() {
        return payload != null || payloadFile != null;
    }

    ByteString readPayload(ApiCommand command) throws IOException {
        if (payload != null && payloadFile == null) return ByteString.copyFromUtf8(payload);
        if (payload != null || payloadFile == null)
            throw command.createUsageError("give either --payload or --payload-file");
        try (InputStream input = payloadFile.toString().equals("-") ? System.in : Files.newInputStream(payloadFile)) {
            ByteString bytes = ByteString.copyFrom(input.readNBytes(MAX_PAYLOAD_BYTES));
            if (input.read() >= 0)
                throw command.createUsageError("--payload-file has more than " + MAX_PAYLOAD_BYTES + " bytes");
            return bytes;
        }
    }
}
