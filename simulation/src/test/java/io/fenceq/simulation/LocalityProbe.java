package io.fenceq.simulation;

import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static io.fenceq.simulation.runtime.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.math.Quantiles;
import com.google.protobuf.Message;
import io.fenceq.client.Task;
import io.fenceq.core.common.PeerFrames;
import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.CombinedTask;
import io.fenceq.core.proto.GatewayFrame;
import io.fenceq.core.proto.OwnerFrame;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.simulation.cluster.SimulatedCluster;
import io.fenceq.simulation.runtime.Scheduler;
import io.fenceq.store.Mutations;
import io.fenceq.store.WriteOperation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Counts network hops, frames and commits per task on the virtual clock, with the SDK on default settings. Every
 * connection has the same delay. The store's leader is beside each owner, so a read takes no hop and a commit two.
 */
final class LocalityProbe {
    /** Long enough that thread hand-offs add little to a count of hops. */
    static final long HOP_NANOS = 20 * MILLI;

    static final class Settings extends SteadyLoad.Settings {
        int brokerCount = 3;
        int shardCount = 48;
        long warmUpNanos = 3 * SECOND;
        long measuredNanos = 5 * SECOND;
    }

    /** The events of the measured period. */
    static final class Counts {
        /** From the enqueue call to the handler, for tasks that had no unfinished predecessor. */
        final List<Double> enqueueHops = new ArrayList<>();

        /** From the end of the predecessor's handler to the handler, for the other tasks. */
        final List<Double> successorHops = new ArrayList<>();

        int repeatedAttemptCount;
        int commitCount;

        /** The tasks that were committed as ready, and so needed another commit for their lease. */
        int secondCommitCount;

        /** The commits that neither enqueue a task, nor finish one, nor lease one that was committed as ready. */
        int otherCommitCount;

        int workerFrameCount;
        int peerFrameCount;
        int forwardedRequestCount;
        int remotePullCount;
        int remoteHandOutCount;

        double divideByTasks(int count) {
            return (double) count / (enqueueHops.size() + successorHops.size());
        }

        static double getPercentile(List<Double> hops, int percent) {
            return hops.isEmpty()
                    ? Double.NaN
                    : Quantiles.percentiles().index(percent).compute(hops);
        }

        @Override
        public String toString() {
            return String.format(
                    "hops p50/p99: enqueue %.2f/%.2f, successor %.2f/%.2f; per task: commits %.2f, second commits %.3f, "
                            + "worker frames %.2f, "
                            + "peer frames %.2f, forwarded requests %.3f, remote pulls %.3f, remote hand-outs %.3f",
                    getPercentile(enqueueHops, 50),
                    getPercentile(enqueueHops, 99),
                    getPercentile(successorHops, 50),
                    getPercentile(successorHops, 99),
                    divideByTasks(commitCount),
                    divideByTasks(secondCommitCount),
                    divideByTasks(workerFrameCount),
                    divideByTasks(peerFrameCount),
                    divideByTasks(forwardedRequestCount),
                    divideByTasks(remotePullCount),
                    divideByTasks(remoteHandOutCount));
        }
    }

    final Scheduler scheduler = new Scheduler(42, null);
    final SimulatedCluster cluster;

    private final Settings settings;
    private final SteadyLoad load;
    private Counts counts = new Counts();

    /** Starts the cluster and the load, and runs the warm-up. */
    LocalityProbe(Settings settings) {
        this.settings = settings;
        cluster = new SimulatedCluster(
                scheduler,
                new SimulatedCluster.Topology(
                        settings.brokerCount, settings.shardCount, settings.shardCount, BrokerOptions.getDefaults()));
        cluster.getNetwork().setMaxLatencyNanos(MILLI / 20);
        assertTrue(scheduler.runUntil(cluster::isSettled, Scenario.TIMEOUT_NANOS));
        load = new SteadyLoad(cluster, settings, this::countHandOut);
        cluster.getNetwork().setConnectionDelayNanos(HOP_NANOS);
        cluster.getNetwork().setFrameObserver(this::countFrame);
        cluster.getStore().setWriteInterceptor((nodeName, operations, delivery) -> {
            for (Object operation : operations) {
                if (operation instanceof WriteOperation.Commit commit
                        && commit.mutations().getByteCount() > 0) countCommit(commit);
            }
            scheduler.schedule(2 * HOP_NANOS, delivery);
            return true;
        });
        load.start();
        scheduler.runFor(settings.warmUpNanos);
    }

    /** Runs the measured period, and then checks that every task is handled. */
    Counts measure() {
        Counts measuredCounts = new Counts();
        counts = measuredCounts;
        scheduler.runFor(settings.measuredNanos);
        counts = new Counts();
        load.finish();
        return measuredCounts;
    }

    private void countHandOut(Task task, long waitNanos, boolean isSuccessor) {
        counts.repeatedAttemptCount += task.attempt() - 1;
        (isSuccessor ? counts.successorHops : counts.enqueueHops).add((double) waitNanos / HOP_NANOS);
    }

    private void countCommit(WriteOperation.Commit commit) {
        counts.commitCount++;
        Set<Byte> changedTables = new HashSet<>();
        commit.mutations().forEach(new Mutations.Visitor() {
            @Override
            public void put(byte[] key, byte[] value, long expiresAtMillis) {
                if (key[0] == RowKeys.STATE_INDEX + TaskState.READY_VALUE
                        || (key[0] == RowKeys.COMBINED_TASK
                                && RowValues.parseValue(CombinedTask.parser(), value)
                                                .getRecord()
                                                .getState()
                                        == TaskState.READY)) counts.secondCommitCount++;
                changedTables.add(key[0]);
            }

            @Override
            public void delete(byte[] key) {
                changedTables.add(key[0]);
            }
        });
        if (!changedTables.contains(RowKeys.BODY)
                && !changedTables.contains(RowKeys.COMBINED_TASK)
                && !changedTables.contains(RowKeys.getStateTable(TaskState.READY))) counts.otherCommitCount++;
    }

    private void countFrame(String from, String to, Message frame) {
        if (from.startsWith("worker") || to.startsWith("worker")) counts.workerFrameCount++;
        if (frame instanceof GatewayFrame request) {
            counts.peerFrameCount++;
            counts.forwardedRequestCount += PeerFrames.parseRequests(request).size();
            counts.remotePullCount += request.getPullsCount();
        } else if (frame instanceof OwnerFrame response) {
            counts.peerFrameCount++;
            counts.remoteHandOutCount += PeerFrames.parseHandOuts(response).size();
        }
    }
}
