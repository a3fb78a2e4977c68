package io.fenceq.cli.output;

import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.regex.Pattern;

/** The text with which a command reports its failure. */
public final class Failures {
    /** Starts the one line that explains why a command failed. */
    public static final String ERROR_PREFIX = "fenceq: ";

    /** A password may hold any character, so everything after its name is removed. */
    private static final Pattern PASSWORD_PATTERN = Pattern.compile("(?is)(password\\s*=).*|(\\w:)(?!//)\\S+(?=@)");

    private Failures() {}

    /** Returns the message of {@code failure}, with the reason that some file exceptions give only by their type, and without the password of a quoted URL or connection string. */
    public static String describeFailure(Exception failure) {
        String message = PASSWORD_PATTERN
                .matcher(failure.getMessage() != null ? failure.getMessage() : failure.toString())
                .replaceAll("$1$2***");
        if (failure instanceof FileSystemException fileFailure && fileFailure.getReason() == null) {
            if (failure instanceof AccessDeniedException) return message + ": permission denied";
            if (failure instanceof NoSuchFileException) return message + ": no such file or directory";
            if (failure instanceof FileAlreadyExistsException) return message + ": a file has this name";
        }
        return message;
    }
}
