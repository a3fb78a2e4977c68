package io.fenceq.tools.chaos;

import io.fenceq.cli.cluster.LocalCluster;
import io.fenceq.cli.cluster.files.ClusterNode;
import io.fenceq.tools.run.TemporaryCluster;
import io.fenceq.verification.chaos.FaultSchedule.Fault;
import io.fenceq.verification.chaos.FaultType;
import io.fenceq.verification.chaos.FaultyNetwork.Route;
import io.fenceq.verification.load.LoadRun;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;

/** Injects one fault, undoes it after its duration, and waits until the affected nodes are back. */
final class FaultInjector {
    /** A chaos run starts at the first rate; each rolling restart of the nodes that inject them moves to the next. */
    static final List<Double> STORE_TIMEOUT_RATES = List.of(0.005, 0.2, 0.02, 0.1);

    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(90);
    private static final long MAX_SYNC_DELAY_MILLIS = 1000;
    private static final long BACKLOG_SYNC_DELAY_MILLIS = 150;
    private static final long SLOW_NODE_DELAY_MILLIS = 60;
    private static final long SLOW_NODE_DETECTION_MILLIS = 3_000;
    private static final double REPLACED_WORKER_FRACTION = 0.3;

    private enum Direction {
        OUTBOUND,
        INBOUND,
        BOTH
    }

    private final ChaosCluster chaosCluster;
    private final TemporaryCluster temporary;
    private final LocalCluster cluster;
    private final LoadRun run;
    private final List<String> brokers;
    private final List<String> stores;
    private final List<String> sparedNodes;
    private final boolean isSecondSetOnly;
    private int storeRestartCount;

    /** No fault ends the process of one of {@code sparedNodes}, which holds at most one node of each role. */
    FaultInjector(ChaosCluster chaosCluster, LoadRun run, List<String> sparedNodes, boolean isSecondSetOnly) {
        this.isSecondSetOnly = isSecondSetOnly;
        this.sparedNodes = sparedNodes;
        this.chaosCluster = chaosCluster;
        this.temporary = chaosCluster.getTemporaryCluster();
        this.cluster = temporary.getCluster();
        this.run = run;
        brokers = cluster.getBrokers().stream().map(ClusterNode::name).toList();
        stores = chaosCluster.getDatabase() != null
                ? List.of(ChaosDatabase.NAME)
                : cluster.getStores().stream().map(ClusterNode::name).toList();
    }

    /** By default, a fault of the store affects set 0, which always has shards. Half of them affect the second set at the same time. */
    void injectFault(Fault fault) throws IOException, InterruptedException {
        if (isSecondSetOnly && isFaultOfOneSet(fault.type())) {
            injectFault(fault, 1);
            return;
        }
        int secondSetIndex = isFaultOfOneSet(fault.type())
                ? Math.floorMod(fault.seed(), temporary.listReplicaSets().size())
                : 0;
        if (secondSetIndex == 0) {
            injectFault(fault, 0);
            return;
        }
        var secondFault = new FutureTask<>(() -> {
            injectFault(fault, secondSetIndex);
            return fault;
        });
        var thread = new Thread(secondFault, "chaos-second-set");
        thread.start();
        try {
            injectFault(fault, 0);
            secondFault.get();
        } catch (ExecutionException e) {
            throw new IOException("the fault of replica set " + secondSetIndex + " failed", e.getCause());
        } finally {
            thread.join();
        }
    }

    private boolean isFaultOfOneSet(FaultType type) {
        return chaosCluster.getDatabase() == null
                && type.getLayer() == FaultType.Layer.STORE
                && type != FaultType.RESTART_STORES_GRACEFULLY
                && type != FaultType.KILL_ALL_NODES;
    }

    private void injectFault(Fault fault, int setIndex) throws IOException, InterruptedException {
        run.recordFaultStart();
        try {
            applyFault(fault, setIndex);
        } finally {
            run.recordFaultEnd();
        }
    }

