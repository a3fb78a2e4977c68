package io.fenceq.cli.backup;

import io.fenceq.broker.ReplayStart;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.FormatRecord;
import io.fenceq.core.shard.takeover.RestoredRows;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Mutations;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.Seals;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.stream.ImportProgress;
import io.fenceq.store.stream.ShardImporter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Writes to a store that no broker uses yet, as the owner of all its shards. No broker has that owner's ID, so each takes its
 * shards over as after a crash.
 */
final class ShardTenures {
    private static final String OWNER_NAME = "restore";
    private static final int SCAN_BYTES = 1_024;

    private final BlockingWriter writer;
    private final long owner = DataLossWriter.createRandomId();
    private final List<LeaseRecord> leases;
    private final long[] lastSequences;

    /** Reads the leases, and changes nothing. */
    ShardTenures(BlockingWriter writer) throws IOException, InterruptedException {
        this.writer = writer;
        List<WriteOperation> probes = IntStream.range(0, writer.getLayout().getShardCount())
                .mapToObj(WriteOperation::createLeaseProbe)
                .toList();
        leases = new ArrayList<>(writer.writeOperations(probes).stream()
                .map(result -> ((WriteResult.Fenced) result).lease())
                .toList());
        lastSequences = leases.stream().mapToLong(LeaseRecord::lastSequence).toArray();
    }

    int getShardCount() {
        return leases.size();
    }

    /** Returns the lease as of this object's creation or acquisition. */
    LeaseRecord getLease(int shard) {
        return leases.get(shard);
    }

    /** Returns the format row of each shard that has one. */
    List<Optional<FormatRecord>> readFormats() throws IOException, InterruptedException {
        List<ReadOperation> reads = IntStream.range(0, leases.size())
                .mapToObj(shard -> createFormatRead(shard, leases.get(shard).tenureEpoch(), lastSequences[shard]))
                .toList();
        List<Optional<FormatRecord>> formats = new ArrayList<>();
        for (ReadResult result : writer.readOperations(reads)) {
            if (!(result instanceof ReadResult.Values row)) throw createConflictError(result);
            formats.add(parseFormat(row));
        }
        return formats;
    }

    static ReadOperation createFormatRead(int shard, long tenureEpoch, long minSequence) {
        return new ReadOperation.Get(shard, tenureEpoch, minSequence, List.of(RestoredRows.createFormatKey()));
    }

    static Optional<FormatRecord> parseFormat(ReadResult.Values row) {
        return Optional.ofNullable(row.values().get(0))
                .map(value -> RowValues.parseValue(FormatRecord.parser(), value));
    }

    /**
     * Acquires the shards, and gives each a format row that stops brokers. Throws, and changes nothing, unless each is unused or
     * holds only that row of an earlier restore.
     */
    void markEmptyStore() throws IOException, InterruptedException {
        for (int shard = 0; shard < leases.size(); shard++) checkEmpty(lastSequences[shard] <= 1 || hasMoved(shard));
        List<Optional<FormatRecord>> formats = readFormats();
        for (int shard = 0; shard < leases.size(); shard++) {
            checkEmpty(formats.get(shard)
                    .map(format -> RestoredRows.isUnfinished(format) && !format.hasStandby())
                    .orElse(isUnused(shard)));
        }
        checkEmpty(!hasRowsInMovedShards());
        long[] checkedSequences = lastSequences.clone();
        acquireShards();
        List<WriteOperation> firstCommits = new ArrayList<>();
        for (int shard = 0; shard < leases.size(); shard++) {
            if (lastSequences[shard] != checkedSequences[shard]) throw createConflictError(leases.get(shard));
            if (formats.get(shard).isEmpty())
                firstCommits.add(createCommit(shard, 0, RestoredRows.createUnfinishedFormatRow()));
        }
        applyOperations(firstCommits);
    }

    /** The move of a shard makes commits, also if it has no rows. */
    private boolean hasMoved(int shard) {
        return writer.getLayout().getLocation(shard).slot() != shard;
    }

