package io.fenceq.simulation.cluster;

import static java.util.Objects.requireNonNull;

import io.fenceq.client.ClientOptions;
import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.core.membership.BrokerLocation;
import io.fenceq.simulation.check.Checkers;
import io.fenceq.simulation.check.CommittedState;
import io.fenceq.simulation.runtime.Network;
import io.fenceq.simulation.runtime.Scheduler;
import io.fenceq.simulation.runtime.SimulatedStore;
import io.fenceq.store.WriteOperation;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** Brokers, a store and a network in one thread, with every invariant checked as events happen. */
public final class SimulatedCluster {
    /** The shape of a cluster. */
    public record Topology(int brokerCount, int shardCount, int storeGroupCount, BrokerOptions options) {}

    private static final int MAX_THREAD_COUNT = 2;

    /** Each broker draws its numbers of gateways and of owners, from 1 to this. */
    final int maxThreadCount;

    private final Scheduler scheduler;
    private final Topology topology;
    private final Network network;
    private final SimulatedStore store;
    private final Checkers checkers;
    private final Map<String, SimulatedBroker> brokersByName = new TreeMap<>();

    public SimulatedCluster(Scheduler scheduler, Topology topology) {
        this(scheduler, topology, MAX_THREAD_COUNT, store -> new Checkers(scheduler, store));
    }

    /** Starts new brokers on a new store that has only {@code keptWrites} of {@code previous}. */
    public SimulatedCluster(SimulatedCluster previous, List<WriteOperation> keptWrites) {
        this(previous.scheduler, previous.topology, MAX_THREAD_COUNT, store -> new Checkers(previous.checkers, store));
        store.replayWrites(keptWrites);
    }

    private SimulatedCluster(
            Scheduler scheduler,
            Topology topology,
            int maxThreadCount,
            Function<SimulatedStore, Checkers> checkersFactory) {
        this.maxThreadCount = maxThreadCount;
        this.scheduler = scheduler;
        this.topology = topology;
        this.network = new Network(scheduler);
        this.store = new SimulatedStore(scheduler, network, topology.shardCount(), topology.storeGroupCount());
        this.checkers = checkersFactory.apply(store);
        for (int index = 0; index < topology.brokerCount(); index++) startBroker("broker-" + index);
    }

    /** Each broker has one gateway and one owner. Nothing records or checks the history, so a long load fits into memory. */
    public static SimulatedCluster createUnchecked(Scheduler scheduler, Topology topology) {
        return new SimulatedCluster(scheduler, topology, 1, store -> {
            store.disableHistory();
            return Checkers.createEmpty(scheduler, store);
        });
    }

    public Scheduler getScheduler() {
        return scheduler;
    }

    public Topology getTopology() {
        return topology;
    }

    public Network getNetwork() {
        return network;
    }

    public SimulatedStore getStore() {
        return store;
    }

    public Checkers getCheckers() {
        return checkers;
    }

    public CommittedState getState() {
        return checkers.getState();
    }

    /** Returns the current or last run of each broker. */
    public List<SimulatedBroker> getBrokers() {
        return List.copyOf(brokersByName.values());
    }

    public SimulatedBroker getBroker(String name) {
        return requireNonNull(brokersByName.get(name));
    }

    /** Starts the broker {@code name}, unless it is alive. */
    public void startBroker(String name) {
        startBroker(name, BrokerLocation.UNKNOWN);
    }

    public void startBroker(String name, BrokerLocation location) {
        SimulatedBroker previous = brokersByName.get(name);
        if (previous != null && previous.getNode().isAlive()) return;
        scheduler.trace(() -> name + " starts");
        brokersByName.put(name, new SimulatedBroker(this, name, location, topology.options()));
    }

    /** Returns whether all brokers run, have the same view of all of them, and serve exactly their shards. */
    public boolean isSettled() {
        long viewVersion = store.getViewVersion();
        for (SimulatedBroker broker : brokersByName.values()) {
            if (!broker.isSettled() || broker.getCore().getStatus().viewVersion() != viewVersion) return false;
        }
        return true;
    }

    public ClientOptions createClientOptions() {
        return ClientOptions.of(
                brokersByName.keySet().stream().map(name -> name + ":1").toList());
    }
}
