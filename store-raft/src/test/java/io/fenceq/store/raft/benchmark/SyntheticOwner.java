package io.fenceq.store.raft.benchmark;

import io.fenceq.store.ReadOperation;
import io.fenceq.store.Store;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Commits to the shards of one group at a given rate, as a broker's owner thread does. */
final class SyntheticOwner {
    private static final int SHARD_COUNT = 8;
    private static final int MAX_WRITES_IN_FLIGHT = 8;
    private static final int MAX_TASKS_PER_COMMIT = 250;
    private static final long MAX_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Any thread may set it. */
    volatile Load load = new Load(0, 0);

    private final Store store;
    private final int group;
    private final CommitListener listener;
    private final List<SyntheticShard> shards;
    private long sentUntilNanos = System.nanoTime();
    private int inFlightCount;

    record Load(double tasksPerSecond, long taskLifetimeMillis) {}

    interface CommitListener {
        void recordCommit(int taskCount, long latencyNanos);
    }

    SyntheticOwner(Store store, int ownerIndex, CommitListener listener) {
        this.store = store;
        this.listener = listener;
        group = ownerIndex % store.getLayout().groupCount();
        shards = IntStream.range(1, 1024)
                .filter(shard -> store.getLayout().getGroup(shard) == group)
                .skip((long) ownerIndex * SHARD_COUNT)
                .limit(SHARD_COUNT)
                .mapToObj(SyntheticShard::new)
                .toList();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The timer runs until the process exits.
    void startCommits(EventLoop eventLoop) {
        eventLoop.execute(() -> store.write(
                group,
                shards.stream().map(SyntheticShard::createAcquisition).toList(),
                results -> eventLoop.scheduleAtFixedRate(this::sendDueTasks, 1, 1, TimeUnit.MILLISECONDS)));
    }

    private void sendDueTasks() {
        long nowNanos = System.nanoTime();
        sentUntilNanos = Math.max(sentUntilNanos, nowNanos - MAX_LAG_NANOS);
        double tasksPerNanosecond = load.tasksPerSecond() / SHARD_COUNT / 1e9;
        int taskCount = (int) Math.min(MAX_TASKS_PER_COMMIT, (nowNanos - sentUntilNanos) * tasksPerNanosecond);
        if (taskCount == 0 || inFlightCount == MAX_WRITES_IN_FLIGHT) return;
        sentUntilNanos += (long) (taskCount / tasksPerNanosecond);
        long unfinishedCount = (long) (tasksPerNanosecond * TimeUnit.MILLISECONDS.toNanos(load.taskLifetimeMillis()));

        List<ReadOperation> reads = shards.stream()
                .map(shard -> shard.createRead(taskCount))
                .filter(get -> !get.keys().isEmpty())
                .map(ReadOperation.class::cast)
                .toList();
        if (!reads.isEmpty()) store.read(group, reads, results -> {});
        inFlightCount++;
        List<WriteOperation> commits = shards.stream()
                .map(shard -> shard.createCommit(taskCount, unfinishedCount))
                .toList();
        sendUntilCommitted(commits, taskCount * SHARD_COUNT, nowNanos);
    }

    private void sendUntilCommitted(List<WriteOperation> commits, int taskCount, long startNanos) {
        store.write(group, commits, results -> {
            if (results.stream().allMatch(WriteResult.Committed.class::isInstance)) {
                inFlightCount--;
                listener.recordCommit(taskCount, System.nanoTime() - startNanos);
            } else {
                sendUntilCommitted(commits, taskCount, startNanos);
            }
        });
    }
}
