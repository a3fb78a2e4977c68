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
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Records, outside the log and the vote file, how far both have reached. The record is the name of a directory, which is
 * renamed after each fsync and before the acknowledgment. A restore creates files but never renames one, so the marker is
 * either current or has another {@link FileIdentity}.
 *
 * <p>Only a decrease is fsynced. After a power loss the marker can therefore be behind the files, but never ahead of them.
 * Thread-safe. See journal/lost-log-end.md.
 */
final class ProgressMarker {
    private static final Pattern NAME_PATTERN = Pattern.compile("v(\\d{1,9})((?:-\\d{1,18})+)");
    private static final int NAME_FIELD_COUNT = 6;
    /** An empty directory inside the marker, whose change time a rename of the marker preserves. */
    private static final String IDENTITY_DIRECTORY = "identity";

    /** {@code voteSequence} is twice the term, plus 1 if the replica has voted in that term. */
    record Progress(long voteSequence, Position lastEntry, Position committedEntry) {}

    private final Path directory;
    private final Disk disk;

    /** Null until {@link #saveProgress} unless the marker is the original. */
    private @Nullable Path marker;

    private long identityCrc;
    private Progress progress = new Progress(0, Positions.ZERO, Positions.ZERO);

    ProgressMarker(Path directory, Disk disk) throws IOException {
        this.directory = directory;
        this.disk = disk;
        disk.createDirectory(directory);
        List<Path> paths = Disk.listFiles(directory);
        if (paths.size() == 1) loadMarker(paths.get(0));
    }

    private void loadMarker(Path path) throws IOException {
        Matcher name = NAME_PATTERN.matcher(path.getFileName().toString());
        if (!name.matches()) return;
        Disk.checkVersion(path, Integer.parseInt(name.group(1)));
        long[] fields = Splitter.on('-')
                .omitEmptyStrings()
                .splitToStream(name.group(2))
                .mapToLong(Long::parseLong)
                .toArray();
        if (fields.length == NAME_FIELD_COUNT
                && FileIdentity.hasIdentity(
                        path.resolve(IDENTITY_DIRECTORY), identity -> computeCrc(identity) == fields[0])) {
            marker = path;
            identityCrc = fields[0];
            progress = new Progress(fields[1], Positions.of(fields[2], fields[3]), Positions.of(fields[4], fields[5]));
        }
    }

    static long computeVoteSequence(VoteRecord vote) {
        return 2 * vote.getTerm() + (vote.getVotedFor().isEmpty() ? 0 : 1);
    }

    /** Returns null if the marker is missing, is a copy, or has a copy beside it. */
    synchronized @Nullable Progress findProgress() {
        return marker == null ? null : progress;
    }

    /** Sets all values durably, and replaces a marker that is not the original. It must precede the other updates. */
    synchronized void saveProgress(Progress newProgress) throws IOException {
        if (marker == null) {
            for (Path path : Disk.listFiles(directory)) Disk.deleteDirectory(path);
            Path newMarker = directory.resolve("new");
            disk.createDirectory(newMarker.resolve(IDENTITY_DIRECTORY));
            identityCrc = computeCrc(FileIdentity.readIdentity(newMarker.resolve(IDENTITY_DIRECTORY)));
            marker = newMarker;
        }
        renameMarker(newProgress);
        disk.syncDirectory(directory);
    }

    /** Does nothing before {@link #saveProgress} has replaced a marker that is not the original. */
    synchronized void recordVote(VoteRecord vote) throws IOException {
        if (marker != null)
            renameMarker(new Progress(computeVoteSequence(vote), progress.lastEntry(), progress.committedEntry()));
    }

    synchronized void recordLastEntry(Position lastEntry, Position committedEntry) throws IOException {
        boolean isDecrease = Positions.isBefore(lastEntry, progress.lastEntry());
        // An entry can be applied before this replica has stored it.
        Position storedEntry =
                Positions.endsBefore(lastEntry, committedEntry) ? progress.committedEntry() : committedEntry;
        renameMarker(new Progress(progress.voteSequence(), lastEntry, storedEntry));
        if (isDecrease) disk.syncDirectory(directory);
    }

    synchronized void recordCommittedEntry(Position committedEntry) throws IOException {
        recordLastEntry(progress.lastEntry(), committedEntry);
    }

    private void renameMarker(Progress newProgress) throws IOException {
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
        marker = Files.move(requireNonNull(marker), directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
        progress = newProgress;
    }

    private static long computeCrc(String identity) {
        return Integer.toUnsignedLong(Disk.computeCrc(StandardCharsets.UTF_8.encode(identity)));
    }
}
