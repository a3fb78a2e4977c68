package io.fenceq.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.util.concurrent.TimeUnit;

/** Exchanges commands and events with another process, as lines of JSON. */
final class ProcessDriver extends SdkDriver {
    private final Process process;
    private final PrintStream commands;

    ProcessDriver(ProcessBuilder command) throws IOException {
        process = command.start();
        commands = new PrintStream(process.getOutputStream(), true, UTF_8);
        new Thread(this::readEvents, "driver-events").start();
    }

    private void readEvents() {
        try (BufferedReader events = process.inputReader(UTF_8)) {
            for (String line; (line = events.readLine()) != null; ) receiveEvent(JSON.readTree(line));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    void sendCommand(JsonNode command) {
        commands.println(command);
    }

    /** The driver closes its client at the end of its input. No timer or socket may then keep it alive. */
    @Override
    public void close() {
        commands.close();
        Process exited =
                process.onExit().completeOnTimeout(null, 60, TimeUnit.SECONDS).join();
        process.descendants().forEach(ProcessHandle::destroyForcibly);
        process.destroyForcibly();
        assertTrue(exited != null, "the process did not exit after its client was closed");
        assertEquals(0, exited.exitValue());
    }
}
