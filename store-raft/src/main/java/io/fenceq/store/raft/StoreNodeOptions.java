package io.fenceq.store.raft;

import io.fenceq.store.WriteTimeouts;
import io.fenceq.store.raft.consensus.LeaderZones;
import io.fenceq.store.raft.rpc.ReplicaSet;
import io.fenceq.store.raft.state.StorageResources;
import io.fenceq.transport.Addresses;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The settings of one store node. Invalid values throw {@link IllegalArgumentException}.
 *
 * @param dataDirectory holds all of the node's state
 * @param zone the failure domain of this node, or empty
 * @param addressByNodeName host:port of this node and the replicas, as brokers and other replicas reach them
 * @param listenAddress host:port; by default the node's own entry in {@code addressByNodeName}
 * @param shardCount fixed at initialization, and equal on all nodes
 * @param groupCount the number of Raft groups, or {@link #AUTOMATIC_GROUP_COUNT}; fixed at initialization, and equal on all nodes
 * @param replicaSet the part of the store that these nodes hold; fixed at initialization
 * @param cacheBytes the memory for the cache and filters, or 0 for their default share of {@code memoryBudgetBytes}
 * @param diskQuotaBytes the data directory's share of its disk, or {@link #NO_DISK_QUOTA}
 * @param isKeptWhenSlow whether the node keeps its leadership although it is slower than the others
 * @param isSingleReplica whether a one-node store refuses other replicas, and in return starts from a copy without an operator
 * @param queuePauser starts the replay in such a copy; the default, for a store without brokers, changes nothing
 * @param ownsHeap whether the node is alone in its JVM, so that it may fill the heap and collect it at its start
 */
public record StoreNodeOptions(
        Path dataDirectory,
        String nodeName,
        String zone,
        LeaderZones leaderZones,
        Map<String, String> addressByNodeName,
        String listenAddress,
        int shardCount,
        int groupCount,
        ReplicaSet replicaSet,
        long memoryBudgetBytes,
        long cacheBytes,
        long diskQuotaBytes,
        WriteTimeouts writeTimeouts,
        boolean isKeptWhenSlow,
        boolean isSingleReplica,
        QueuePauser queuePauser,
        boolean ownsHeap) {
    public static final int DEFAULT_SHARD_COUNT = 1024;

    /** The count of an existing cluster, and for a new one a group per host. See journal/locality.md. */
    public static final int AUTOMATIC_GROUP_COUNT = 0;

    public static final long NO_DISK_QUOTA = 0;

    private static final int MAX_GROUP_COUNT = 64;

    public StoreNodeOptions {
        addressByNodeName = Collections.unmodifiableMap(new TreeMap<>(addressByNodeName));
        getOwnAddress(nodeName, addressByNodeName);
        addressByNodeName.values().forEach(Addresses::parseAddress);
        Addresses.parseAddress(listenAddress);
        if (Set.copyOf(addressByNodeName.values()).size() != addressByNodeName.size()) {
            throw new IllegalArgumentException("store nodes must have distinct addresses: " + addressByNodeName);
        }
        if (zone.isEmpty() && !leaderZones.names().isEmpty())
            throw new IllegalArgumentException(
                    "the leader zones " + leaderZones.names() + " require this node's --zone");
        requireRange("shardCount", shardCount, ReplicaSet.IDENTITY_SHARD);
        if (groupCount != AUTOMATIC_GROUP_COUNT) requireRange("groupCount", groupCount, MAX_GROUP_COUNT);
        if (diskQuotaBytes < 0)
            throw new IllegalArgumentException("diskQuotaBytes must not be negative: " + diskQuotaBytes);
    }

    int countHosts() {
        return (int) addressByNodeName.values().stream()
                .map(address -> Addresses.parseAddress(address).getHost())
                .distinct()
                .count();
    }

    public static Builder newBuilder(Path dataDirectory, String nodeName, Map<String, String> addressByNodeName) {
        return new Builder(dataDirectory, nodeName, addressByNodeName);
    }

    /** Starts with the defaults. */
    public static final class Builder {
        private final Path dataDirectory;
        private final String nodeName;
        private final Map<String, String> addressByNodeName;
        private String zone = "";
        private LeaderZones leaderZones = LeaderZones.NONE;
        private String listenAddress;
        private int shardCount = DEFAULT_SHARD_COUNT;
        private int groupCount = AUTOMATIC_GROUP_COUNT;
        private ReplicaSet replicaSet = ReplicaSet.SINGLE;
        private long memoryBudgetBytes = StorageResources.DEFAULT_MEMORY_BUDGET_BYTES;
        private long cacheBytes;
        private long diskQuotaBytes = NO_DISK_QUOTA;
        private WriteTimeouts writeTimeouts = WriteTimeouts.NONE;
        private boolean isKeptWhenSlow;
        private boolean isSingleReplica;
        private QueuePauser queuePauser = (store, shard, lease, lastSequence) -> {};
        private boolean ownsHeap;

        private Builder(Path dataDirectory, String nodeName, Map<String, String> addressByNodeName) {
            this.dataDirectory = dataDirectory;
            this.nodeName = nodeName;
            this.addressByNodeName = addressByNodeName;
            listenAddress = getOwnAddress(nodeName, addressByNodeName);
        }

        public Builder setZone(String zone) {
            this.zone = zone;
            return this;
        }

        public Builder setLeaderZones(List<String> zones) {
            leaderZones = new LeaderZones(zones);
            return this;
        }

        public Builder setListenAddress(String listenAddress) {
            this.listenAddress = listenAddress;
            return this;
        }

        public Builder setShardCount(int shardCount) {
            this.shardCount = shardCount;
            return this;
        }

        public Builder setGroupCount(int groupCount) {
            this.groupCount = groupCount;
            return this;
        }

        public Builder setReplicaSet(ReplicaSet replicaSet) {
            this.replicaSet = replicaSet;
            return this;
        }

        public Builder setMemoryBudgetBytes(long memoryBudgetBytes) {
            this.memoryBudgetBytes = memoryBudgetBytes;
            return this;
        }

        public Builder setCacheBytes(long cacheBytes) {
            this.cacheBytes = cacheBytes;
            return this;
        }

        public Builder setDiskQuotaBytes(long diskQuotaBytes) {
            this.diskQuotaBytes = diskQuotaBytes;
            return this;
        }

        /** Turns on fault injection; see {@link WriteTimeouts}. */
        public Builder setWriteTimeouts(double rate, long timeoutMillis) {
            writeTimeouts = new WriteTimeouts(rate, timeoutMillis);
            return this;
        }

        public Builder setKeptWhenSlow(boolean isKeptWhenSlow) {
            this.isKeptWhenSlow = isKeptWhenSlow;
            return this;
        }

        public Builder setSingleReplica(boolean isSingleReplica) {
            this.isSingleReplica = isSingleReplica;
            return this;
        }

        public Builder setQueuePauser(QueuePauser queuePauser) {
            this.queuePauser = queuePauser;
            return this;
        }

        public Builder setOwnsHeap(boolean ownsHeap) {
            this.ownsHeap = ownsHeap;
            return this;
        }

        public StoreNodeOptions build() {
            return new StoreNodeOptions(
                    dataDirectory,
                    nodeName,
                    zone,
                    leaderZones,
                    addressByNodeName,
                    listenAddress,
                    shardCount,
                    groupCount,
                    replicaSet,
                    memoryBudgetBytes,
                    cacheBytes,
                    diskQuotaBytes,
                    writeTimeouts,
                    isKeptWhenSlow,
                    isSingleReplica,
                    queuePauser,
                    ownsHeap);
        }
    }

    private static String getOwnAddress(String nodeName, Map<String, String> addressByNodeName) {
        String address = addressByNodeName.get(nodeName);
        if (address == null) {
            throw new IllegalArgumentException(
                    "the store nodes " + addressByNodeName.keySet() + " must include this node, " + nodeName);
        }
        return address;
    }

    private static void requireRange(String name, int value, int max) {
        if (value < 1 || value > max) throw new IllegalArgumentException(name + " must be 1 to " + max + ": " + value);
    }
}
