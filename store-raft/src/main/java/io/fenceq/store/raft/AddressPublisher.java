package io.fenceq.store.raft;

import com.google.common.util.concurrent.Uninterruptibles;
import io.fenceq.store.ReplicaSetEntry;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.raft.client.ReplicaSetAdmin;
import io.fenceq.store.raft.rpc.ClusterDescription;
import io.fenceq.transport.TransportSecurity;
import java.io.IOException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the addresses of this node's replica set current in the stored layout, through which clients of the other sets find it. */
final class AddressPublisher implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(AddressPublisher.class);
    private static final long CHECK_INTERVAL_MILLIS = 1_000;
    private static final long RETRY_DELAY_MILLIS = 10_000;

    private final Supplier<ClusterDescription> descriptionSource;
    private final BooleanSupplier isServingLeader;
    private final TransportSecurity security;
    private final Thread thread = new Thread(this::publishChanges, "fenceq-store-addresses");

    /** Starts a thread, which calls both functions. Only a leader of group 0 without a recovery lock publishes. */
    AddressPublisher(
            Supplier<ClusterDescription> descriptionSource,
            BooleanSupplier isServingLeader,
            TransportSecurity security) {
        this.descriptionSource = descriptionSource;
        this.isServingLeader = isServingLeader;
        this.security = security;
        thread.start();
    }

    private void publishChanges() {
        // A failed update may have reached this set's row, but not the other sets' copies.
        boolean hasFailed = false;
        try {
            while (true) {
                Thread.sleep(hasFailed ? RETRY_DELAY_MILLIS : CHECK_INTERVAL_MILLIS);
                if (isServingLeader.getAsBoolean()) hasFailed = !tryPublish(hasFailed);
            }
        } catch (InterruptedException e) {
            // The node is closing.
        }
    }

    private boolean tryPublish(boolean isRetry) throws InterruptedException {
        try {
            ClusterDescription set = descriptionSource.get();
            StoreLayout layout = set.findStoredLayout();
            ReplicaSetEntry entry =
                    layout == null ? null : layout.findSetById(set.layout().clusterId());
            // The copy of a removed set is never updated.
            if (entry == null || entry.isLeaving() || (!isRetry && entry.nodes().containsAll(set.listNodes())))
                return true;
            try (var admin = new ReplicaSetAdmin(security, set.replicaAddresses())) {
                admin.updateAddresses();
            }
            return true;
        } catch (IOException | IllegalStateException e) {
            LOG.warn("The store's layout may lack this replica set's current addresses: {}", e.getMessage());
            return false;
        }
    }

    @Override
    public void close() {
        thread.interrupt();
        Uninterruptibles.joinUninterruptibly(thread);
    }
}
