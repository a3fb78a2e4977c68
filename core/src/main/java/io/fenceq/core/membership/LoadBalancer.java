package io.fenceq.core.membership;

import static io.fenceq.core.common.Context.SECOND;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.fenceq.core.common.Context;
import io.fenceq.core.common.Timers;
import io.fenceq.core.proto.PlacementState;
import io.fenceq.core.proto.PlacementStateOrBuilder;
import io.fenceq.core.proto.ShardTransfer;
import io.fenceq.store.Member;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Publishes this broker's load, and transfers busy shards to a less loaded broker. The broker with the k-th highest
 * load transfers only to the one with the k-th lowest, so that no two choose the same. See journal/placement.md.
 *
 * <p>Loads are compared per unit of capacity.
 *
 * <p>A shard has the same thread index at all brokers with one number of threads, and a single thread can limit the cluster. So
 * among such brokers, the threads of each index are balanced by themselves.
 *
 * <p>A shard at a broker that has claimed another store group costs further requests, and round trips if that broker is
 * far from the leader. So only a saturated broker transfers there, and it takes those shards back once it has capacity.
 *
 * <p>A saturated broker's load shows its throughput and not its demand. So it is never a target, and it gives shards to a broker
 * that is not saturated even if their loads are equal. See journal/faults-near-capacity.md.
 */
final class LoadBalancer {
    private static final Logger LOG = LoggerFactory.getLogger(LoadBalancer.class);

    private static final long PERIOD_NANOS = SECOND;

    /** A shorter imbalance may be the burst after a stall. */
    private static final int IMBALANCED_PERIODS_BEFORE_TRANSFER = 3;

    /** In units of {@code BrokerOptions.loadResolution}. A broker with less load keeps its shards. */
    private static final int MIN_TRANSFERRING_LOAD = 10;

    private static final double MAX_LOAD_FACTOR = 1.08;

    /** The relative error of a published load. */
    private static final double LOAD_TOLERANCE = 0.03;

    private static final int MAX_TRANSFERS = 32;
    /** For a saturated broker, which may have to give most of its shards away. They must fit into {@link Member#MAX_PLACEMENT_STATE_CHARS}. */
    static final int MAX_RELIEF_TRANSFERS = 512;
    /** A broker with spare capacity ends one in this many of its costly transfers per period. */
    private static final int RETURN_DIVISOR = 32;

    private static final double SATURATED_UTILIZATION = 0.9;
    private static final double MAX_UTILIZATION_FOR_RETURN = 0.6;
    private static final int SPARE_PERIODS_BEFORE_RETURN = 10;
    /** A shorter saturation may be the backlog of a stall. */
    private static final int SATURATED_PERIODS_BEFORE_RELIEF = 3;

    private static final int PERIODS_BETWEEN_RELIEFS = 2;
    /** A saturated broker transfers at most one part in this many of its load at a time. */
    private static final int RELIEF_LOAD_DIVISOR = 8;
    /** For this long after such a transfer, the broker still counts as saturated, so that two do not pass shards back and forth. */
    private static final long SATURATION_HOLD_NANOS = 10 * SECOND;
    /** For this long, only a saturated broker transfers to it. Otherwise the target, whose load is now higher, would return the shards. */
    private static final long RELIEF_HOLD_NANOS = 60 * SECOND;

    private final Context context;
    private final Membership membership;
    private final Membership.LocalOwners owners;
    private final Timers.Timer periodTimer;
    private final AtomicLongArray requestCountsByShard;
    private final long[] previousCountsByShard;
    // The brokers whose published loads may predate a change of their shards.
    private final Map<Long, Long> changeNanosByIncarnation = new HashMap<>();
    private long periodStartNanos;
    private int imbalancedPeriodCount;
    private int sparePeriodCount;
    private boolean isSaturated;
    /** The last three samples of saturation, with the latest in the lowest bit. */
    private int saturationSamples;

    private int periodsUntilRelief;
    private long saturationHoldEndNanos;
    private long reliefHoldEndNanos;

