package io.fenceq.cli.cluster;

import io.fenceq.transport.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A file that exists from before the store nodes of a restore first start, until that restore has finished. */
final class UnfinishedRestoreFile {
    private static final String FILE_NAME = "restore-unfinished";

    private UnfinishedRestoreFile() {}

    static void createFile(Path dataDirectory) throws IOException {
        DurableFiles.replaceFile(dataDirectory.resolve(FILE_NAME), "");
    }

    static void deleteFile(Path dataDirectory) throws IOException {
        if (Files.deleteIfExists(dataDirectory.resolve(FILE_NAME))) DurableFiles.syncDirectory(dataDirectory);
    }

    static void checkFileIsAbsent(Path dataDirectory) throws IOException {
        if (Files.exists(dataDirectory.resolve(FILE_NAME))) {
            throw new IOException("the restore into " + dataDirectory
                    + " did not finish; repeat it with --restore, or delete that directory");
        }
    }
}
