package io.fenceq.cli.store;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toCollection;

import io.fenceq.cli.connection.NodeTlsOptions;
import io.fenceq.store.ShardLocation;
import io.fenceq.store.postgres.DatabaseUrl;
import io.fenceq.store.raft.client.StoreAdmin;
import io.fenceq.store.raft.rpc.ClusterDescription;
import io.fenceq.store.raft.rpc.NodeStatus;
import io.fenceq.store.raft.rpc.NodeStatus.GroupStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "recover",
        description =
                "Continue from what remains after a majority of the replicas have lost their data, or were moved or restored from copies, or after PostgreSQL may have lost writes.")
final class StoreRecoverCommand implements Callable<Integer> {
    static final String FINISHED_BY_OTHER_COMMAND =
            "the store no longer refuses brokers, so another `store recover` has finished the recovery; this one has stopped";

    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Duration OTHER_SET_TIMEOUT = Duration.ofSeconds(2);
    private static final long POLL_INTERVAL_MILLIS = 100;
    private static final String CONSEQUENCES = """
            The remaining logs may lack any write that only the lost or original disks had stored:
            - Confirmed tasks may be lost, and completed tasks may run again.
            - Every queue is paused until `fenceq backup resume`.
            - Epochs and attempt numbers jump ahead, so that no task ID, receipt or fencing token is used again.
            If a lost disk can still be brought back, start its node with it instead; then nothing is lost.
            If replicas were added after the copies were made, start those first.
            Stop all brokers first.""";
    private static final String NEXT_STEPS =
            "Start the brokers, enqueue the lost tasks again in their original order, and run `fenceq backup resume --address ...`.";

    @Option(
            names = "--address",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "All replicas. They must be running, the lost ones with empty directories or copies.")
    List<String> addresses = List.of();

    @Option(
            names = "--other-sets",
            split = ",",
            paramLabel = "HOST:PORT",
            description =
                    "A node of each other replica set, if sets have ever been added or removed, or have new addresses.")
    List<String> otherAddresses = List.of();

    @Option(
            names = "--discard-slots",
            split = ",",
            paramLabel = "GROUP:SLOT",
            description = "Delete the rows of these slots, which an earlier run has listed.")
    List<String> discardedSlots = List.of();

    @Option(names = "--store", paramLabel = "URL", description = "The PostgreSQL database, instead of --address.")
    @Nullable
    String databaseUrl;

    @Option(names = "--accept-data-loss", description = "Recover. Without it, only show what may be lost.")
    boolean isLossAccepted;

    @Option(
            names = "--outdated-copies",
            description = "All replicas were rolled back by block-level snapshots, which the store cannot detect.")
    boolean hasOutdatedCopies;

    @Mixin
    NodeTlsOptions tls = new NodeTlsOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        checkArgument(
                addresses.isEmpty() != (databaseUrl == null),
                "give either --address with the store nodes or --store with a PostgreSQL URL");
        if (databaseUrl != null) {
            checkArgument(
                    !hasOutdatedCopies && discardedSlots.isEmpty(),
                    "--outdated-copies and --discard-slots apply only to --address");
            DatabaseRecovery.recoverDatabase(DatabaseUrl.parse(databaseUrl), isLossAccepted);
            return 0;
        }
        Set<ShardLocation> discardedLocations = SlotNames.parseNames(discardedSlots);
        ClusterDescription cluster = describeReplicaSet(tls.createStoreAdmin());
        StoreAdmin admin = tls.createStoreAdmin().withExpectedNodes(cluster.replicas());
        Map<String, NodeStatus> statusByAddress = waitForSurveys(admin, addresses, TIMEOUT);
        checkEveryReplicaIsListed(statusByAddress.values());
        var shards = new RecoveredShards(cluster, otherAddresses, tls.loadSecurity());
        boolean isRecoveryNeeded = hasOutdatedCopies || !discardedLocations.isEmpty();
        for (String address : addresses) {
            List<String> findings = requireNonNull(statusByAddress.get(address)).groups().stream()
                    .map(GroupStatus::majorityLoss)
                    .filter(Objects::nonNull)
                    .collect(toCollection(ArrayList::new));
            if (admin.isRecoveryLocked(address, TIMEOUT)) findings.add("an earlier recovery is unfinished");
            findings.forEach(finding -> System.out.println(address + ": " + finding));
            isRecoveryNeeded |= !findings.isEmpty();
        }
        if (!isRecoveryNeeded) {
            // The command can be interrupted after its last step, and is then run again.
            if (hasLeaders(admin) && shards.areMarkedAndUnused()) {
                shards.printEmptiedShards();
                System.out.println("The store has already recovered. " + NEXT_STEPS);
                return 0;
            }
            throw new IOException(
                    "no replica is waiting for this command. Either no majority is lost, or not every replica is running."
                            + " For outdated block-level snapshots, add --outdated-copies");
        }
        System.out.println(CONSEQUENCES);
        if (!isLossAccepted) throw new IOException("nothing was changed; add --accept-data-loss to recover");

