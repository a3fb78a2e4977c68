package io.fenceq.cli.store;

import io.fenceq.cli.output.Durations;
import io.fenceq.cli.output.Table;
import io.fenceq.store.ReplicaSetEntry;
import io.fenceq.store.ShardMove;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.move.Rebalancer;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Runs the moves of a command on threads, and prints their plan and progress. */
public final class MoveDisplay implements Rebalancer.Host, AutoCloseable {
    public static final int DEFAULT_PARALLEL_MOVE_COUNT = 6;

    private static final long REPORT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final ExecutorService threads;
    private int plannedCount;
    private int reportedCount;
    private long planNanos;
    private long reportNanos;

    public MoveDisplay(int parallelMoveCount) {
        threads = Executors.newFixedThreadPool(parallelMoveCount, new DefaultThreadFactory("fenceq-move", true));
    }

    public static void printSets(StoreLayout layout) {
        Table table = new Table("SET", "SHARDS", "INCOMING", "OUTGOING", "STATUS", "NODES");
        for (ReplicaSetEntry set : layout.sets()) {
            table.addRow(
                    set.index(),
                    layout.countShards(set.index()),
                    layout.countMoves(set.index(), ShardMove::target),
                    layout.countMoves(set.index(), ShardMove::source),
                    set.isLeaving() ? "leaving" : "active",
                    set.nodes().stream()
                            .map(node -> node.name() + "=" + node.address())
                            .collect(Collectors.joining(",")));
        }
        var output = new PrintWriter(System.out, false, StandardCharsets.UTF_8);
        table.printTo(output);
        output.flush();
    }

    @Override
    public void startMove(Runnable move) {
        threads.execute(move);
    }

    @Override
    public void sleep(Duration duration) throws InterruptedException {
        Thread.sleep(duration.toMillis());
    }

    @Override
    public void onPlanned(StoreLayout layout) {
        plannedCount = layout.listUnfinishedMoves().size();
        reportedCount = 0;
        planNanos = System.nanoTime();
        reportNanos = planNanos;
        printSets(layout);
        System.out.println("Moving " + plannedCount + " shards. If this command is interrupted, run it again.");
    }

    @Override
    public void onProgress(StoreLayout layout) {
        int movedCount = plannedCount - layout.listUnfinishedMoves().size();
        long nowNanos = System.nanoTime();
        boolean isDue = movedCount == plannedCount || nowNanos - reportNanos >= REPORT_INTERVAL_NANOS;
        if (movedCount <= reportedCount || !isDue) return;
        reportedCount = movedCount;
        reportNanos = nowNanos;
        System.out.println("Finished " + movedCount + " of " + plannedCount + " moves in "
                + Durations.formatElapsed(TimeUnit.NANOSECONDS.toMillis(nowNanos - planNanos)) + ".");
    }

    @Override
    public void onWaitingForBackup(int setIndex) {
        System.out.println("Waiting until `backup follow` has read the last commits of replica set " + setIndex
                + ". If a follower has stopped, start it; otherwise this wait ends 10 minutes after its stop.");
    }

    @Override
    public void onUnreachableSet(int setIndex) {
        System.out.println("Replica set " + setIndex + " has no shards and does not answer, so it is removed without"
                + " its nodes. A `backup follow` that has not read its last commits will report a gap.");
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }
}
