package io.fenceq.store.raft;

import io.fenceq.store.raft.rpc.NodeStatus;
import java.util.List;

/**
 * The state of a store node, for probes and metrics.
 *
 * @param unmetConditions why the node is not ready; empty if it serves, and any one node of its replica set may restart
 * @param syncCount the fsyncs of the Raft logs since the process started
 * @param syncNanos the total duration of those fsyncs
 */
public record NodeReport(NodeStatus status, List<String> unmetConditions, long syncCount, long syncNanos) {
    public boolean isReady() {
        return unmetConditions.isEmpty();
    }
}
