package io.fenceq.transport;

import java.nio.file.Path;

/**
 * The names of the files in a {@link CertificateAuthority}'s directory. That class loads Bouncy Castle, whose signed jar
 * takes a noticeable part of a short command to verify.
 */
public final class CertificateFiles {
    private CertificateFiles() {}

    public static Path getCertificateFile(Path directory, String name) {
        return directory.resolve(name + ".crt");
    }

    public static Path getKeyFile(Path directory, String name) {
        return directory.resolve(name + ".key");
    }
}