    private void applyFault(Fault fault, int setIndex) throws IOException, InterruptedException {
        var random = new SplittableRandom(fault.seed());
        String broker = brokers.get(random.nextInt(brokers.size()));
        List<String> replicas = chaosCluster.getDatabase() != null
                ? stores
                : temporary.listReplicaSets().get(setIndex).stream()
                        .map(ClusterNode::name)
                        .toList();
        String store = replicas.get(random.nextInt(replicas.size()));
        String killableBroker = replaceSparedNode(broker, brokers);
        String killableStore = replaceSparedNode(store, stores);
        Direction oneWay = random.nextBoolean() ? Direction.OUTBOUND : Direction.INBOUND;
        long millis = fault.durationMillis();
        List<String> allNodes = Stream.concat(brokers.stream(), stores.stream()).toList();
        ChaosDatabase database = chaosCluster.getDatabase();
        if (database != null && fault.type().getLayer() == FaultType.Layer.STORE) {
            if (fault.type() == FaultType.KILL_ALL_NODES) killBrokersAndDatabase(database, millis);
            else database.injectFault(fault.type(), millis, random, run::recordEvent);
            return;
        }
        switch (fault.type()) {
            case KILL_BROKER -> killNodes(List.of(killableBroker), millis);
            case PAUSE_BROKER -> pauseNode(broker, millis);
            case SLOW_BROKER -> slowNode(broker, /* isDisk= */ false, millis);
            case ISOLATE_BROKER -> cutNode(broker, allNodes, Direction.BOTH, millis);
            case CUT_BROKER_FROM_STORE_ONE_WAY -> cutNode(broker, stores, oneWay, millis);
            case CUT_BROKER_FROM_PEERS_ONE_WAY -> cutNode(broker, brokers, oneWay, millis);
            case CUT_BROKER_FROM_CLIENTS_ONE_WAY -> cutNode(broker, List.of(ChaosCluster.CLIENTS), oneWay, millis);
            case RESTART_BROKERS_GRACEFULLY -> {
                if (database == null) restartBrokers();
                else restartWithNextTimeoutRate(brokers);
            }
            case KILL_BROKER_WITH_UNCOMMITTED_STATE -> killBrokerOnSlowStore(killableBroker, millis);
            case KILL_WORKERS -> run.replaceWorkers(REPLACED_WORKER_FRACTION, /* isGraceful= */ false, random);
            case RESTART_WORKERS_GRACEFULLY ->
                run.replaceWorkers(REPLACED_WORKER_FRACTION, /* isGraceful= */ true, random);
            case KILL_STORE_LEADER ->
                killNodes(List.of(replaceSparedNode(temporary.findStoreLeaderName(setIndex), stores)), millis);
            case PAUSE_STORE_LEADER -> pauseNode(temporary.findStoreLeaderName(setIndex), millis);
            case SLOW_STORE_LEADER -> slowNode(temporary.findStoreLeaderName(setIndex), random.nextBoolean(), millis);
            case ISOLATE_STORE_LEADER ->
                cutNode(temporary.findStoreLeaderName(setIndex), stores, Direction.BOTH, millis);
            case CUT_STORE_ONE_WAY -> cutNode(store, allNodes, oneWay, millis);
            case SLOW_DISKS -> slowDisks(excludeNode(replicas, store), random, millis);
            case FULL_DISK -> fillDisk(killableStore, millis);
            case ERASE_DISK -> eraseDisk(killableStore);
            case RESTORE_OLD_DISK -> restoreOldDisk(killableStore, millis);
            case LOSE_QUORUM ->
                killNodes(
                        excludeNode(
                                replicas,
                                replicas.stream()
                                        .filter(sparedNodes::contains)
                                        .findAny()
                                        .orElse(store)),
                        millis);
            case RESTART_STORES_GRACEFULLY -> restartWithNextTimeoutRate(stores);
            case FAIL_OVER_DATABASE -> throw new IllegalArgumentException("the cluster has no database");
            case MOVE_SHARDS, SPLIT_GROUP ->
                throw new IllegalArgumentException(fault.type() + " is not a fault of the nodes");
            case KILL_ALL_NODES -> killNodes(excludeSparedNodes(allNodes), millis);
        }
    }

    private static List<String> excludeNode(List<String> names, String excludedName) {
        return names.stream().filter(name -> !name.equals(excludedName)).toList();
    }

    private List<String> excludeSparedNodes(List<String> names) {
        return names.stream().filter(name -> !sparedNodes.contains(name)).toList();
    }

    private String replaceSparedNode(String name, List<String> names) {
        return sparedNodes.contains(name) ? excludeSparedNodes(names).get(0) : name;
    }

    private void killNodes(List<String> names, long millis) throws IOException, InterruptedException {
        run.recordEvent("kill " + String.join(", ", names) + " for " + millis + " ms");
        for (String name : names) {
            cluster.killNode(name);
        }
        Thread.sleep(millis);
        restartNodes(names);
    }

    private void killBrokersAndDatabase(ChaosDatabase database, long millis) throws IOException, InterruptedException {
        run.recordEvent("kill the database and all brokers for " + millis + " ms");
        database.killServers();
        for (String name : brokers) {
            cluster.killNode(name);
        }
        Thread.sleep(millis);
        database.restartServers();
        restartNodes(brokers);
    }

    private void restartNodes(List<String> names) throws IOException, InterruptedException {
        for (String name : names) {
            cluster.restartNode(name);
        }
        // The nodes run again, so a stall during their recovery counts.
        run.recordFaultEnd();
        try {
            for (String name : names) {
                if (stores.contains(name)) {
                    chaosCluster.waitUntilCaughtUp(name, RECOVERY_TIMEOUT);
                }
            }
            if (names.stream().anyMatch(brokers::contains)) {
                cluster.waitUntilSettled(RECOVERY_TIMEOUT);
            }
        } finally {
            run.recordFaultStart();
        }
        run.recordEvent("back: " + String.join(", ", names));
    }

