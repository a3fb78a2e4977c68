package io.fenceq.cli.backup;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Lists;
import io.fenceq.transport.DurableFiles;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The directory of a continuous backup, or a copy of it. Each {@link Segment} is named after its number and the process that wrote it,
 * so no name is ever used twice, and a copy can hold several {@link SegmentChain}s. It ignores other files. See journal/follower-identity.md.
 */
record SegmentDirectory(Path path) {
    /** The ID of the files of 0.5.0, whose names have none. */
    static final long UNNAMED_FOLLOWER_ID = 0;

    private static final int RANDOM_ID_BIT_COUNT = 21;
    private static final Pattern NAME_PATTERN = Pattern.compile("([0-9]{12})(?:-([0-7][0-9a-f]{15}))?\\.segment");
    private static final String LOCK_FILE = ".lock";
    private static final String PARTIAL_FILE = ".partial";

    /** Returns a random ID, which is above {@code previousId} and above those of earlier times. */
    static long createFollowerId(long previousId, long nowMillis) {
        return Math.max(previousId + 1, nowMillis << RANDOM_ID_BIT_COUNT)
                + new SecureRandom().nextInt(1 << RANDOM_ID_BIT_COUNT);
    }

    /** Returns the chains that no other one continues at its end, with that of the newest follower first. */
    List<SegmentChain> listChains() throws IOException {
        NavigableMap<Long, SegmentChain> partsById = listPartsByFollowerId();
        List<SegmentChain> chains = new ArrayList<>();
        Set<Long> continuedIds = new HashSet<>();
        for (long lastId : partsById.descendingKeySet()) {
            if (continuedIds.contains(lastId)) continue;
            NavigableMap<Long, Long> idsByFirstNumber = new TreeMap<>();
            List<Long> descendingNumbers = new ArrayList<>();
            long endNumber = Long.MAX_VALUE;
            for (SegmentChain part = partsById.get(lastId); part != null; part = findPredecessor(part, partsById)) {
                long id = part.getFollowerId(part.getFirstNumber());
                if (part.getLastNumber() < endNumber) continuedIds.add(id);
                for (long number : Lists.reverse(part.numbers())) {
                    if (number < endNumber) descendingNumbers.add(number);
                }
                endNumber = part.getFirstNumber();
                idsByFirstNumber.put(endNumber, id);
            }
            chains.add(new SegmentChain(this, idsByFirstNumber, Lists.reverse(descendingNumbers)));
        }
        return chains;
    }

    /** Like {@link #listChains}, but throws if there is none. */
    List<SegmentChain> requireChains() throws IOException {
        List<SegmentChain> chains = listChains();
        if (chains.isEmpty()) throw new IOException(path + " has no file of a continuous fenceq backup");
        return chains;
    }

    /** Throws if the files are of several stores, because their times do not show which store has served the clients. */
    void checkSingleStore() throws IOException {
        Map<Long, List<String>> lastFilesByClusterId = new LinkedHashMap<>();
        for (SegmentChain part : listPartsByFollowerId().values()) {
            FollowerState state = part.findLastState();
            if (state == null) continue;
            lastFilesByClusterId
                    .computeIfAbsent(state.clusterId, unused -> new ArrayList<>())
                    .add(part.getFile(part.getLastNumber()).getFileName().toString());
        }
        if (lastFilesByClusterId.size() > 1) {
            throw new IOException(path + " has the backups of several stores; give each store its own directory."
                    + " Files with the same ID after the number belong together. The last files of each store are "
                    + lastFilesByClusterId.values());
        }
    }

    private NavigableMap<Long, SegmentChain> listPartsByFollowerId() throws IOException {
        NavigableMap<Long, SegmentChain> partsById = new TreeMap<>();
        listNumbersByFollowerId()
                .forEach((id, numbers) ->
                        partsById.put(id, new SegmentChain(this, ImmutableSortedMap.of(numbers.get(0), id), numbers)));
        return partsById;
    }

    /**
     * Returns the files of the follower that {@code part} continues. If no checksum shows that, it returns the last follower that ended
     * before, so that a reader names the missing or damaged file between the two.
     */
    private static @Nullable SegmentChain findPredecessor(
            SegmentChain part, NavigableMap<Long, SegmentChain> partsById) {
        long firstNumber = part.getFirstNumber();
        Segment.Summary first = part.findSummary(firstNumber);
        SegmentChain fallback = null;
        for (SegmentChain earlier : partsById
                .headMap(part.getFollowerId(firstNumber), false)
                .descendingMap()
                .values()) {
            if (fallback == null && earlier.getLastNumber() < firstNumber) fallback = earlier;
            if (first == null || earlier.getFirstNumber() >= firstNumber) continue;
            Segment.Summary previous = earlier.findSummary(firstNumber - 1);
            if (previous != null && previous.checksum() == first.header().previousChecksum()) return earlier;
        }
        return fallback;
    }

    /** The numbers are ascending. */
    private SortedMap<Long, List<Long>> listNumbersByFollowerId() throws IOException {
        SortedMap<Long, List<Long>> numbersById = new TreeMap<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(path)) {
            for (Path file : files) {
                Matcher name = NAME_PATTERN.matcher(file.getFileName().toString());
                if (!name.matches()) continue;
                long id = name.group(2) == null ? UNNAMED_FOLLOWER_ID : Long.parseLong(name.group(2), 16);
                numbersById.computeIfAbsent(id, unused -> new ArrayList<>()).add(Long.parseLong(name.group(1)));
            }
        }
        numbersById.values().forEach(Collections::sort);
        return numbersById;
    }

    /** The process that writes segments holds a lock on this file. */
    FileChannel openLockFile() throws IOException {
        return FileChannel.open(path.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    Path getFile(long number, long followerId) {
        String format = followerId == UNNAMED_FOLLOWER_ID ? "%012d.segment" : "%012d-%016x.segment";
        return path.resolve(String.format(Locale.ROOT, format, number, followerId));
    }

    /** The file gets its name once it is durable. Only its owner may read it. One process may call this at a time. */
    Segment.Summary writeSegment(Segment segment, long followerId) throws IOException {
        Path partialFile = path.resolve(PARTIAL_FILE);
        Files.deleteIfExists(partialFile);
        try (FileChannel channel = FileChannel.open(
                partialFile,
                Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
            Channels.newOutputStream(channel).write(segment.encode());
            channel.force(true);
        }
        Path file = getFile(segment.header().number(), followerId);
        Files.move(partialFile, file);
        DurableFiles.syncDirectory(path);
        return Segment.readSummary(file);
    }

    /** Deletes the oldest first, so that an interruption leaves no gap. */
    void deleteSegmentsBefore(long firstKeptNumber) throws IOException {
        for (Map.Entry<Long, List<Long>> follower : listNumbersByFollowerId().entrySet()) {
            for (long number : follower.getValue()) {
                if (number < firstKeptNumber) Files.delete(getFile(number, follower.getKey()));
            }
        }
    }
}