    LoadBalancer(Context context, Membership membership, Membership.LocalOwners owners) {
        this.owners = owners;
        this.context = context;
        this.membership = membership;
        previousCountsByShard = new long[context.layout.getShardCount()];
        requestCountsByShard = new AtomicLongArray(previousCountsByShard);
        periodTimer = context.timers.create(this::endPeriod);
        periodTimer.scheduleWithin(PERIOD_NANOS);
    }

    void recordRequests(int shard, int requestCount) {
        requestCountsByShard.addAndGet(shard, requestCount);
    }

    long countRequests() {
        return IntStream.range(0, requestCountsByShard.length())
                .mapToLong(requestCountsByShard::get)
                .sum();
    }

    void onOwnersChanged(Set<Long> incarnations) {
        for (long incarnation : incarnations) changeNanosByIncarnation.put(incarnation, context.getNanos());
        if (incarnations.contains(membership.getIncarnation())) imbalancedPeriodCount = 0;
    }

    private void endPeriod() {
        long elapsedNanos = context.getNanos() - periodStartNanos;
        periodStartNanos += elapsedNanos;
        periodTimer.scheduleWithin(PERIOD_NANOS);
        changeNanosByIncarnation.values().removeIf(nanos -> periodStartNanos - nanos > 2 * PERIOD_NANOS);
        long[] loadsByShard = new long[previousCountsByShard.length];
        for (int shard = 0; shard < loadsByShard.length; shard++) {
            long requestCount = requestCountsByShard.get(shard) - previousCountsByShard[shard];
            previousCountsByShard[shard] += requestCount;
            loadsByShard[shard] = requestCount * SECOND / elapsedNanos;
        }
        long load = Arrays.stream(loadsByShard).sum();

        PlacementState.Builder state = membership.getState().toBuilder();
        updateThreadLoads(state, loadsByShard, load);

        sampleSaturation();
        boolean canTransfer =
                membership.isActive() && load >= (long) MIN_TRANSFERRING_LOAD * context.options.loadResolution();
        List<ShardTransfer> newTransfers = canTransfer ? selectDueTransfers(loadsByShard) : List.of();
        if (!canTransfer) imbalancedPeriodCount = 0;
        if (!newTransfers.isEmpty()) {
            addTransfers(state, newTransfers, /* isRelief= */ isSaturated);
            LOG.info("Transferring {} shards at a load of {} requests/s", newTransfers.size(), load);
        }
        state.setIsSaturated(isSaturated || context.getNanos() < saturationHoldEndNanos)
                .setIsRelieved(context.getNanos() < reliefHoldEndNanos);
        boolean hasSpareCapacity =
                !isSaturated && !state.getIsRelieved() && owners.getUtilization() < MAX_UTILIZATION_FOR_RETURN;
        sparePeriodCount = hasSpareCapacity ? sparePeriodCount + 1 : 0;
        if (sparePeriodCount >= SPARE_PERIODS_BEFORE_RETURN) removeCostlyTransfers(state);
        membership.publishState(state.build());
    }

    /** Leaves {@code shards}, which a join would now bring here, with their present owners. */
    void declineShards(List<Integer> shards) {
        Placement placement = membership.getPlacement();
        PlacementState.Builder state = membership.getState().toBuilder();
        addTransfers(
                state,
                shards.stream()
                        .map(shard -> createTransfer(shard, requireNonNull(placement.getOwner(shard))))
                        .toList(),
                /* isRelief= */ true);
        LOG.info("Leaving {} shards with other brokers, because this one does not keep up", shards.size());
        membership.publishState(state.setIsSaturated(true).setIsRelieved(true).build());
    }

    /** Each change of the published flag is a new view, so it is set by two of three samples, and cleared by two in a row. */
    private void sampleSaturation() {
        saturationSamples = (saturationSamples << 1 | (membership.isSaturated() ? 1 : 0)) & 0b111;
        isSaturated = isSaturated ? (saturationSamples & 0b11) != 0 : Integer.bitCount(saturationSamples) >= 2;
        periodsUntilRelief = isSaturated ? Math.max(0, periodsUntilRelief - 1) : SATURATED_PERIODS_BEFORE_RELIEF;
    }

