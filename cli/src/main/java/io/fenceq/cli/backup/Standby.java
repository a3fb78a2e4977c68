package io.fenceq.cli.backup;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Booleans;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.FormatRecord;
import io.fenceq.core.proto.StandbyRecord;
import io.fenceq.core.shard.takeover.RestoredRows;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Mutations;
import io.fenceq.store.StoreExporter;
import io.fenceq.store.WriteOperation;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A store that has the unchanged rows of a continuous backup, and that brokers refuse. It moves from cut to cut. Each commit
 * records its shard's position in the backup, so any process can continue, and none applies a mutation twice. See journal/standby.md.
 */
final class Standby {
    private final ShardTenures tenures;
    private final SegmentDirectory directory;
    private final List<StandbyRecord.Builder> recordsByShard = new ArrayList<>();

    /** Reads the positions, and changes nothing. */
    Standby(ShardTenures tenures, SegmentDirectory directory) throws IOException, InterruptedException {
        this.tenures = tenures;
        this.directory = directory;
        readRecords();
    }

    /** Acquires the store. An empty one becomes a standby, whose first cut is the directory's last. */
    static Standby startFollowing(ShardTenures tenures, ContinuousBackup backup)
            throws IOException, InterruptedException {
        var standby = new Standby(tenures, new SegmentDirectory(backup.getPath()));
        standby.checkNotPromoted();
        if (standby.exists()) {
            standby.checkSource(backup.getSelectedCut());
            standby.acquireShards();
            standby.checkNotPromoted();
        } else {
            standby.markStore(backup.getSelectedCut());
        }
        return standby;
    }

    /** Returns false for an empty store, and for one that brokers may use. */
    boolean exists() {
        return getProgress().getFirstCutNumber() > 0;
    }

    /** Returns the record of shard 0, which describes the whole standby. {@link #saveProgress} stores it. */
    StandbyRecord.Builder getProgress() {
        return recordsByShard.get(0);
    }

    /** Returns the format row that {@code shard} has in the source, or nothing if it has none. */
    Optional<FormatRecord> findSourceFormat(int shard) {
        StandbyRecord.Builder record = recordsByShard.get(shard);
        return record.hasSourceFormat() ? Optional.of(record.getSourceFormat()) : Optional.empty();
    }

    /** Returns the number of the earliest segment whose cut the standby can still reach. */
    long getMinCutNumber() {
        return recordsByShard.stream()
                .mapToLong(StandbyRecord.Builder::getSegmentNumber)
                .reduce(
                        Math.max(
                                getProgress().getFirstCutNumber(), getProgress().getFinishedNumber()),
                        Math::max);
    }

    /** Fences any other process that writes to the standby. */
    void acquireShards() throws IOException, InterruptedException {
        tenures.acquireShards();
        readRecords();
    }

    void saveProgress() throws IOException, InterruptedException {
        tenures.applyOperations(List.of(createCommit(0, 0, new Mutations.Builder())));
    }

    /** Returns the next cut if the directory has every file through it. Throws if one of them does not continue the standby. */
    @Nullable
    SegmentHeader findNextCut() throws IOException {
        long firstNumber = getProgress().getFinishedNumber() + 1;
        // A missing file is an error unless it is the next one at the directory's end.
        for (long number = firstNumber; hasFile(number) || hasFile(number + 1) || !hasFile(number - 1); number++) {
            SegmentHeader header = directory.readHeader(number, firstNumber);
            if (header.cut() != null && number >= getMinCutNumber()) return header;
        }
        return null;
    }

    /** Throws unless the segment of {@code cut} is of the store that the standby copies. */
    void checkSource(SegmentHeader cut) throws IOException {
        if (Segment.readFile(directory.getFile(cut.number())).state().clusterId
                != getProgress().getSourceClusterId())
            throw new IOException(directory.path() + " has the backup of another store than the standby");
    }

    /**
     * Reads the files that lead to {@code cut}, and throws unless all can be applied. Returns whether every shard of the source is
     * sealed at that cut.
     */
    boolean verifySegments(SegmentHeader cut) throws IOException, InterruptedException {
        checkState(cut.number() >= getMinCutNumber(), "the standby has passed segment %s", cut.number());
        boolean[] isSealedByShard = new boolean[recordsByShard.size()];
        for (int shard = 0; shard < isSealedByShard.length; shard++)
            isSealedByShard[shard] = recordsByShard.get(shard).getSourceFormat().getIsSealed();
        BackupReader.Visitor check = new BackupReader.Visitor() {
            @Override
            public void visitRow(int shard, byte[] key, byte[] value, long expiresAtMillis) {
                RestoredRows.convertValue(key, value);
                if (isFormatKey(key))
                    isSealedByShard[shard] |= parseFormat(value).getIsSealed();
            }
        };
        long previousChecksum = getProgress().getFinishedChecksum();
        for (long number = getProgress().getFinishedNumber() + 1; number <= cut.number(); number++) {
            Segment.Summary summary = directory.readSummary(number);
            checkContinuation(summary, previousChecksum);
            for (Segment.ShardMutations record :
                    Segment.readFile(directory.getFile(number)).records())
                BackupReader.readRows(record.shard(), record.mutations(), check);
            previousChecksum = summary.checksum();
        }
        return !Booleans.contains(isSealedByShard, false);
    }

