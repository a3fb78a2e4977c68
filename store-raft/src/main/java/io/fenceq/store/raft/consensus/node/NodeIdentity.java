package io.fenceq.store.raft.consensus.node;

import com.google.common.collect.Maps;
import io.fenceq.store.raft.consensus.ConsensusOptions;
import io.fenceq.store.raft.consensus.ConsensusProto.ClusterIdentity;
import io.fenceq.store.raft.consensus.ConsensusProto.NodeRecord;
import io.fenceq.store.raft.consensus.ConsensusProto.StatusResponse;
import io.fenceq.store.raft.consensus.SettingsMismatchException;
import io.fenceq.store.raft.consensus.disk.CorruptDataException;
import io.fenceq.store.raft.consensus.disk.Disk;
import io.fenceq.store.raft.consensus.disk.FileIdentity;
import io.fenceq.store.raft.consensus.members.Zones;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Binds a data directory to one node of one cluster, and creates clusters.
 *
 * <p>An empty node adopts the identity of any peer that has one. Only the node whose name sorts first creates an
 * identity, only on request, and only while every peer answers that it has none. So a repeated or misdirected request
 * can neither replace a cluster nor create a second one.
 */
public final class NodeIdentity {
    public static final String RESTORE_ADVICE = "Empty the whole data directory to restore this node from its peers";

    private static final Logger LOG = LoggerFactory.getLogger(NodeIdentity.class);
    private static final String RECORD_FILE = "node";
    /** Starts the name of the sentinel: an empty file whose identity shows whether the directory was copied. */
    private static final String SENTINEL_PREFIX = "marker-";
    /** Releases up to 0.4.0 use only {@link #SENTINEL_PREFIX}. */
    private static final String VERSION_2_SENTINEL_PREFIX = SENTINEL_PREFIX + "v2-";

    private final ConsensusOptions options;
    private final Path directory;
    private final Disk disk;
    private final ClusterIdentity proposedCluster;
    private final CompletableFuture<Long> clusterIdFuture = new CompletableFuture<>();
    private volatile NodeRecord record;
    private volatile boolean isInitializationRequested;
    private volatile @Nullable String initializationRefusal;

    public NodeIdentity(ConsensusOptions options, Disk disk) throws IOException {
        this.options = options;
        this.directory = options.directory();
        this.disk = disk;
        this.proposedCluster = ClusterIdentity.newBuilder()
                .setGroupCount(options.groupCount())
                .setSettings(options.clusterSettings())
                .addAllInitialMembers(new TreeSet<>(options.peers().keySet()))
                .build();
        disk.createDirectory(directory);
        NodeRecord saved = readRecord(directory);
        record = saved != null
                ? saved
                : NodeRecord.newBuilder().setNodeName(options.nodeName()).build();
        if (!record.getNodeName().equals(options.nodeName())) {
            throw new IOException(
                    directory + " belongs to node " + record.getNodeName() + ", not " + options.nodeName());
        }
        if (record.hasCluster()) {
            checkSettings(record.getCluster());
            clusterIdFuture.complete(getClusterId());
        }
        String address = options.peers().getOrDefault(options.nodeName(), "");
        boolean hasMoved =
                !record.getAddress().isEmpty() && !record.getAddress().equals(address);
        NodeRecord.Builder next = record.toBuilder().setAddress(address);
        // They may be those of a running original, which has the same names and cluster ID. renewSentinel saves this.
        if (hasMoved || isCopiedDirectory()) next.clearLearnedAddresses();
        // A record without an address cannot show a move, so the options override it once.
        if (record.getAddress().isEmpty()) options.peers().keySet().forEach(next::removeLearnedAddresses);
        record = next.build();
    }

    public static @Nullable NodeRecord readRecord(Path directory) throws IOException {
        try {
            return Disk.readRecord(directory.resolve(RECORD_FILE), NodeRecord.parser());
        } catch (CorruptDataException e) {
            throw new IOException(e.getMessage() + ". " + RESTORE_ADVICE, e);
        }
    }

    public void requestInitialization() {
        isInitializationRequested = true;
    }

    public boolean isInitializationRequested() {
        return isInitializationRequested;
    }

    public boolean hasCluster() {
        return record.hasCluster();
    }

    /** Returns 0 until the node belongs to a cluster. */
    public long getClusterId() {
        return record.getCluster().getClusterId();
    }

    public CompletableFuture<Long> whenClusterKnown() {
        return clusterIdFuture.copy();
    }

    public List<String> getInitialMembers() {
        return record.getCluster().getInitialMembersList();
    }

    public Map<String, String> getLearnedAddresses() {
        return record.getLearnedAddressesMap();
    }

    /** Saves the addresses that the options lack, so that the node finds those members after a restart. */
    public synchronized void saveMemberAddresses(Map<String, String> addressByName) throws IOException {
        Map<String, String> learned = Maps.filterEntries(
                addressByName, entry -> !options.peers().entrySet().contains(entry));
        if (!getLearnedAddresses().entrySet().containsAll(learned.entrySet())) {
            saveRecord(record.toBuilder()
                    .clearLearnedAddresses()
                    .putAllLearnedAddresses(learned)
                    .build());
        }
    }

