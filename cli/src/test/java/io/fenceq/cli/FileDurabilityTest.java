package io.fenceq.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.cli.cluster.files.ClusterFile;
import java.nio.file.Path;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** A replaced file survives a power loss only if both its content and its directory are synced. */
class FileDurabilityTest {
    @TempDir
    Path directory;

    @Test
    void syncsRevocation() throws Throwable {
        String tokensOption = "--tokens=" + directory.resolve("tokens.json");
        assertEquals(
                0,
                FenceqCommand.createCommandLine()
                        .execute("token", "create", "leaked", "--actions=produce", "--queues=*", tokensOption));

        assertSyncsFileAndDirectory(() ->
                assertEquals(0, FenceqCommand.createCommandLine().execute("token", "revoke", "leaked", tokensOption)));
    }

    @Test
    void syncsClusterFile() throws Throwable {
        assertSyncsFileAndDirectory(
                () -> new ClusterFile(ClusterFile.FORMAT_VERSION, true, List.of()).writeTo(directory.toRealPath()));
    }

    private void assertSyncsFileAndDirectory(Executable action) throws Throwable {
        Path eventsFile = directory.resolve("events.jfr");
        try (var recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            action.execute();
            recording.dump(eventsFile);
        }
        String directoryPath = directory.toRealPath().toString();
        assertEquals(
                List.of("file", "directory"),
                RecordingFile.readAllEvents(eventsFile).stream()
                        .map(event -> event.getString("path"))
                        .filter(path -> path.startsWith(directoryPath))
                        .map(path -> path.equals(directoryPath) ? "directory" : "file")
                        .toList());
    }
}