        // Any replica can become the leader, so all of them refuse brokers before the first one resumes.
        for (String address : addresses) admin.setRecoveryLock(address, /* isLocked= */ true, TIMEOUT);
        for (String address : addresses) admin.acceptDataLoss(address, TIMEOUT);
        System.out.println("The replicas are recovering. If this command is interrupted, run it again.");
        List<String> peerAddresses = shards.findOtherAddresses();
        shards.restoreInPlace(
                peerAddresses, findWaitingSet(peerAddresses), discardedLocations, () -> checkLocked(admin));
        for (String address : addresses) admin.setRecoveryLock(address, /* isLocked= */ false, TIMEOUT);
        System.out.println("The store has recovered. " + NEXT_STEPS);
        return 0;
    }

    private void checkLocked(StoreAdmin admin) throws IOException, InterruptedException {
        for (String address : addresses) {
            if (admin.isRecoveryLocked(address, TIMEOUT)) return;
        }
        throw new IOException(FINISHED_BY_OTHER_COMMAND);
    }

    /** Returns a node of a set that cannot answer before its own recovery, or null. A node that is down is left to the later steps. */
    private @Nullable String findWaitingSet(List<String> nodeAddresses) throws IOException, InterruptedException {
        StoreAdmin admin = tls.createStoreAdmin();
        for (String address : nodeAddresses) {
            boolean isWaiting;
            try {
                isWaiting = waitForSurveys(admin, List.of(address), OTHER_SET_TIMEOUT).values().stream()
                                .flatMap(status -> status.groups().stream())
                                .anyMatch(group -> group.majorityLoss() != null)
                        && !admin.isRecoveryLocked(address, OTHER_SET_TIMEOUT);
            } catch (IOException e) {
                System.out.println(address + ": " + e.getMessage());
                continue;
            }
            if (isWaiting) return address;
        }
        return null;
    }

    private boolean hasLeaders(StoreAdmin admin) throws IOException, InterruptedException {
        return admin.getStatus(addresses.get(0), TIMEOUT).groups().stream()
                .allMatch(group -> group.leaderName() != null);
    }

    /** Fails unless the addresses belong to one replica set. */
    private ClusterDescription describeReplicaSet(StoreAdmin admin) throws IOException, InterruptedException {
        ClusterDescription cluster = admin.describeCluster(addresses.get(0), TIMEOUT);
        for (String address : addresses) {
            if (admin.describeCluster(address, TIMEOUT).layout().clusterId()
                    != cluster.layout().clusterId()) {
                throw new IOException(address + " and " + addresses.get(0)
                        + " are in different replica sets; recover one set at a time");
            }
        }
        return cluster;
    }

    /** A replica that has just started needs a moment to find a loss. Returns the last statuses after a timeout. */
    private static Map<String, NodeStatus> waitForSurveys(
            StoreAdmin admin, List<String> nodeAddresses, Duration requestTimeout)
            throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (true) {
            Map<String, NodeStatus> statusByAddress = new HashMap<>();
            for (String address : nodeAddresses) statusByAddress.put(address, admin.getStatus(address, requestTimeout));
            boolean areSurveysComplete = statusByAddress.values().stream()
                    .flatMap(status -> status.groups().stream())
                    .allMatch(group -> group.canServeReads() || group.majorityLoss() != null);
            if (areSurveysComplete || System.nanoTime() - deadlineNanos > 0) return statusByAddress;
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
    }

    /** An unlisted replica would get no recovery lock, and could serve brokers before the epochs are raised. */
    private static void checkEveryReplicaIsListed(Collection<NodeStatus> statuses) throws IOException {
        Set<String> missingNames = new TreeSet<>();
        statuses.forEach(status -> missingNames.addAll(status.getReplicaNames()));
        statuses.forEach(status -> missingNames.remove(status.nodeName()));
        if (!missingNames.isEmpty())
            throw new IOException("--address must list every replica, but lacks " + missingNames);
    }
}
