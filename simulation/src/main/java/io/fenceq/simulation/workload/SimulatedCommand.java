package io.fenceq.simulation.workload;

import io.fenceq.simulation.cluster.SimulatedCluster;
import io.fenceq.simulation.runtime.BlockingThreads;
import io.fenceq.simulation.runtime.Node;
import io.fenceq.simulation.runtime.Scheduler;
import io.fenceq.simulation.runtime.SimulatedCopies;
import io.fenceq.store.LayoutRow;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.ShardLocation;
import io.fenceq.store.SlotStore;
import io.fenceq.store.Store;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.move.Rebalancer;
import io.fenceq.store.stream.CommitPage;
import io.fenceq.store.stream.LogPosition;
import io.fenceq.store.stream.RowPage;
import io.fenceq.store.stream.ShardStream;
import io.fenceq.store.stream.StreamPosition;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** One process of `store replica-sets`. Its requests suffer the store's faults, and its threads run in the simulation's order. */
final class SimulatedCommand implements SlotStore, ShardStream, Rebalancer.Host {
    private static final double LATE_WRITE_RATE = 0.2;

    private final Scheduler scheduler;
    private final Store store;
    private final ShardStream logs;
    final BlockingThreads threads;

    SimulatedCommand(SimulatedCluster cluster, SimulatedCopies copies, Node node) {
        scheduler = cluster.getScheduler();
        store = cluster.getStore().connect(node);
        logs = copies.getLogs();
        threads = new BlockingThreads(node);
    }

    @Override
    public StoreLayout getLayout() {
        return store.getLayout();
    }

    @Override
    public void adoptLayout(StoreLayout layout) {
        store.adoptLayout(layout);
    }

    @Override
    public List<WriteResult> write(int group, List<WriteOperation> operations)
            throws IOException, InterruptedException {
        // A late seal or change of the layout lets brokers and other commands act first.
        if (operations.size() == 2 && scheduler.drawChance(LATE_WRITE_RATE))
            threads.sleep(scheduler.drawNanos(300 * Scheduler.MILLI, 2 * Scheduler.SECOND));
        return repeatRequest(group, callback -> store.write(group, operations, callback), WriteResult.UNKNOWN);
    }

    @Override
    public List<ReadResult> read(int group, List<ReadOperation> operations) throws IOException, InterruptedException {
        return repeatRequest(group, callback -> store.read(group, operations, callback), ReadResult.UNAVAILABLE);
    }

    @Override
    public boolean isSpaceLow(int group) {
        return store.isSpaceLow(group);
    }

    @Override
    public StoreLayout readLayout() throws IOException, InterruptedException {
        return LayoutRow.readLayout(this);
    }

    @Override
    public Map<ShardLocation, LeaseRecord> probeLeases() throws IOException, InterruptedException {
        return readLeases(readLayout().locations());
    }

    @Override
    public LogPosition readEndPosition(int group) throws IOException, InterruptedException {
        waitForRoundTrip();
        return logs.readEndPosition(toStoredGroup(group));
    }

    @Override
    public RowPage readRows(ShardLocation location, byte[] cursor, long minLogIndex)
            throws IOException, InterruptedException {
        waitForRoundTrip();
        return logs.readRows(new ShardLocation(toStoredGroup(location.group()), location.slot()), cursor, minLogIndex);
    }

    /** Joins a few of the log's small pages, so that a copy is faster than the brokers' commits. */
    @Override
    public CommitPage readCommits(StreamPosition after, long maxLogIndex) throws IOException, InterruptedException {
        waitForRoundTrip();
        CommitPage page = logs.readCommits(after, maxLogIndex);
        List<WriteOperation.Commit> commits = new ArrayList<>(page.commits());
        while (page.hasMore() && scheduler.drawChance(0.9)) {
            page = logs.readCommits(page.end(), maxLogIndex);
            commits.addAll(page.commits());
        }
        return new CommitPage(commits, page.end(), page.hasMore());
    }

    /** The logs are never truncated. */
    @Override
    public void retainCommits(long readerId, int group, long logIndex) {}

    @Override
    public boolean hasBackupHold(int group) {
        return false;
    }

    @Override
    public Optional<List<LogPosition>> takeCut() {
        return Optional.empty();
    }

    @Override
    public void close() {
        store.close();
    }

    @Override
    public void startMove(Runnable move) {
        threads.startThread(move);
    }

    @Override
    public void sleep(Duration duration) throws InterruptedException {
        threads.sleep(scheduler.drawNanos(Scheduler.MILLI, duration.toNanos()));
    }

    @Override
    public void onPlanned(StoreLayout layout) {}

    @Override
    public void onProgress(StoreLayout layout) {}

    private int toStoredGroup(int group) throws IOException {
        int storedGroup = SimulatedCopies.toStoredGroup(getLayout(), group);
        if (storedGroup < 0) throw new IOException("the replica set of group " + group + " has been removed");
        return storedGroup;
    }

    private void waitForRoundTrip() throws InterruptedException {
        threads.sleep(
                scheduler.drawNanos(Scheduler.MILLI / 10, (scheduler.drawChance(0.05) ? 200 : 1) * Scheduler.MILLI));
    }

    private <R> List<R> repeatRequest(int group, Consumer<Consumer<List<R>>> sendRequest, R indefiniteResult)
            throws IOException, InterruptedException {
        while (true) {
            waitForRoundTrip();
            var unused = toStoredGroup(group);
            List<R> results = threads.awaitCallback(sendRequest);
            if (!results.contains(indefiniteResult)) return results;
        }
    }
}
