package io.fenceq.store.memory;

import io.fenceq.store.LayoutRow;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.LeaseRules;
import io.fenceq.store.Mutations;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.ReplicaSetEntry;
import io.fenceq.store.Seals;
import io.fenceq.store.ShardLocation;
import io.fenceq.store.SlotStore;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.stream.CommitPage;
import io.fenceq.store.stream.LogPosition;
import io.fenceq.store.stream.RowPage;
import io.fenceq.store.stream.ShardStream;
import io.fenceq.store.stream.StreamGapException;
import io.fenceq.store.stream.StreamPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A store with a log per group. Its pages have random small sizes, and its rows are as old as the contract allows. Each group starts
 * as a replica set of its own.
 */
public final class InMemoryShardStream implements ShardStream, SlotStore {
    /** Runs before each blocking call, so that a test can write to the store or fail the call. */
    public interface Interceptor {
        void interceptCall() throws IOException, InterruptedException;
    }

    private record Snapshot(long index, ShardModel shard) {}

    private static final class Log {
        /** The entry at index i is element i - 1. */
        final List<List<WriteOperation>> entries = new ArrayList<>();

        final Map<Long, Long> retainedIndexesByReaderId = new HashMap<>();
        long firstIndex;
    }

    private final Random random;
    private final Map<ShardLocation, ShardModel> shardsByLocation = new HashMap<>();
    private final List<Log> logs = new ArrayList<>();
    private final Map<ShardLocation, Snapshot> snapshotsByLocation = new HashMap<>();
    private final StoreLayout initialLayout;
    private StoreLayout layout;
    private Interceptor interceptor = () -> {};

    /** {@code seed} is also the cluster ID. */
    public InMemoryShardStream(long seed, int shardCount, int groupCount) {
        random = new Random(seed);
        List<ReplicaSetEntry> sets = IntStream.range(0, groupCount)
                .mapToObj(index -> new ReplicaSetEntry(index, index, List.of(), false))
                .toList();
        initialLayout = new StoreLayout(
                seed,
                1,
                sets,
                StoreLayout.createRoundRobin(seed, groupCount, shardCount).groupByShard());
        layout = initialLayout;
        for (int group = 0; group < groupCount; group++) logs.add(new Log());
    }

    public void setInterceptor(Interceptor interceptor) {
        this.interceptor = interceptor;
    }

    /** Writes to the current location of the shard that {@code operation} names. */
    public WriteResult write(WriteOperation operation) {
        ShardLocation location = locateShard(operation.shard());
        return appendEntry(location.group(), List.of(operation.withSlot(location.slot())))
                .get(0);
    }

    public ShardModel getShard(int shard) {
        return getCopy(locateShard(shard));
    }

    /** Follows the seals from the shard's first location. */
    public ShardLocation locateShard(int shard) {
        ShardLocation location = initialLayout.getLocation(shard);
        for (ShardLocation target; (target = Seals.findTarget(getCopy(location).getLease())) != null; )
            location = target;
        return location;
    }

    public ShardModel getCopy(ShardLocation location) {
        return shardsByLocation.computeIfAbsent(location, unused -> new ShardModel());
    }

    /** Drops all entries but the last {@code keptCount} of each log, and those that a reader has retained. */
    public void truncateLogs(int keptCount) {
        for (Log log : logs) {
            long firstIndex = log.retainedIndexesByReaderId.values().stream()
                    .reduce((long) log.entries.size() - keptCount, Math::min);
            log.firstIndex = Math.max(log.firstIndex, firstIndex);
        }
    }

    public int countEntries(int group) {
        return logs.get(group).entries.size();
    }

    /** Undoes the entries of {@code group} after the first {@code keptCount}. No reader of its log may continue. */
    public void rollBackGroup(int group, int keptCount) {
        List<List<WriteOperation>> kept = List.copyOf(logs.get(group).entries.subList(0, keptCount));
        logs.set(group, new Log());
        shardsByLocation.keySet().removeIf(location -> location.group() == group);
        snapshotsByLocation.clear();
        kept.forEach(entry -> appendEntry(group, entry));
        layout = initialLayout;
    }

    public void forgetReaders() {
        logs.forEach(log -> log.retainedIndexesByReaderId.clear());
    }

    @Override
    public StoreLayout getLayout() {
        return layout;
    }

    @Override
    public void adoptLayout(StoreLayout newLayout) {
        layout = newLayout;
    }

    @Override
    public StoreLayout readLayout() throws IOException, InterruptedException {
        return LayoutRow.readLayout(this);
    }