    private List<ShardTransfer> selectDueTransfers(long[] loadsByShard) {
        if (!isSaturated) {
            List<ShardTransfer> transfers = planTransfers(loadsByShard);
            imbalancedPeriodCount = transfers.isEmpty() ? 0 : imbalancedPeriodCount + 1;
            if (imbalancedPeriodCount < IMBALANCED_PERIODS_BEFORE_TRANSFER) return List.of();
            imbalancedPeriodCount = 0;
            return transfers;
        }
        imbalancedPeriodCount = 0;
        if (periodsUntilRelief > 0 || (saturationSamples & 1) == 0) return List.of();
        List<ShardTransfer> transfers = planTransfers(loadsByShard).stream()
                .filter(transfer -> isOnSaturatedThread(transfer.getShard()))
                .toList();
        List<ShardTransfer> relief = planRelief(loadsByShard);
        if (sumLoads(relief, loadsByShard) > sumLoads(transfers, loadsByShard)) transfers = relief;
        // A transfer beyond the limit would return an earlier one's shard to this broker.
        int maxCount = MAX_RELIEF_TRANSFERS - listValidTransfers().size();
        transfers = transfers.subList(0, Math.min(transfers.size(), maxCount));
        if (!transfers.isEmpty()) periodsUntilRelief = PERIODS_BETWEEN_RELIEFS;
        return transfers;
    }

    private boolean isOnSaturatedThread(int shard) {
        return owners.isSaturated(Placement.getThreadIndex(shard, context.layout, owners.getCount()));
    }

    private static long sumLoads(List<ShardTransfer> transfers, long[] loadsByShard) {
        return transfers.stream()
                .mapToLong(transfer -> loadsByShard[transfer.getShard()])
                .sum();
    }

    /** Each change is a new view for all brokers, so small ones are not published. */
    private void updateThreadLoads(PlacementState.Builder state, long[] loadsByShard, long load) {
        int resolution = context.options.loadResolution();
        if (2 * load < resolution) {
            state.clearThreadLoads();
            return;
        }
        int[] loads = new int[owners.getCount()];
        for (int shard = 0; shard < loadsByShard.length; shard++)
            loads[Placement.getThreadIndex(shard, context.layout, loads.length)] += (int) loadsByShard[shard];
        for (int index = 0; index < loads.length; index++) {
            int publishedLoad = getThreadLoad(state, index);
            if (Math.abs(loads[index] - publishedLoad) > Math.max(resolution, LOAD_TOLERANCE * loads[index])) {
                state.clearThreadLoads().addAllThreadLoads(Ints.asList(loads));
                return;
            }
        }
    }

    private static int getThreadLoad(PlacementStateOrBuilder state, int threadIndex) {
        return threadIndex < state.getThreadLoadsCount() ? state.getThreadLoads(threadIndex) : 0;
    }

    private void removeCostlyTransfers(PlacementState.Builder state) {
        if (state.getTransfersCount() == 0) return;
        Set<Long> nameHashes = membership.getPlacement().candidates.stream()
                .filter(peer -> !hasSameClaim(peer))
                .map(peer -> RendezvousHash.hashName(peer.member().name()))
                .collect(Collectors.toSet());
        for (int count = 1 + (state.getTransfersCount() - 1) / RETURN_DIVISOR; count > 0; count--) {
            int index = Iterables.indexOf(
                    state.getTransfersList(), transfer -> nameHashes.contains(transfer.getTargetNameHash()));
            if (index >= 0) state.removeTransfers(index);
        }
    }

    private boolean hasSameClaim(Peer peer) {
        return peer.state().getClaimedGroup() == membership.getState().getClaimedGroup();
    }

