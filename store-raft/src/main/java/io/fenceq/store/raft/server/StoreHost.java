package io.fenceq.store.raft.server;

import com.google.protobuf.ByteString;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.raft.consensus.LeaderZones;
import io.fenceq.store.raft.rpc.Messages;
import io.fenceq.store.raft.rpc.NodeStatus.DiskSpace;
import io.fenceq.store.raft.rpc.ReplicaSet;
import io.fenceq.store.raft.rpc.SpaceLevel;
import io.fenceq.store.raft.state.SnapshotExports;
import io.fenceq.transport.Connection;
import io.fenceq.transport.Endpoint;
import io.fenceq.transport.Handshake;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a {@link StoreServer} needs from the rest of its node. No method blocks unless it says so. */
public interface StoreHost {
    String getNodeName();

    /** Returns {@link Handshake#UNKNOWN_CLUSTER_ID} until the node has joined an initialized cluster. */
    long getClusterId();

    default boolean isInitialized() {
        return getClusterId() != Handshake.UNKNOWN_CLUSTER_ID;
    }

    /** Returns the initial layout of this replica set, in which the shards of other sets have the groups that they have there. */
    StoreLayout getLayout();

    /** Returns this node's {@link io.fenceq.store.LayoutRow}, or no bytes. It may read from the disk after a change. */
    default ByteString getStoredLayout() {
        return ByteString.EMPTY;
    }

    ReplicaSet getReplicaSet();

    /** Returns every replica, as far as this node knows them. */
    List<Endpoint> getReplicas();

    /** Returns host:port of every replica, and of the removed ones that this node still knows. */
    default List<String> getKnownAddresses() {
        return getReplicas().stream().map(Endpoint::address).toList();
    }

    /** Returns the names, sorted, or none while this replica is suspect and has no survey. */
    List<String> getReplicaNames(int group);

    /** Returns the groups that this node leads whenever it is healthy and no earlier leader zone is. */
    List<Integer> getPreferredGroups();

    String getZone();

    LeaderZones getLeaderZones();

    /** Returns why this node gives up its leadership as slow, or an empty string. */
    String getSlowReason();

    /** Starts to create the cluster, unless it exists. Returns whether its creation is complete. */
    boolean initializeCluster();

    CompletableFuture<Void> changeReplicas(Set<String> addedNames, Set<String> removedNames);

    SpaceLevel getSpaceLevel();

    /** See {@link io.fenceq.store.Store#isWriterBehind}. */
    boolean isWriterBehind(int group);

    DiskSpace getDiskSpace();

    /** Describes what remains if this replica of {@code group} waits because no majority is intact, or returns null. */
    @Nullable
    String findMajorityLoss(int group);

    /** Lets every group continue after the loss of a majority, or after an undetected rollback. Can be retried. */
    CompletableFuture<Void> acceptDataLoss();

    /** Returns whether a recovery has started and has not yet raised the epochs, so that brokers must wait. */
    boolean isRecoveryLocked();

    /** Like {@link #isRecoveryLocked}, without the locks of other replicas. */
    default boolean hasOwnRecoveryLock() {
        return isRecoveryLocked();
    }

    /** Returns whether the recovery lock refuses the reads, writes and stream requests of {@code connection}. */
    default boolean isLockedFor(Connection connection) {
        return isRecoveryLocked() && !connection.getPeer().nodeName().equals(Messages.RECOVERY_CLIENT_NAME);
    }

    /** Waits for the disk. */
    void setRecoveryLock(boolean isLocked) throws IOException;

    /** Throws {@link IllegalStateException} while the group's state is being replaced. */
    SnapshotExports getExports(int group);
}
