package io.fenceq.simulation.workload;

import io.fenceq.simulation.cluster.SimulatedCluster;
import io.fenceq.simulation.runtime.Node;
import io.fenceq.simulation.runtime.Scheduler;
import io.fenceq.simulation.runtime.SimulatedCopies;
import io.fenceq.store.ReplicaSetEntry;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.move.NewReplicaSet;
import io.fenceq.store.move.Rebalancer;
import io.fenceq.store.move.ShardMover;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Adds and removes replica sets with the product's {@link Rebalancer}. It kills and pauses its commands, and starts them while earlier
 * ones are running. It repeats the last one until that succeeds.
 */
public final class ScalingOperator {
    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final SimulatedCopies copies;
    private final UnaryOperator<ShardMover> changeMover;
    private int remainingChangeCount;
    private int commandCount;
    private int runningCount;
    private boolean hasSucceeded;

    /** {@code changeMover} lets a test add a defect. */
    public ScalingOperator(SimulatedCluster cluster, UnaryOperator<ShardMover> changeMover) {
        this.cluster = cluster;
        this.changeMover = changeMover;
        scheduler = cluster.getScheduler();
        copies = cluster.getStore().enableMoves();
        remainingChangeCount = scheduler.getRandom().nextInt(2, 9);
        scheduleChange();
    }

    public boolean isFinished() {
        return hasSucceeded && runningCount == 0;
    }

    public int getMoveCount() {
        return copies.getMoveCount();
    }

    private void scheduleChange() {
        scheduler.schedule(scheduler.drawNanos(50 * Scheduler.MILLI, 3 * Scheduler.SECOND), () -> {
            StoreLayout layout = cluster.getStore().getLayout();
            long setId = scheduler.getRandom().nextInt(2, SimulatedCopies.SET_COUNT + 1);
            ReplicaSetEntry last = layout.sets().get(layout.sets().size() - 1);
            boolean isRemoval = last.index() > 0 && scheduler.getRandom().nextBoolean();
            boolean isLast = --remainingChangeCount == 0;
            Node node = startCommand(isRemoval ? last.id() : setId, isRemoval, isLast);
            if (isLast) return;
            scheduler.schedule(
                    scheduler.drawNanos(10 * Scheduler.MILLI, 3 * Scheduler.SECOND), () -> disturbCommand(node));
            scheduleChange();
        });
    }

    private void disturbCommand(Node node) {
        if (scheduler.getRandom().nextBoolean()) {
            scheduler.trace(() -> "fault: kill " + node.getName());
            node.kill();
        } else {
            scheduler.trace(() -> "fault: pause " + node.getName());
            node.pause();
            scheduler.schedule(scheduler.drawNanos(100 * Scheduler.MILLI, 5 * Scheduler.SECOND), node::resume);
        }
    }

    private Node startCommand(long setId, boolean isRemoval, boolean isLast) {
        var node = new Node(scheduler, "command-" + commandCount++);
        var command = new SimulatedCommand(cluster, copies, node);
        ShardMover mover =
                new ShardMover(command, command, () -> scheduler.getRandom().nextLong(2, Long.MAX_VALUE));
        runningCount++;
        node.addExitListener(() -> runningCount--);
        command.threads.startThread(() -> {
            boolean isSuccess =
                    runCommand(new Rebalancer(changeMover.apply(mover), command), command, setId, isRemoval);
            scheduler.schedule(0, node::kill);
            if (isLast) scheduler.schedule(100 * Scheduler.MILLI, () -> finishOrRepeat(setId, isRemoval, isSuccess));
        });
        return node;
    }

    private void finishOrRepeat(long setId, boolean isRemoval, boolean isSuccess) {
        hasSucceeded = isSuccess;
        if (!isSuccess) startCommand(setId, isRemoval, /* isLast= */ true);
    }

    private boolean runCommand(Rebalancer rebalancer, SimulatedCommand command, long setId, boolean isRemoval) {
        try {
            ReplicaSetEntry set = command.readLayout().findSetById(setId);
            var added = new NewReplicaSet(setId, List.of(new ReplicaSetEntry.Node("store", "set-" + setId)), List.of());
            StoreLayout layout = rebalancer.changeSets(
                    isRemoval ? List.of() : List.of(added), isRemoval && set != null ? Set.of(set.index()) : Set.of());
            scheduler.trace(() -> "a command finished with " + layout);
            return true;
        } catch (IOException | InterruptedException e) {
            scheduler.trace(() -> "a command failed: " + e);
            return false;
        }
    }
}