    private List<ShardTransfer> planTransfers(long[] loadsByShard) {
        boolean isBusy = isSaturated || owners.getUtilization() >= SATURATED_UTILIZATION;
        List<Peer> peers = PreferredZones.selectPeers(membership.getPlacement().candidates).stream()
                .filter(peer -> isBusy || hasSameClaim(peer))
                .toList();
        int threadCount = owners.getCount();
        if (peers.stream().anyMatch(peer -> peer.state().getOwnerThreadCount() != threadCount)) {
            return planTransfers(loadsByShard, peers, LoadBalancer::sumThreadLoads);
        }
        List<ShardTransfer> transfers = new ArrayList<>();
        for (int threadIndex = 0; threadIndex < threadCount; threadIndex++) {
            int index = threadIndex;
            long[] threadLoadsByShard = IntStream.range(0, loadsByShard.length)
                    .mapToLong(shard -> Placement.getThreadIndex(shard, context.layout, threadCount) == index
                            ? loadsByShard[shard]
                            : 0)
                    .toArray();
            transfers.addAll(planTransfers(threadLoadsByShard, peers, peer -> getThreadLoad(peer.state(), index)));
        }
        return transfers;
    }

    /** {@code publishedLoad} is a peer's figure that corresponds to the sum of {@code loadsByShard}. */
    private List<ShardTransfer> planTransfers(
            long[] loadsByShard, List<Peer> peers, ToIntFunction<Peer> publishedLoad) {
        int resolution = context.options.loadResolution();
        long load = Arrays.stream(loadsByShard).sum();
        List<Peer> ranking = rankPeers(peers, publishedLoad);
        // All loads below are scaled to this broker's capacity.
        double capacity = membership.getState().getCapacity();
        double meanLoad = capacity
                * ranking.stream().mapToLong(publishedLoad::applyAsInt).sum()
                / ranking.stream().mapToLong(Peer::getCapacity).sum();
        int rank = ranking.stream().map(Peer::getIncarnation).toList().indexOf(membership.getIncarnation());
        if (load <= MAX_LOAD_FACTOR * meanLoad || rank < 0 || rank >= ranking.size() / 2) return List.of();
        Peer target = findTarget(ranking, rank);
        if (target == null) return List.of();

        // The target's true load may be this high. Counting on less could pass a shard back and forth forever.
        double targetFactor = capacity / target.getCapacity();
        double targetLoad =
                targetFactor * ((long) ((1 + LOAD_TOLERANCE) * publishedLoad.applyAsInt(target)) + resolution);
        List<Integer> shards = IntStream.range(0, loadsByShard.length)
                .filter(shard -> shard != Context.CATALOG_SHARD || targetFactor <= 1)
                .filter(shard -> loadsByShard[shard] > resolution && membership.isAssignedHere(shard))
                .boxed()
                .collect(Collectors.toCollection(ArrayList::new));
        List<ShardTransfer> transfers = new ArrayList<>();
        long remainingLoad = load;
        while (!shards.isEmpty()
                && transfers.size() < MAX_TRANSFERS
                && remainingLoad > (1 + LOAD_TOLERANCE) * meanLoad
                && targetLoad < meanLoad) {
            double gap = remainingLoad - targetLoad;
            Integer shard = shards.stream()
                    .min(Comparator.comparingDouble(
                            candidate -> Math.abs(gap - (1 + targetFactor) * loadsByShard[candidate])))
                    .orElseThrow();
            if (targetFactor * loadsByShard[shard] + resolution >= gap) break;
            shards.remove(shard);
            remainingLoad -= loadsByShard[shard];
            targetLoad += targetFactor * loadsByShard[shard];
            transfers.add(createTransfer(shard, target.member()));
        }
        return transfers;
    }

