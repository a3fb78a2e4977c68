package io.fenceq.cli.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.fenceq.core.shard.takeover.RestoredRows;
import io.fenceq.store.LeaseRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the directory that a {@link BackupFollower} writes. It selects its cut once, so the follower may continue meanwhile. */
final class ContinuousBackup extends Backup {
    private static final BackupReader.Visitor ROW_CHECK = new BackupReader.Visitor() {
        @Override
        public void visitRow(int shard, byte[] key, byte[] value, long expiresAtMillis) {
            RestoredRows.convertValue(key, value);
        }
    };

    /** The cuts of a period without a gap. */
    record CutRange(SegmentHeader.Cut first, SegmentHeader.Cut last) {}

    private final SegmentDirectory directory;
    private final @Nullable Instant until;
    private @Nullable SegmentHeader selectedCut;

    ContinuousBackup(Path path, @Nullable Instant until) {
        super(path);
        directory = new SegmentDirectory(path);
        this.until = until;
    }

    @Override
    public int readShardCount() throws IOException {
        return getSelectedCut().shardCount();
    }

    @Override
    Description verifyContent() throws IOException, InterruptedException {
        SegmentHeader header = getSelectedCut();
        long maxEpoch = readSegments(header.baseNumber(), header.number(), ROW_CHECK)
                .shards
                .collectLeases(header.shardCount())
                .values()
                .stream()
                .mapToLong(LeaseRecord::epoch)
                .max()
                .orElseThrow();
        Instant time = requireNonNull(header.cut()).start();
        return new Description(
                time,
                header.shardCount(),
                maxEpoch,
                header.shardCount() + " shards from the segments " + header.baseNumber() + " to " + header.number()
                        + ", whose last cut is as of " + time);
    }

    @Override
    void readRows(BackupReader.Visitor visitor) throws IOException, InterruptedException {
        SegmentHeader header = getSelectedCut();
        FollowerState state = readSegments(header.baseNumber(), header.number(), visitor);
        for (Map.Entry<Integer, LeaseRecord> lease :
                state.shards.collectLeases(header.shardCount()).entrySet())
            visitor.finishShard(
                    lease.getKey(), lease.getValue().epoch(), lease.getValue().shardTimeMillis());
    }

    /** Reads every file, and returns the cuts that can be restored, oldest first. It throws if there is none. */
    List<CutRange> verifyAllSegments() throws IOException, InterruptedException {
        long firstNeededNumber = getSelectedCut().baseNumber();
        List<Long> numbers = directory.listNumbers();
        long firstNumber = Math.min(numbers.get(0), firstNeededNumber);
        long lastNumber = numbers.get(numbers.size() - 1);
        readSegments(firstNumber, lastNumber, ROW_CHECK);
        List<CutRange> ranges = new ArrayList<>();
        boolean isContinued = false;
        for (long number = firstNumber; number <= lastNumber; number++) {
            SegmentHeader header = directory.readHeader(number, number);
            SegmentHeader.Cut cut = header.cut();
            if (header.baseNumber() < firstNumber) {
                isContinued = false;
            } else if (cut != null) {
                ranges.add(new CutRange(
                        isContinued ? ranges.remove(ranges.size() - 1).first() : cut, cut));
                isContinued = true;
            }
        }
        return ranges;
    }

    @CanIgnoreReturnValue
    SegmentHeader getSelectedCut() throws IOException {
        if (selectedCut == null) selectedCut = selectCut();
        return selectedCut;
    }

    /** Searches from the end. A missing or damaged file matters unless an intact cut before it is already too late. */
    private SegmentHeader selectCut() throws IOException {
        List<Long> numbers = directory.listNumbers();
        if (numbers.isEmpty()) throw new IOException(getPath() + " has no file of a continuous fenceq backup");
        long firstNumber = numbers.get(0);
        IOException damage = null;
        SegmentHeader.Cut laterCut = null;
        for (long number : Lists.reverse(numbers)) {
            SegmentHeader header;
            try {
                header = directory.readHeader(number, firstNumber);
            } catch (IOException e) {
                damage = e;
                continue;
            }
            SegmentHeader.Cut cut = header.cut();
            if (cut == null) continue;
            // The retention has deleted the base of this cut.
            if (laterCut != null && header.baseNumber() < firstNumber) break;
            if (until != null && cut.end().isAfter(until)) {
                laterCut = cut;
                damage = null;
            } else if (cut.end().equals(until)) {
                return header;
            } else if (damage != null) {
                break;
            } else if (until != null && laterCut == null) {
                throw new IOException("--until " + until + " is beyond the backup, whose last cut is at " + cut.end());
            } else {
                return header;
            }
        }
        if (damage != null) throw damage;
        throw new IOException(
                laterCut == null
                        ? getPath() + " has no cut yet, because its first base is not complete"
                        : "--until " + until + " is before the backup, whose first cut is at " + laterCut.end());
    }

    /** Returns the state of the last segment. */
    private FollowerState readSegments(long firstNumber, long lastNumber, BackupReader.Visitor visitor)
            throws IOException, InterruptedException {
        for (long number = firstNumber; ; number++) {
            directory.readHeader(number, firstNumber);
            Segment segment = Segment.readFile(directory.getFile(number));
            for (Segment.ShardMutations record : segment.records())
                BackupReader.readRows(record.shard(), record.mutations(), visitor);
            if (number == lastNumber) return segment.state();
        }
    }
}
