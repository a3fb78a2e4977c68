package io.fenceq.cli.backup;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.fenceq.transport.DurableFiles;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The directory of a continuous backup, in which each {@link Segment} is named after its number. It ignores other files. */
record SegmentDirectory(Path path) {
    private static final int DIGIT_COUNT = 12;
    private static final Pattern NAME_PATTERN = Pattern.compile("[0-9]{" + DIGIT_COUNT + "}\\.segment");
    private static final String LOCK_FILE = ".lock";
    private static final String PARTIAL_FILE = ".partial";

    /** Returns the numbers of the segments, ascending. */
    List<Long> listNumbers() throws IOException {
        try (Stream<Path> files = Files.list(path)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(NAME_PATTERN.asMatchPredicate())
                    .map(name -> Long.parseLong(name, 0, DIGIT_COUNT, 10))
                    .sorted()
                    .toList();
        }
    }

    /** The process that writes segments holds a lock on this file. */
    FileChannel openLockFile() throws IOException {
        return FileChannel.open(path.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    Path getFile(long number) {
        return path.resolve(String.format(Locale.ROOT, "%0" + DIGIT_COUNT + "d.segment", number));
    }

    /** Throws unless the file exists and has an intact header. */
    Segment.Summary readSummary(long number) throws IOException {
        Path file = getFile(number);
        if (!Files.exists(file)) throw new IOException("the backup has a gap: " + file + " is missing");
        Segment.Summary summary = Segment.readSummary(file);
        if (summary.header().number() != number)
            throw new IOException(file + " has been renamed: it is segment "
                    + summary.header().number());
        return summary;
    }

    /** Like {@link #readSummary}. Above {@code firstNumber}, it also throws unless the file continues the previous one. */
    @CanIgnoreReturnValue
    SegmentHeader readHeader(long number, long firstNumber) throws IOException {
        SegmentHeader header = readSummary(number).header();
        if (number > firstNumber
                && header.previousChecksum() != readSummary(number - 1).checksum()) {
            throw new IOException(getFile(number) + " does not continue "
                    + getFile(number - 1).getFileName() + ": one of them is of another backup, or is damaged");
        }
        return header;
    }

    /** The file gets its name once it is durable. Only its owner may read it. One process may call this at a time. */
    Segment.Summary writeSegment(Segment segment) throws IOException {
        Path partialFile = path.resolve(PARTIAL_FILE);
        Files.deleteIfExists(partialFile);
        try (FileChannel channel = FileChannel.open(
                partialFile,
                Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
            Channels.newOutputStream(channel).write(segment.encode());
            channel.force(true);
        }
        Files.move(partialFile, getFile(segment.header().number()));
        DurableFiles.syncDirectory(path);
        return readSummary(segment.header().number());
    }

    /** Deletes the oldest first, so that an interruption leaves no gap. */
    void deleteSegmentsBefore(long firstKeptNumber) throws IOException {
        for (long number : listNumbers()) {
            if (number < firstKeptNumber) Files.delete(getFile(number));
        }
    }
}