    private void pauseNode(String name, long millis) throws IOException, InterruptedException {
        run.recordEvent("pause " + name + " for " + millis + " ms");
        cluster.pauseNode(name);
        Thread.sleep(millis);
        cluster.resumeNode(name);
    }

    private void cutNode(String name, List<String> names, Direction direction, long millis)
            throws InterruptedException {
        List<String> others = excludeNode(names, name);
        List<Route> routes = new ArrayList<>();
        for (String other : others) {
            if (direction != Direction.INBOUND) {
                routes.add(new Route(name, other));
            }
            if (direction != Direction.OUTBOUND) {
                routes.add(new Route(other, name));
            }
        }
        String arrow = switch (direction) {
            case OUTBOUND -> " -> ";
            case INBOUND -> " <- ";
            case BOTH -> " <-> ";
        };
        run.recordEvent("cut " + name + arrow + String.join(", ", others) + " for " + millis + " ms");
        chaosCluster.getNetwork().cutRoutes(routes);
        Thread.sleep(millis);
        chaosCluster.getNetwork().healRoutes(routes);
    }

    private void slowNode(String name, boolean isDisk, long millis) throws IOException, InterruptedException {
        long durationMillis = SLOW_NODE_DETECTION_MILLIS + millis;
        run.recordEvent("delay the " + (isDisk ? "fsyncs" : "messages") + " of " + name + " by "
                + SLOW_NODE_DELAY_MILLIS + " ms for " + durationMillis + " ms");
        if (isDisk) chaosCluster.setSyncDelay(name, SLOW_NODE_DELAY_MILLIS);
        else chaosCluster.getNetwork().setSendDelay(name, SLOW_NODE_DELAY_MILLIS);
        Thread.sleep(durationMillis);
        if (isDisk) chaosCluster.setSyncDelay(name, 0);
        else chaosCluster.getNetwork().setSendDelay(name, 0);
    }

    /** Slows a majority, so that commits cannot avoid the slow disks. */
    private void slowDisks(List<String> names, SplittableRandom random, long millis)
            throws IOException, InterruptedException {
        for (String name : names) {
            long delayMillis = (long) Math.pow((double) MAX_SYNC_DELAY_MILLIS, random.nextDouble(0.3, 1));
            run.recordEvent("delay each fsync of " + name + " by " + delayMillis + " ms for " + millis + " ms");
            chaosCluster.setSyncDelay(name, delayMillis);
        }
        Thread.sleep(millis);
        for (String name : names) {
            chaosCluster.setSyncDelay(name, 0);
        }
    }

    private void killBrokerOnSlowStore(String broker, long millis) throws IOException, InterruptedException {
        run.recordEvent("delay each fsync by " + BACKLOG_SYNC_DELAY_MILLIS + " ms, then kill " + broker);
        for (String name : stores) {
            chaosCluster.setSyncDelay(name, BACKLOG_SYNC_DELAY_MILLIS);
        }
        Thread.sleep(millis);
        cluster.killNode(broker);
        for (String name : stores) {
            chaosCluster.setSyncDelay(name, 0);
        }
        restartNodes(List.of(broker));
    }

    private void fillDisk(String name, long millis) throws IOException, InterruptedException {
        run.recordEvent("fail the file writes of " + name + " for " + millis + " ms");
        chaosCluster.fillDisk(name);
        Thread.sleep(millis);
        run.recordEvent(name + (cluster.isRunning(name) ? " is still running" : " has stopped itself"));
        cluster.killNode(name);
        restartNodes(List.of(name));
    }

    private void eraseDisk(String name) throws IOException, InterruptedException {
        run.recordEvent("kill " + name + " and erase its disk");
        cluster.killNode(name);
        chaosCluster.eraseDisk(name);
        restartNodes(List.of(name));
    }

    private void restoreOldDisk(String name, long millis) throws IOException, InterruptedException {
        run.recordEvent("kill " + name + " and copy its disk");
        cluster.killNode(name);
        chaosCluster.copyDisk(name);
        restartNodes(List.of(name));
        Thread.sleep(millis);
        run.recordEvent("kill " + name + " and restore the copy");
        cluster.killNode(name);
        chaosCluster.restoreDisk(name);
        restartNodes(List.of(name));
    }

    private void restartBrokers() throws IOException, InterruptedException {
        for (String name : excludeSparedNodes(brokers)) {
            run.recordEvent("restart " + name + " gracefully");
            cluster.stopNode(name);
            restartNodes(List.of(name));
        }
    }

    private void restartWithNextTimeoutRate(List<String> names) throws IOException, InterruptedException {
        double rate = STORE_TIMEOUT_RATES.get(++storeRestartCount % STORE_TIMEOUT_RATES.size());
        for (String name : excludeSparedNodes(names)) {
            run.recordEvent("restart " + name + " gracefully, with store timeout rate " + rate);
            cluster.stopNode(name);
            cluster.reconfigureNode(name, node -> node.withOption("--store-timeout-rate", Double.toString(rate)));
            restartNodes(List.of(name));
        }
    }
}
