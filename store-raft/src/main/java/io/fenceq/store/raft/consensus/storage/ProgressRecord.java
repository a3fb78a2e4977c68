package io.fenceq.store.raft.consensus.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import io.fenceq.store.raft.consensus.ConsensusProto.Position;
import io.fenceq.store.raft.consensus.ConsensusProto.VoteRecord;
import io.fenceq.store.raft.consensus.common.Positions;
import io.fenceq.store.raft.consensus.disk.Disk;
import io.fenceq.store.raft.consensus.disk.FileIdentity;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Records, outside the log and the vote file, how far both have reached. The record is the name of a directory, which is
 * renamed after each fsync and before the acknowledgment. A restore creates files but never renames one, so the record is
 * either current or has another {@link FileIdentity}.
 *
 * <p>Only a decrease is fsynced. After a power loss the record can therefore be behind the files, but never ahead of them.
 * Thread-safe. See journal/bugs/store-disks/lost-log-end.md.
 */
final class ProgressRecord {
    private static final Pattern NAME_PATTERN = Pattern.compile("v(\\d{1,9})((?:-\\d{1,18})+)");
    private static final int NAME_FIELD_COUNT = 6;
    /** Starts the name of an empty file inside the record, whose change time a rename of the record preserves. */
    private static final String IDENTITY_FILE_PREFIX = "identity-";

    /** {@code voteSequence} is twice the term, plus 1 if the replica has voted in that term. */
    record Progress(long voteSequence, Position lastEntry, Position committedEntry) {}

    private final Path directory;
    private final Disk disk;

    /** Null until {@link #saveProgress} unless the record is the original. */
    private @Nullable Path recordPath;

    private long identityCrc;
    private Progress progress = new Progress(0, Positions.ZERO, Positions.ZERO);

    ProgressRecord(Path directory, Disk disk) throws IOException {
        this.directory = directory;
        this.disk = disk;
        disk.createDirectory(directory);
        List<Path> paths = Disk.listFiles(directory);
        if (paths.size() == 1) loadRecord(paths.get(0));
    }

    private void loadRecord(Path path) throws IOException {
        Matcher name = NAME_PATTERN.matcher(path.getFileName().toString());
        if (!name.matches()) return;
        Disk.checkVersion(path, Integer.parseInt(name.group(1)));
        long[] fields = Splitter.on('-')
                .omitEmptyStrings()
                .splitToStream(name.group(2))
                .mapToLong(Long::parseLong)
                .toArray();
        if (fields.length != NAME_FIELD_COUNT || !hasIdentityFile(path, fields[0])) return;
        recordPath = path;
        progress = new Progress(fields[1], Positions.of(fields[2], fields[3]), Positions.of(fields[4], fields[5]));
        try {
            renewIdentity(progress);
        } catch (AtomicMoveNotSupportedException e) {
            // Only a directory in a lower layer of overlayfs refuses the rename. Every new upper layer starts from
            // that same content, so it is a copy of unknown age.
            recordPath = null;
        }
    }

    private static boolean hasIdentityFile(Path recordDirectory, long expectedCrc) throws IOException {
        if (!Files.isDirectory(recordDirectory)) return false;
        for (Path file : Disk.listFiles(recordDirectory)) {
            if (FileIdentity.hasIdentity(file, identity -> computeCrc(identity) == expectedCrc)) return true;
        }
        return false;
    }

    /** After a crash at any step, the record's name matches one of its files. */
    private void renewIdentity(Progress newProgress) throws IOException {
        String fileName = IDENTITY_FILE_PREFIX + UUID.randomUUID();
        identityCrc =
                computeCrc(FileIdentity.createFile(requireNonNull(recordPath).resolve(fileName), disk));
        renameRecord(newProgress);
        disk.syncDirectory(directory);
        for (Path path : Disk.listFiles(requireNonNull(recordPath))) {
            if (!path.endsWith(fileName)) Disk.deleteDirectory(path);
        }
    }

    static long computeVoteSequence(VoteRecord vote) {
        return 2 * vote.getTerm() + (vote.getVotedFor().isEmpty() ? 0 : 1);
    }

    /** Returns null if the record is missing, is a copy, or has a copy beside it. */
    synchronized @Nullable Progress findProgress() {
        return recordPath == null ? null : progress;
    }

    /** Sets all values durably, and replaces a record that is not the original. It must precede the other updates. */
    synchronized void saveProgress(Progress newProgress) throws IOException {
        if (recordPath == null) {
            for (Path path : Disk.listFiles(directory)) Disk.deleteDirectory(path);
            recordPath = Files.createDirectory(directory.resolve("new"));
            renewIdentity(newProgress);
        } else {
            renameRecord(newProgress);
            disk.syncDirectory(directory);
        }
    }

    /** Does nothing before {@link #saveProgress} has replaced a record that is not the original. */
    synchronized void recordVote(VoteRecord vote) throws IOException {
        if (recordPath != null)
            renameRecord(new Progress(computeVoteSequence(vote), progress.lastEntry(), progress.committedEntry()));
    }

    synchronized void recordLastEntry(Position lastEntry, Position committedEntry) throws IOException {
        boolean isDecrease = Positions.isBefore(lastEntry, progress.lastEntry());
        // An entry can be applied before this replica has stored it.
        Position storedEntry =
                Positions.endsBefore(lastEntry, committedEntry) ? progress.committedEntry() : committedEntry;
        renameRecord(new Progress(progress.voteSequence(), lastEntry, storedEntry));
        if (isDecrease) disk.syncDirectory(directory);
    }

    synchronized void recordCommittedEntry(Position committedEntry) throws IOException {
        recordLastEntry(progress.lastEntry(), committedEntry);
    }

    private void renameRecord(Progress newProgress) throws IOException {
        String name = "v"
                + Longs.join(
                        "-",
                        Disk.FORMAT_VERSION,
                        identityCrc,
                        newProgress.voteSequence(),
                        newProgress.lastEntry().getTerm(),
                        newProgress.lastEntry().getIndex(),
                        newProgress.committedEntry().getTerm(),
                        newProgress.committedEntry().getIndex());
        disk.movePath(requireNonNull(recordPath), directory.resolve(name));
        recordPath = directory.resolve(name);
        progress = newProgress;
    }

    private static long computeCrc(String identity) {
        return Integer.toUnsignedLong(Disk.computeCrc(StandardCharsets.UTF_8.encode(identity)));
    }
}
