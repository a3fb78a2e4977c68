package io.fenceq.transport;

import java.io.IOException;
import java.nio.file.Path;

/** Writes files that hold keys or tokens. */
public final class SecretFiles {
    private SecretFiles() {}

    /**
     * Replaces {@code file} atomically and durably. Only its owner can read a new file. An existing one keeps its owner, group and
     * permissions, so that a node can still read it after root has changed it.
     */
    public static void replaceFile(Path file, String content) throws IOException {
        DurableFiles.replaceFile(file, content, "rw-------");
    }
}