    /** Requires {@link #verifySegments}, because a standby between two cuts cannot be promoted without the later one. */
    void applySegments(SegmentHeader cut) throws IOException, InterruptedException {
        for (long number = getProgress().getFinishedNumber() + 1; number <= cut.number(); number++) {
            Segment.Summary summary = directory.readSummary(number);
            checkContinuation(summary, getProgress().getFinishedChecksum());
            applySegment(Segment.readFile(directory.getFile(number)), summary.checksum());
            getProgress().setFinishedNumber(number).setFinishedChecksum(summary.checksum());
            if (number == cut.number())
                getProgress().setCutMillis(requireNonNull(cut.cut()).start().toEpochMilli());
            saveProgress();
        }
    }

    private boolean hasFile(long number) {
        return Files.exists(directory.getFile(number));
    }

    private void readRecords() throws IOException, InterruptedException {
        recordsByShard.clear();
        for (Optional<FormatRecord> row : tenures.readFormats()) {
            FormatRecord format = row.orElse(FormatRecord.getDefaultInstance());
            StandbyRecord.Builder record = format.getStandby().toBuilder();
            // An interrupted promotion has finished this shard.
            if (!RestoredRows.isUnfinished(format)) record.setSourceFormat(format);
            recordsByShard.add(record);
        }
    }

    private void checkNotPromoted() throws IOException {
        if (getProgress().getPromotedCutNumber() > 0)
            throw new IOException("the promotion of this standby has begun; run `fenceq backup promote` to finish it");
    }

    private void markStore(SegmentHeader cut) throws IOException, InterruptedException {
        if (cut.shardCount() != tenures.getShardCount()) {
            throw new IOException("the backup has " + cut.shardCount() + " shards, but the store has "
                    + tenures.getShardCount() + "; restore into a new store");
        }
        Segment first = Segment.readFile(directory.getFile(cut.baseNumber()));
        tenures.markEmptyStore();
        getProgress()
                .setSourceClusterId(first.state().clusterId)
                .setFirstCutNumber(cut.number())
                .setFinishedNumber(cut.baseNumber() - 1)
                .setFinishedChecksum(first.header().previousChecksum());
        saveProgress();
    }

    private void checkContinuation(Segment.Summary summary, long previousChecksum) throws IOException {
        SegmentHeader header = summary.header();
        boolean isOtherFileApplied = recordsByShard.stream()
                .anyMatch(record -> record.getSegmentNumber() == header.number()
                        && record.getSegmentChecksum() != summary.checksum());
        if (header.previousChecksum() != previousChecksum || isOtherFileApplied) {
            throw new IOException(directory.getFile(header.number())
                    + " does not continue the standby: it is of another backup, or is damaged");
        }
        if (header.baseNumber() == 0 && header.number() > getProgress().getFirstCutNumber()) {
            throw new IOException(
                    "the backup has a gap at " + directory.getFile(header.number())
                            + ", which the standby cannot pass; start a new standby, or promote this one with an --until before the gap");
        }
    }

    /**
     * The commits have the shard times of the segment's end. With earlier ones, a row could be deleted before the expiry that
     * {@link io.fenceq.store.ArchivedKeys} promises.
     */
    private void applySegment(Segment segment, long checksum) throws IOException, InterruptedException {
        long number = segment.header().number();
        Map<Integer, LeaseRecord> leasesByShard = segment.collectLeases();
        Map<Integer, Mutations.Builder> rowsByShard = new HashMap<>();
        long pendingBytes = 0;
        for (int index = 0; index < segment.records().size(); index++) {
            int shard = segment.records().get(index).shard();
            Mutations mutations = segment.records().get(index).mutations();
            StandbyRecord.Builder record = recordsByShard.get(shard);
            if (record.getSegmentNumber() == number && index < record.getRecordCount()) continue;
            record.setSegmentNumber(number).setSegmentChecksum(checksum).setRecordCount(index + 1);
            mutations.forEach(
                    new RowCopier(record, rowsByShard.computeIfAbsent(shard, unused -> new Mutations.Builder())));
            pendingBytes += mutations.getByteCount();
            if (pendingBytes < StoreExporter.CHUNK_BYTES) continue;
            commitRows(rowsByShard, leasesByShard);
            pendingBytes = 0;
        }
        commitRows(rowsByShard, leasesByShard);
    }

    private void commitRows(Map<Integer, Mutations.Builder> rowsByShard, Map<Integer, LeaseRecord> leasesByShard)
            throws IOException, InterruptedException {
        List<WriteOperation> commits = new ArrayList<>();
        rowsByShard.forEach((shard, rows) -> commits.add(
                createCommit(shard, requireNonNull(leasesByShard.get(shard)).shardTimeMillis(), rows)));
        tenures.applyOperations(commits);
        rowsByShard.clear();
    }

    private WriteOperation createCommit(int shard, long shardTimeMillis, Mutations.Builder rows) {
        RestoredRows.putFormat(
                rows, RestoredRows.createStandbyFormat(recordsByShard.get(shard).build()));
        return tenures.createCommit(shard, shardTimeMillis, rows.build());
    }

    private static boolean isFormatKey(byte[] key) {
        return key.length == 1 && Arrays.equals(key, RestoredRows.createFormatKey());
    }

    private static FormatRecord parseFormat(byte[] value) {
        return RowValues.parseValue(FormatRecord.parser(), value);
    }

    /** Keeps the source's format row in {@code record}, because the standby's own stops brokers. */
    private record RowCopier(StandbyRecord.Builder record, Mutations.Builder rows) implements Mutations.Visitor {
        @Override
        public void put(byte[] key, byte[] value, long expiresAtMillis) {
            if (isFormatKey(key)) record.setSourceFormat(parseFormat(value));
            else rows.put(key, value, expiresAtMillis);
        }

        @Override
        public void delete(byte[] key) {
            rows.delete(key);
        }
    }
}
