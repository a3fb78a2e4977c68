package io.fenceq.store.testing;

import io.fenceq.store.LeaseRules;
import io.fenceq.store.Mutations;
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
import java.util.stream.IntStream;

/** A store with a log per group. Its pages have random small sizes, and its rows are as old as the contract allows. */
public final class InMemoryShardStream implements ShardStream {
    /** Runs before each blocking call, so that a test can write to the store or fail the call. */
    public interface Interceptor {
        void interceptCall() throws IOException;
    }

    private record Snapshot(long index, ShardModel shard) {}

    private static final class Log {
        /** The entry at index i is element i - 1. */
        final List<WriteOperation> entries = new ArrayList<>();

        final Map<Long, Long> retainedIndexesByReaderId = new HashMap<>();
        long firstIndex;
    }

    private final Random random;
    private final StoreLayout layout;
    private final List<ShardModel> shards = new ArrayList<>();
    private final List<Log> logs = new ArrayList<>();
    private final Map<Integer, Snapshot> snapshotsByShard = new HashMap<>();
    private Interceptor interceptor = () -> {};

    /** {@code seed} is also the cluster ID. */
    public InMemoryShardStream(long seed, int shardCount, int groupCount) {
        random = new Random(seed);
        layout = StoreLayout.createRoundRobin(seed, groupCount, shardCount);
        for (int shard = 0; shard < shardCount; shard++) shards.add(new ShardModel());
        for (int group = 0; group < groupCount; group++) logs.add(new Log());
    }

    public void setInterceptor(Interceptor interceptor) {
        this.interceptor = interceptor;
    }

    public WriteResult write(WriteOperation operation) {
        logs.get(layout.getGroup(operation.shard())).entries.add(operation);
        return getShard(operation.shard()).applyOperation(operation);
    }

    public ShardModel getShard(int shard) {
        return shards.get(shard);
    }

    /** Drops all entries but the last {@code keptCount} of each log, and those that a reader has retained. */
    public void truncateLogs(int keptCount) {
        for (Log log : logs) {
            long firstIndex = log.retainedIndexesByReaderId.values().stream()
                    .reduce((long) log.entries.size() - keptCount, Math::min);
            log.firstIndex = Math.max(log.firstIndex, firstIndex);
        }
    }

    public void forgetReaders() {
        logs.forEach(log -> log.retainedIndexesByReaderId.clear());
    }

    @Override
    public StoreLayout getLayout() {
        return layout;
    }

    @Override
    public RowPage readRows(int shard, byte[] cursor, long minLogIndex) throws IOException {
        interceptor.interceptCall();
        int group = layout.getGroup(shard);
        Log log = logs.get(group);
        Snapshot snapshot = snapshotsByShard.get(shard);
        if (snapshot == null || snapshot.index() < Math.max(minLogIndex, log.firstIndex) || random.nextInt(3) == 0) {
            snapshot = new Snapshot(log.entries.size(), getShard(shard).copyShard());
            snapshotsByShard.put(shard, snapshot);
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
        return new RowPage(createPosition(group, snapshot.index()), state.getLease(), rows.build(), nextCursor);
    }

    @Override
    public CommitPage readCommits(StreamPosition after, long maxLogIndex) throws IOException {
        interceptor.interceptCall();
        int group = layout.getGroup(after.leasesByShard().keySet().iterator().next());
        Log log = logs.get(group);
        long index = after.log().index();
        if (index < log.firstIndex || !after.log().equals(createPosition(group, index)))
            throw new StreamGapException("the log does not continue from " + after.log());
        long lastIndex = Math.min(maxLogIndex, log.entries.size());
        long endIndex = Math.min(lastIndex, index + random.nextInt(1, 20));
        List<WriteOperation> operations = log.entries.subList((int) index, (int) endIndex).stream()
                .filter(operation -> after.leasesByShard().containsKey(operation.shard()))
                .toList();
        return after.replayOperations(operations, createPosition(group, endIndex), endIndex < lastIndex);
    }

    @Override
    public void retainCommits(long readerId, int group, long logIndex) {
        logs.get(group).retainedIndexesByReaderId.put(readerId, logIndex);
    }

    @Override
    public Optional<List<LogPosition>> takeCut() {
        if (random.nextInt(5) == 0) return Optional.empty();
        return Optional.of(IntStream.range(0, logs.size())
                .mapToObj(group -> createPosition(group, logs.get(group).entries.size()))
                .toList());
    }

    @Override
    public void close() {}

    private LogPosition createPosition(int group, long index) {
        return new LogPosition(layout.clusterId() * logs.size() + group, 1, index);
    }
}
