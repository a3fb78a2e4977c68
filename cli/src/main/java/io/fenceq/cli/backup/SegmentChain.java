package io.fenceq.cli.backup;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * One continuous backup within a {@link SegmentDirectory}: the files of a follower, and of the followers that it has continued.
 *
 * @param followerIdsByFirstNumber has the number of each follower's first file
 * @param numbers those that had a file when the directory was listed, ascending, and at least one
 */
record SegmentChain(SegmentDirectory directory, NavigableMap<Long, Long> followerIdsByFirstNumber, List<Long> numbers) {
    long getFirstNumber() {
        return numbers.get(0);
    }

    long getLastNumber() {
        return numbers.get(numbers.size() - 1);
    }

    long getFollowerId(long number) {
        return requireNonNullElse(followerIdsByFirstNumber.floorEntry(number), followerIdsByFirstNumber.firstEntry())
                .getValue();
    }

    Path getFile(long number) {
        return directory.getFile(number, getFollowerId(number));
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

    /** Returns null where {@link #readSummary} throws. */
    Segment.@Nullable Summary findSummary(long number) {
        try {
            return readSummary(number);
        } catch (IOException missingOrDamaged) {
            return null;
        }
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

    /** Reads and checks the whole file. */
    @CanIgnoreReturnValue
    Segment readSegment(long number) throws IOException {
        return Segment.readFile(getFile(number));
    }

    /** Returns the state in the last intact file, or null if there is none. */
    @Nullable
    FollowerState findLastState() {
        for (long number : Lists.reverse(numbers)) {
            try {
                return readSegment(number).state();
            } catch (IOException missingOrDamaged) {
                // A reader that needs this file reports it.
            }
        }
        return null;
    }

    /** Returns the last intact header whose cut has ended by {@code until}, or at any time if that is null. Other files may be damaged. */
    @Nullable
    SegmentHeader findLastCut(@Nullable Instant until) {
        for (long number : Lists.reverse(numbers)) {
            Segment.Summary summary = findSummary(number);
            SegmentHeader.Cut cut = summary == null ? null : summary.header().cut();
            if (summary != null && cut != null && (until == null || !cut.end().isAfter(until))) return summary.header();
        }
        return null;
    }
}