    /** Selects the busiest shards of the saturated threads, within a part of their load. A shard with more load would only saturate its target. */
    private List<ShardTransfer> planRelief(long[] loadsByShard) {
        List<Peer> ranking = rankPeers(
                PreferredZones.selectPeers(membership.getPlacement().candidates), LoadBalancer::sumThreadLoads);
        int rank = ranking.stream()
                .filter(peer -> peer.state().getIsSaturated())
                .map(Peer::getIncarnation)
                .toList()
                .indexOf(membership.getIncarnation());
        Peer target = rank < 0 ? null : findReliefTarget(ranking, rank);
        if (target == null) return List.of();
        List<Integer> shards = IntStream.range(0, loadsByShard.length)
                .filter(shard -> loadsByShard[shard] > 0 && isOnSaturatedThread(shard))
                .filter(membership::isAssignedHere)
                .boxed()
                .sorted(Comparator.comparingLong(shard -> -loadsByShard[shard]))
                .toList();
        List<ShardTransfer> transfers = new ArrayList<>();
        long load = shards.stream().mapToLong(shard -> loadsByShard[shard]).sum();
        long remainingLoad = load / RELIEF_LOAD_DIVISOR;
        for (int shard : shards) {
            if (remainingLoad < load / RELIEF_LOAD_DIVISOR / RELIEF_LOAD_DIVISOR) break;
            if (shard == Context.CATALOG_SHARD || loadsByShard[shard] > remainingLoad) continue;
            remainingLoad -= loadsByShard[shard];
            transfers.add(createTransfer(shard, target.member()));
        }
        return transfers;
    }

    /** Returns the peers by descending load per unit of capacity. */
    private static List<Peer> rankPeers(List<Peer> peers, ToIntFunction<Peer> publishedLoad) {
        return peers.stream()
                .sorted(Comparator.<Peer>comparingDouble(
                                peer -> (double) publishedLoad.applyAsInt(peer) / peer.getCapacity())
                        .reversed())
                .toList();
    }

    private static int sumThreadLoads(Peer peer) {
        return peer.state().getThreadLoadsList().stream().reduce(0, Integer::sum);
    }

    /** Returns the unsaturated peer at index {@code rank} from the end of {@code ranking}, or null if it cannot take shards now. */
    private @Nullable Peer findTarget(List<Peer> ranking, int rank) {
        return Lists.reverse(ranking).stream()
                .filter(peer -> !peer.state().getIsSaturated() && !peer.state().getIsRelieved())
                .skip(rank)
                .findFirst()
                .filter(this::canTakeShards)
                .orElse(null);
    }

    /** Like {@link #findTarget}, but a peer that has been relieved comes last, and one that cannot take shards now is skipped. */
    private @Nullable Peer findReliefTarget(List<Peer> ranking, int rank) {
        List<Peer> peers = Lists.reverse(ranking).stream()
                .filter(peer -> !peer.state().getIsSaturated())
                .toList();
        List<Peer> unrelievedPeers =
                peers.stream().filter(peer -> !peer.state().getIsRelieved()).toList();
        return (rank < unrelievedPeers.size() ? unrelievedPeers : peers)
                .stream().filter(this::canTakeShards).skip(rank).findFirst().orElse(null);
    }

    private boolean canTakeShards(Peer peer) {
        return peer.getIncarnation() != membership.getIncarnation()
                && peer.state().getWithheldStepCount() == 0
                && !changeNanosByIncarnation.containsKey(peer.getIncarnation());
    }

    private ShardTransfer createTransfer(int shard, Member target) {
        return ShardTransfer.newBuilder()
                .setShard(shard)
                .setTargetNameHash(RendezvousHash.hashName(target.name()))
                .setViewVersion(membership.getView().version())
                .build();
    }

    private List<ShardTransfer> listValidTransfers() {
        return membership.getState().getTransfersList().stream()
                .filter(transfer -> !membership.getPlacement().isSuperseded(transfer))
                .toList();
    }

    /** Beyond the limit, the shards of the oldest transfers return to the owners that their hashes select. */
    private void addTransfers(PlacementState.Builder state, List<ShardTransfer> newTransfers, boolean isRelief) {
        List<ShardTransfer> transfers = new ArrayList<>(listValidTransfers());
        int maxCount = isRelief ? MAX_RELIEF_TRANSFERS : Math.max(MAX_TRANSFERS, transfers.size());
        transfers.addAll(newTransfers);
        state.clearTransfers()
                .addAllTransfers(transfers.subList(Math.max(0, transfers.size() - maxCount), transfers.size()));
        if (!isRelief) return;
        saturationHoldEndNanos = context.getNanos() + SATURATION_HOLD_NANOS;
        reliefHoldEndNanos = context.getNanos() + RELIEF_HOLD_NANOS;
    }
}