    @Override
    public List<WriteResult> write(int group, List<WriteOperation> operations)
            throws IOException, InterruptedException {
        interceptor.interceptCall();
        return appendEntry(group, operations);
    }

    /** A scan ignores its maxBytes. */
    @Override
    public List<ReadResult> read(int group, List<ReadOperation> operations) throws IOException, InterruptedException {
        interceptor.interceptCall();
        return operations.stream()
                .map(operation -> {
                    ShardModel copy = getCopy(new ShardLocation(group, operation.shard()));
                    return operation instanceof ReadOperation.Scan scan
                            ? copy.scanRows(scan)
                            : copy.getValues((ReadOperation.Get) operation);
                })
                .toList();
    }

    @Override
    public boolean isSpaceLow(int group) {
        return false;
    }

    @Override
    public Map<ShardLocation, LeaseRecord> probeLeases() {
        return layout.locations().stream()
                .collect(Collectors.toMap(
                        location -> location, location -> getCopy(location).getLease()));
    }

    @Override
    public LogPosition readEndPosition(int group) throws IOException, InterruptedException {
        interceptor.interceptCall();
        return createPosition(group, countEntries(group));
    }

    @Override
    public RowPage readRows(ShardLocation location, byte[] cursor, long minLogIndex)
            throws IOException, InterruptedException {
        interceptor.interceptCall();
        Log log = logs.get(location.group());
        Snapshot snapshot = snapshotsByLocation.get(location);
        if (snapshot == null || snapshot.index() < Math.max(minLogIndex, log.firstIndex) || random.nextInt(3) == 0) {
            snapshot = new Snapshot(log.entries.size(), getCopy(location).copyShard());
            snapshotsByLocation.put(location, snapshot);
        }
        ShardModel state = snapshot.shard();
        var rows = new Mutations.Builder();
        byte[] nextCursor = {};
        int remainingCount = random.nextInt(1, 12);
        for (var row : state.rowsByKey.tailMap(cursor, true).entrySet()) {
            if (remainingCount-- == 0) {
                nextCursor = row.getKey();
                break;
            }
            long expiresAtMillis = row.getValue().expiresAtMillis();
            if (!LeaseRules.isExpired(expiresAtMillis, state.getLease().shardTimeMillis()))
                rows.put(row.getKey(), row.getValue().value(), expiresAtMillis);
        }
        return new RowPage(
                createPosition(location.group(), snapshot.index()), state.getLease(), rows.build(), nextCursor);
    }

    @Override
    public CommitPage readCommits(StreamPosition after, long maxLogIndex) throws IOException, InterruptedException {
        interceptor.interceptCall();
        int group = Math.floorMod(after.log().logId(), logs.size());
        Log log = logs.get(group);
        long index = after.log().index();
        if (index < log.firstIndex || !after.log().equals(createPosition(group, index)))
            throw new StreamGapException("the log does not continue from " + after.log());
        long lastIndex = Math.min(maxLogIndex, log.entries.size());
        long endIndex = Math.min(lastIndex, index + random.nextInt(1, 20));
        List<WriteOperation> operations = log.entries.subList((int) index, (int) endIndex).stream()
                .flatMap(List::stream)
                .filter(operation -> after.leasesByShard().containsKey(operation.shard()))
                .toList();
        return after.replayOperations(operations, createPosition(group, endIndex), endIndex < lastIndex);
    }

    @Override
    public void retainCommits(long readerId, int group, long logIndex) {
        logs.get(group).retainedIndexesByReaderId.put(readerId, logIndex);
    }

    @Override
    public boolean hasBackupHold(int group) {
        return logs.get(group).retainedIndexesByReaderId.entrySet().stream()
                .anyMatch(hold -> ShardStream.isBackupReader(hold.getKey()) && hold.getValue() != END_OF_LOG);
    }

    @Override
    public Optional<List<LogPosition>> takeCut() {
        if (random.nextInt(5) == 0) return Optional.empty();
        return Optional.of(IntStream.range(0, logs.size())
                .mapToObj(group -> createPosition(group, countEntries(group)))
                .toList());
    }

    @Override
    public void close() {}

    /** Applies one request, without a call of the interceptor. */
    public List<WriteResult> appendEntry(int group, List<WriteOperation> operations) {
        logs.get(group).entries.add(operations);
        return operations.stream()
                .map(operation ->
                        getCopy(new ShardLocation(group, operation.shard())).applyOperation(operation))
                .toList();
    }

    private LogPosition createPosition(int group, long index) {
        return new LogPosition(layout.clusterId() * logs.size() + group, 1, index);
    }
}
