package io.fenceq.core.gateway;

import com.google.common.primitives.Ints;
import io.fenceq.core.gateway.dispatch.StreamSession;
import io.fenceq.protocol.v1.BrokerIdentity;
import io.fenceq.protocol.v1.ShardOwners;
import io.fenceq.protocol.v1.Subscription;
import io.fenceq.protocol.v1.WorkerHint;
import io.fenceq.protocol.v1.WorkerRouting;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells one stream's worker where to connect, so that its hand-outs and completions need no hop between brokers: to
 * all owners of its queues if it has enough slots and its pool has few workers, and otherwise to one of them.
 */
final class WorkerHints {
    private static final int MIN_SLOTS_PER_STREAM = 4;
    private static final int MAX_STREAMS = 32;

    /** A larger worker has enough tasks that a forwarding hop costs more than needless streams. */
    private static final int MAX_SLOTS_OF_SMALL_WORKER = 64;

    /** So many workers cover all brokers with one stream each. Further streams would only add heartbeats. */
    private static final int MIN_SESSIONS_OF_LARGE_POOL = 32;

    /** In checks of 100 ms. With the SDKs' own delay, a returning broker gets its workers back at about the pace of its shards. */
    private static final int MIN_RETURN_PERIOD_CHECKS = 30;

    /** A gateway with more streams returns them over a longer period, because the returning broker is cold. */
    private static final int STREAMS_PER_RETURN_CHECK = 50;

    private static final int MAX_RETURN_PERIOD_CHECKS = 100;

    private final StreamSession session;
    private final WorkerRouting routing;
    private final List<String> selectors;
    private final Gateway gateway;
    private final AdvertisedOwners advertisedOwners;
    private @Nullable ShardOwners checkedOwners;
    private @Nullable Set<Long> checkedPoolOwners;
    private @Nullable WorkerHint sentHint;
    private int checksUntilReturn;

    /** A broker's returning workers arrive gradually, and until then their pool may look smaller here than it is. */
    private int checksUntilPoolIsComplete;

    WorkerHints(StreamSession session, Subscription subscription, Gateway gateway) {
        this.session = session;
        this.gateway = gateway;
        routing = subscription.getRouting();
        selectors = List.copyOf(subscription.getQueuesList());
        advertisedOwners = gateway.advertisedOwners;
        gateway.routedStreamsBySelectors.add(selectors);
        if (subscription.getResumed() && routing.getPreferredBroker().equals(gateway.context.nodeName))
            checksUntilPoolIsComplete = MAX_RETURN_PERIOD_CHECKS;
    }

    void close() {
        gateway.routedStreamsBySelectors.remove(selectors);
    }

    @SuppressWarnings("ReferenceEquality") // Both inputs are replaced when they change, and this runs often.
    void sendHintIfChanged() {
        if (checksUntilReturn > 0 && --checksUntilReturn == 0) sendHint(WorkerHint.getDefaultInstance());
        if (checksUntilPoolIsComplete > 0 && --checksUntilPoolIsComplete == 0) checkedOwners = null;
        ShardOwners owners = advertisedOwners.getShardOwners();
        Set<Long> poolOwners = session.pool.subscriptions.getOwnerIncarnations();
        if (owners == checkedOwners && poolOwners == checkedPoolOwners) return;
        checkedOwners = owners;
        checkedPoolOwners = poolOwners;
        List<BrokerIdentity> candidates = poolOwners == null
                ? owners.getBrokersList()
                : owners.getBrokersList().stream()
                        .filter(broker -> poolOwners.contains(broker.getIncarnation()))
                        .toList();
        if (candidates.isEmpty()) return;
        WorkerHint hint = WorkerHint.newBuilder()
                .addAllBrokers(selectBrokers(owners, candidates))
                .build();
        if (checksUntilPoolIsComplete > 0 && hint.getBrokersCount() > 1 && mayBelongToLargePool()) return;
        if (sentHint == null || hint.getBrokersCount() > 0) sendHint(hint);
        else if (checksUntilReturn == 0) checksUntilReturn = 1 + Math.floorMod(session.id, countReturnPeriodChecks());
    }

    private boolean mayBelongToLargePool() {
        return routing.getSlotCount() <= MAX_SLOTS_OF_SMALL_WORKER;
    }

    private int countReturnPeriodChecks() {
        return Ints.constrainToRange(
                gateway.countStreams() / STREAMS_PER_RETURN_CHECK, MIN_RETURN_PERIOD_CHECKS, MAX_RETURN_PERIOD_CHECKS);
    }

    private void sendHint(WorkerHint hint) {
        checksUntilReturn = 0;
        if (sentHint != null && hint.equals(sentHint)) return;
        sentHint = hint;
        session.stream.append(hint.getSerializedSize()).setWorkerHint(hint);
    }

    private boolean includesPreferredBroker(List<BrokerIdentity> brokers) {
        return brokers.stream().anyMatch(broker -> broker.getName().equals(routing.getPreferredBroker()));
    }

    private List<BrokerIdentity> selectBrokers(ShardOwners owners, List<BrokerIdentity> candidates) {
        boolean isPoolEverywhere = candidates.size() == owners.getBrokersCount()
                && gateway.routedStreamsBySelectors.count(selectors) >= MIN_SESSIONS_OF_LARGE_POOL;
        int maxStreamCount = Math.min(MAX_STREAMS, routing.getSlotCount() / MIN_SLOTS_PER_STREAM);
        if (!isPoolEverywhere && candidates.size() <= maxStreamCount) return candidates;
        if (includesPreferredBroker(candidates)) return List.of();
        // The workers of a failed broker have spread over their other addresses. A second move would prolong the
        // failover.
        if (!routing.getPreferredBroker().isEmpty() && !includesPreferredBroker(owners.getBrokersList())) {
            List<BrokerIdentity> thisBroker =
                    candidates.stream().filter(advertisedOwners::isThisBroker).toList();
            if (!thisBroker.isEmpty()) return thisBroker;
        }
        // Rendezvous hashing: a change of the owners moves few workers, and a restarted broker gets its own back.
        return List.of(Collections.max(
                candidates,
                Comparator.comparingLong(broker ->
                        HashCommon.murmurHash3(session.id ^ broker.getName().hashCode()))));
    }
}
