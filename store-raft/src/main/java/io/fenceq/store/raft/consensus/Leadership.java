package io.fenceq.store.raft.consensus;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Who leads a group, as of the last entry that this replica applied. Thread-safe. */
final class Leadership {
    private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);

    private final GroupContext context;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private volatile @Nullable String leaderName;
    private volatile long term;
    private boolean isRetired;

    Leadership(GroupContext context) {
        this.context = context;
    }

    boolean isLeader() {
        return context.getNodeName().equals(leaderName);
    }

    @Nullable
    String getLeaderName() {
        return leaderName;
    }

    long getTerm() {
        return term;
    }

    void addListener(Runnable listener) {
        listeners.add(listener);
    }

    synchronized void setLeader(String name, long leaderTerm) {
        if (!isRetired) {
            LOG.info("Group {}: {} is the leader in term {}", context.group(), name, leaderTerm);
            term = leaderTerm;
            leaderName = name;
            listeners.forEach(context::runLater);
        }
    }

    synchronized void clearLeader() {
        leaderName = null;
        listeners.forEach(context::runLater);
    }

    /** Clears the leader for good, because the replica is stopping. */
    synchronized void retire() {
        isRetired = true;
        clearLeader();
    }
}