    private boolean isUnused(int shard) {
        LeaseRecord lease = leases.get(shard);
        return (lease.lastSequence() == 0 || hasMoved(shard))
                && (lease.tenureEpoch() == 0
                        || lease.ownerName().equals(OWNER_NAME)
                        || ShardImporter.isImporting(lease));
    }

    /** Ignores the format row, and the row that the move has left after all others. */
    private boolean hasRowsInMovedShards() throws IOException, InterruptedException {
        List<ReadOperation> scans = IntStream.range(0, leases.size())
                .filter(this::hasMoved)
                .<ReadOperation>mapToObj(shard -> new ReadOperation.Scan(
                        shard,
                        leases.get(shard).tenureEpoch(),
                        lastSequences[shard],
                        new byte[0],
                        ImportProgress.createKey(),
                        2,
                        SCAN_BYTES))
                .toList();
        for (ReadResult result : writer.readOperations(scans)) {
            if (!(result instanceof ReadResult.Rows page)) throw createConflictError(result);
            if (page.rows().stream().anyMatch(row -> !Arrays.equals(row.key(), RestoredRows.createFormatKey())))
                return true;
        }
        return false;
    }

    /** Fails if a shard has been acquired since its lease was read. Shard 0 goes first, so the loser of a race takes no other. */
    void acquireShards() throws IOException, InterruptedException {
        List<WriteOperation> acquisitions = IntStream.range(0, leases.size())
                .<WriteOperation>mapToObj(shard -> new WriteOperation.AcquireLease(
                        shard, owner, leases.get(shard).epoch(), OWNER_NAME, 0))
                .toList();
        List<WriteResult> results = new ArrayList<>(applyOperations(acquisitions.subList(0, 1)));
        results.addAll(applyOperations(acquisitions.subList(1, leases.size())));
        for (int shard = 0; shard < leases.size(); shard++) {
            leases.set(shard, ((WriteResult.Acquired) results.get(shard)).lease());
            lastSequences[shard] = leases.get(shard).lastSequence();
        }
    }

    WriteOperation createCommit(int shard, long shardTimeMillis, Mutations mutations) {
        return createCommit(shard, leases.get(shard).epoch(), shardTimeMillis, mutations);
    }

    WriteOperation createCommit(int shard, long epoch, long shardTimeMillis, Mutations mutations) {
        return new WriteOperation.Commit(shard, owner, epoch, ++lastSequences[shard], shardTimeMillis, mutations);
    }

    /** Gives the queues of {@code shard} the state that a restore gives them. */
    void pauseQueues(int shard) throws IOException, InterruptedException {
        lastSequences[shard] =
                ReplayStart.pauseQueues(writer.getSlotStore(), shard, leases.get(shard), lastSequences[shard]);
    }

    /** Applies one commit per shard, which finishes its format row. That of shard 0 goes last, because a starting broker reads only that one. */
    void finishShards(List<WriteOperation> commitsByShard) throws IOException, InterruptedException {
        applyOperations(commitsByShard.subList(1, commitsByShard.size()));
        applyOperations(commitsByShard.subList(0, 1));
    }

    List<WriteResult> applyOperations(List<WriteOperation> operations) throws IOException, InterruptedException {
        List<WriteResult> results = writer.writeOperations(operations);
        for (WriteResult result : results) {
            if (result instanceof WriteResult.Fenced fenced && Seals.isSealed(fenced.lease()))
                throw new IOException(
                        "a shard has moved to another replica set; finish `store replica-sets`, and repeat this command");
            if (!(result instanceof WriteResult.Acquired || result instanceof WriteResult.Committed))
                throw createConflictError(result);
        }
        return results;
    }

    private static void checkEmpty(boolean isEmpty) throws IOException {
        if (!isEmpty)
            throw new IOException("the store is not empty; restore into a new store that no broker has connected to");
    }

    private static IOException createConflictError(Object evidence) {
        return new IOException("a broker, another restore or a promotion has used the store (" + evidence + ")");
    }
}