    /** Returns whether this node has joined a running cluster of which it was not a member, whatever its name. */
    public boolean isAddedNode() {
        return record.getIsAddedNode();
    }

    public synchronized void markAsAddedNode() throws IOException {
        if (!isAddedNode()) saveRecord(record.toBuilder().setIsAddedNode(true).build());
    }

    /** Returns why the nodes, as they last answered, cannot form a cluster, or null. */
    @Nullable
    public String getInitializationRefusal() {
        return initializationRefusal;
    }

    /** Returns whether the directory is a copy of the one that the last start used. */
    public boolean isCopiedDirectory() throws IOException {
        Path sentinel = directory.resolve(record.getSentinelName());
        return !record.getSentinelName().isEmpty()
                && !FileIdentity.hasIdentity(sentinel, record.getSentinelIdentity()::equals);
    }

    /** Returns false if the last start was by a release without segment lists and progress records. */
    public boolean hasProgressRecords() {
        return record.getSentinelName().isEmpty() || record.getSentinelName().startsWith(VERSION_2_SENTINEL_PREFIX);
    }

    /** Returns whether this node was the only initial member, and has lost its data since. */
    public boolean isEmptiedInitialMember() {
        return record.getIsClusterAdopted() && getInitialMembers().equals(List.of(options.nodeName()));
    }

    /** Replaces the sentinel file. A crash at any step leaves a record that matches its sentinel. */
    public synchronized void renewSentinel() throws IOException {
        Path sentinel = directory.resolve(VERSION_2_SENTINEL_PREFIX + UUID.randomUUID());
        String sentinelIdentity = FileIdentity.createFile(sentinel, disk);
        saveRecord(record.toBuilder()
                .setSentinelName(sentinel.getFileName().toString())
                .setSentinelIdentity(sentinelIdentity)
                .build());
        for (Path path : Disk.listFiles(directory)) {
            if (path.getFileName().toString().startsWith(SENTINEL_PREFIX) && !path.equals(sentinel)) {
                Files.delete(path);
            }
        }
    }

    public StatusResponse.Builder createStatus() {
        NodeRecord current = record;
        return current.hasCluster()
                ? StatusResponse.newBuilder().setCluster(current.getCluster())
                : StatusResponse.newBuilder()
                        .setProposedCluster(proposedCluster)
                        .setIsInitializationRequested(isInitializationRequested);
    }

    /** Adopts or creates a cluster identity if the current answers of the peers allow it. */
    public synchronized void resolveCluster(Map<String, StatusResponse> statusByPeer) throws IOException {
        if (hasCluster()) {
            return;
        }
        for (StatusResponse status : statusByPeer.values()) {
            if (status.hasCluster()) {
                checkSettings(status.getCluster());
                joinCluster(status.getCluster(), /* isAdopted= */ true);
                return;
            }
        }
        List<String> members = proposedCluster.getInitialMembersList();
        Map<String, String> zoneByName = new HashMap<>(Maps.transformValues(statusByPeer, StatusResponse::getZone));
        zoneByName.put(options.nodeName(), options.zone());
        initializationRefusal = Zones.findRefusal(members, zoneByName);
        if (initializationRefusal != null) {
            isInitializationRequested = false;
            return;
        }
        boolean isRequested = isInitializationRequested
                || statusByPeer.values().stream().anyMatch(StatusResponse::getIsInitializationRequested);
        if (!isRequested
                || !members.get(0).equals(options.nodeName())
                || !statusByPeer.keySet().containsAll(members.subList(1, members.size()))) {
            return;
        }
        for (Map.Entry<String, StatusResponse> peer : statusByPeer.entrySet()) {
            ClusterIdentity peerProposal = peer.getValue().getProposedCluster();
            if (!peerProposal.equals(proposedCluster)) {
                throw new IOException("Node " + peer.getKey() + " has " + describeSettings(peerProposal) + " and peers "
                        + peerProposal.getInitialMembersList() + ", but this node has "
                        + describeSettings(proposedCluster) + " and peers " + members);
            }
        }
        joinCluster(
                proposedCluster.toBuilder()
                        .setClusterId(new SecureRandom().nextLong(1, Long.MAX_VALUE))
                        .build(),
                /* isAdopted= */ false);
    }

    private void joinCluster(ClusterIdentity cluster, boolean isAdopted) throws IOException {
        saveRecord(record.toBuilder()
                .setCluster(cluster)
                .setIsClusterAdopted(isAdopted)
                .build());
        LOG.info("Node {} belongs to cluster {}", options.nodeName(), cluster.getClusterId());
        clusterIdFuture.complete(cluster.getClusterId());
    }

    private void checkSettings(ClusterIdentity cluster) throws IOException {
        if (!describeSettings(cluster).equals(describeSettings(proposedCluster))) {
            throw new SettingsMismatchException(
                    "The cluster has " + describeSettings(cluster) + ", but this node was started with "
                            + describeSettings(proposedCluster),
                    cluster.getGroupCount());
        }
    }

    private static String describeSettings(ClusterIdentity cluster) {
        return "groupCount " + cluster.getGroupCount() + ", settings \"" + cluster.getSettings() + "\"";
    }

    private void saveRecord(NodeRecord newRecord) throws IOException {
        disk.writeRecord(directory.resolve(RECORD_FILE), newRecord);
        record = newRecord;
    }
}
