package io.fenceq.cli.backup;

import static java.util.Objects.requireNonNull;

import io.fenceq.core.proto.FormatRecord;
import io.fenceq.core.proto.StandbyCut;
import io.fenceq.core.proto.StandbyRecord;
import io.fenceq.core.shard.takeover.RestoredRows;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Mutations;
import io.fenceq.store.StoreExporter;
import io.fenceq.store.WriteOperation;
import java.io.IOException;
import java.util.ArrayList;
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
    /** Until its promotion, a shard's epoch counts its acquisitions. Only a recovery raises it beyond this, to the clock's. */
    private static final long MAX_EPOCH = Integer.MAX_VALUE;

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
            standby.checkSource(backup.getSelection().readSegment());
            standby.acquireShards();
            standby.checkNotPromoted();
        } else {
            standby.markStore(backup.getSelection());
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

    int getShardCount() {
        return recordsByShard.size();
    }

    SegmentDirectory getDirectory() {
        return directory;
    }

    /** Returns the format row that {@code shard} has in the source, or that of a new shard if it has none. */
    FormatRecord getSourceFormat(int shard) {
        StandbyRecord.Builder record = recordsByShard.get(shard);
        return record.hasSourceFormat() ? record.getSourceFormat() : RestoredRows.NEW_FORMAT;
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

    /** Returns the first of {@code chains} that has the standby's last file or the next one, or null. */
    @Nullable
    SegmentChain findChain(List<SegmentChain> chains) {
        long number = getProgress().getFinishedNumber();
        long checksum = getProgress().getFinishedChecksum();
        for (SegmentChain chain : chains) {
            Segment.Summary last = chain.findSummary(number);
            Segment.Summary next = chain.findSummary(number + 1);
            if ((last != null && last.checksum() == checksum)
                    || (next != null && next.header().previousChecksum() == checksum)) return chain;
        }
        return null;
    }

    /** Says why the standby cannot follow {@code chain}. */
    IOException createOtherChainError(SegmentChain chain) {
        return new IOException(
                chain.getFile(chain.getLastNumber()) + " does not continue the standby, which has segment "
                        + getProgress().getFinishedNumber() + ": the next file is missing, or it is of another backup");
    }

    /** Throws unless {@code segment} is of the store that the standby copies. */
    void checkSource(Segment segment) throws IOException {
        if (segment.state().clusterId != getProgress().getSourceClusterId())
            throw new IOException(directory.path() + " has the backup of another store than the standby");
    }

    /** Requires a {@link StandbyScan} through {@code cutNumber}, because a standby between two cuts cannot be promoted without the later one. */
    void applySegments(SegmentChain chain, long cutNumber) throws IOException, InterruptedException {
        for (long number = getProgress().getFinishedNumber() + 1; number <= cutNumber; number++) {
            Segment.Summary summary = chain.readSummary(number);
            checkContinuation(chain, summary, getProgress().getFinishedChecksum());
            Segment segment = chain.readSegment(number);
            applySegment(segment, summary.checksum());
            getProgress().setFinishedNumber(number).setFinishedChecksum(summary.checksum());
            if (number == cutNumber)
                getProgress()
                        .setCutMillis(
                                requireNonNull(segment.header().cut()).start().toEpochMilli())
                        .setCut(describeCut(segment));
            saveProgress();
        }
    }

    /** Returns the cut at which all shards are, or null between two cuts. A standby of 0.5.0 needs that cut's file in {@code chain}. */
    @Nullable
    StandbyCut findCurrentCut(@Nullable SegmentChain chain) throws IOException {
        StandbyRecord.Builder progress = getProgress();
        long number = progress.getFinishedNumber();
        if (number < getMinCutNumber()) return null;
        if (progress.hasCut()) return progress.getCut().getSegmentNumber() == number ? progress.getCut() : null;
        if (chain == null || chain.readHeader(number, number).cut() == null) return null;
        return describeCut(chain.readSegment(number));
    }

    static StandbyCut describeCut(Segment segment) {
        SegmentHeader.Cut times = requireNonNull(segment.header().cut());
        var cut = StandbyCut.newBuilder()
                .setSegmentNumber(segment.header().number())
                .setStartMillis(times.start().toEpochMilli())
                .setEndMillis(times.end().toEpochMilli());
        for (LeaseRecord lease : segment.collectLeases().values())
            cut.addEpochs(lease.epoch()).addShardTimesMillis(lease.shardTimeMillis());
        return cut.build();
    }

    private void readRecords() throws IOException, InterruptedException {
        recordsByShard.clear();
        boolean hasFinishedShard = false;
        boolean hasRecoveredShard = false;
        for (Optional<FormatRecord> row : tenures.readFormats()) {
            FormatRecord format = row.orElse(FormatRecord.getDefaultInstance());
            StandbyRecord.Builder record = format.getStandby().toBuilder();
            // An interrupted promotion has finished this shard.
            if (!RestoredRows.isUnfinished(format)) {
                record.setSourceFormat(format);
                hasFinishedShard = true;
            } else {
                hasRecoveredShard |= tenures.getLease(recordsByShard.size()).epoch() > MAX_EPOCH;
            }
            recordsByShard.add(record);
        }
        // A promotion finishes no shard until shard 0 has recorded that all segments are applied.
        if (hasFinishedShard
                && exists()
                && (getProgress().getPromotedCutNumber() == 0
                        || getProgress().getFinishedNumber() < getProgress().getPromotedCutNumber())) {
            throw new IOException(
                    "this standby has been promoted, but shard 0 has returned to a time before that, so the backup would"
                            + " overwrite the newer rows of other shards; nothing was changed. Recover replica set 0 from a later copy or from"
                            + " empty disks, or restore a backup of the promoted cluster into a new store");
        }
        // Only shard 0 records how far all shards have got, so nothing tells which segments a recovered shard lacks.
        if (hasRecoveredShard && exists()) {
            throw new IOException("this standby has been recovered, and may lack segments; nothing was changed."
                    + " Run `fenceq backup restore --follow` on a new store");
        }
    }

    private void checkNotPromoted() throws IOException {
        if (getProgress().getPromotedCutNumber() > 0)
            throw new IOException("the promotion of this standby has begun; run `fenceq backup promote` to finish it");
    }

    private void markStore(ContinuousBackup.Selection selection) throws IOException, InterruptedException {
        SegmentHeader cut = selection.header();
        if (cut.shardCount() != tenures.getShardCount()) {
            throw new IOException("the backup has " + cut.shardCount() + " shards, but the store has "
                    + tenures.getShardCount() + "; restore into a new store");
        }
        Segment first = selection.chain().readSegment(cut.baseNumber());
        tenures.markEmptyStore();
        getProgress()
                .setSourceClusterId(first.state().clusterId)
                .setFirstCutNumber(cut.number())
                .setFinishedNumber(cut.baseNumber() - 1)
                .setFinishedChecksum(first.header().previousChecksum());
        saveProgress();
    }

    /** Throws unless the standby can apply the file of {@code summary} after the one with {@code previousChecksum}. */
    void checkContinuation(SegmentChain chain, Segment.Summary summary, long previousChecksum) throws IOException {
        SegmentHeader header = summary.header();
        boolean isOtherFileApplied = recordsByShard.stream()
                .anyMatch(record -> record.getSegmentNumber() == header.number()
                        && record.getSegmentChecksum() != summary.checksum());
        if (header.previousChecksum() != previousChecksum || isOtherFileApplied) {
            throw new IOException(chain.getFile(header.number())
                    + " does not continue the standby: it is of another backup, or is damaged");
        }
        if (header.baseNumber() == 0 && header.number() > getProgress().getFirstCutNumber()) {
            throw new IOException("the backup has a gap at " + chain.getFile(header.number())
                    + ", which the standby cannot pass; start a new standby");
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
            // A large commit goes alone, because it can nearly fill a request.
            if (pendingBytes + mutations.getByteCount() > StoreExporter.CHUNK_BYTES) {
                commitRows(rowsByShard, leasesByShard);
                pendingBytes = 0;
            }
            record.setSegmentNumber(number).setSegmentChecksum(checksum).setRecordCount(index + 1);
            mutations.forEach(
                    new RowCopier(record, rowsByShard.computeIfAbsent(shard, unused -> new Mutations.Builder())));
            pendingBytes += mutations.getByteCount();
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

    /** Keeps the source's format row in {@code record}, because the standby's own stops brokers. */
    private record RowCopier(StandbyRecord.Builder record, Mutations.Builder rows) implements Mutations.Visitor {
        @Override
        public void put(byte[] key, byte[] value, long expiresAtMillis) {
            FormatRecord format = SourceFormats.parseRow(key, value);
            if (format != null) record.setSourceFormat(format);
            else rows.put(key, value, expiresAtMillis);
        }

        @Override
        public void delete(byte[] key) {
            rows.delete(key);
        }
    }
}
