package io.fenceq.core.membership;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.math.IntMath;
import io.fenceq.core.membership.RendezvousHash.Candidate;
import io.fenceq.core.proto.ShardTransfer;
import io.fenceq.store.Member;
import io.fenceq.store.StoreLayout;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The owner of each shard. It is immutable and a function of the members and the layout alone, so brokers with equal views agree.
 *
 * <p>A shard belongs to the target of its latest transfer, or else to the broker that its hash selects. If that broker
 * withholds the shard's step, the shard is placed as if no joining or stopping broker were there. See
 * journal/placement.md.
 */
public final class Placement {
    /** A broker takes its shards, and hands them over, in up to this many steps. */
    static final int STEP_COUNT = 16;

    private static final int MAX_MEAN_WITNESS_COUNT = 16;

    static final Placement EMPTY = new Placement(List.of(), new StoreLayout(0, 1, List.of()), null);

    /** What follows from one member alone. The next placement reuses it if the member has not changed. */
    private record Entry(Peer peer, Candidate candidate, List<OwnerThread> threads) {
        static Entry of(Member member, StoreLayout layout) {
            Peer peer = Peer.decode(member);
            return new Entry(peer, Candidate.of(peer, layout.groupCount()), peer.listOwnerThreads());
        }
    }

    /** All members, sorted by name. */
    final List<Peer> peers;

    /** The members that may have shards, sorted by name. */
    final List<Peer> candidates;

    /** The first owner of each member in standby. */
    final List<OwnerThread> standbyOwners;

    private final StoreLayout layout;
    private final Set<Long> excludedIncarnations;
    private final Set<Long> drainedIncarnations;
    private final Map<Integer, ShardTransfer> latestTransfersByShard = new HashMap<>();
    // The hash costs shards times brokers, and most views change only a placement state.
    private final Map<List<Candidate>, int[]> ownerIndexesByCandidates = new HashMap<>();
    private final Long2ObjectMap<Entry> entriesByIncarnation;
    private final OwnerThread[] ownersByShard;

    /** {@code previous} has equal locations. */
    private Placement(List<Member> members, StoreLayout layout, @Nullable Placement previous) {
        int shardCount = layout.getShardCount();
        this.layout = layout;
        Map<List<Candidate>, int[]> knownOwnerIndexes = previous == null ? Map.of() : previous.ownerIndexesByCandidates;
        entriesByIncarnation = new Long2ObjectOpenHashMap<>(members.size());
        List<Peer> decodedPeers = new ArrayList<>(members.size());
        for (Member member : members) {
            Entry entry = previous == null ? null : previous.entriesByIncarnation.get(member.incarnation());
            if (entry == null || !entry.peer.member().equals(member)) entry = Entry.of(member, layout);
            entriesByIncarnation.put(member.incarnation(), entry);
            decodedPeers.add(entry.peer);
        }
        peers = decodedPeers;
        for (Peer peer : peers) {
            for (ShardTransfer transfer : peer.state().getTransfersList()) {
                latestTransfersByShard.merge(
                        transfer.getShard(), transfer, (a, b) -> b.getViewVersion() > a.getViewVersion() ? b : a);
            }
        }
        standbyOwners = peers.stream()
                .filter(peer -> peer.state().getIsInStandby())
                .map(peer -> new OwnerThread(peer.member(), 0))
                .toList();
        List<Peer> active = filterUnlessEmpty(peers, peer -> !peer.member().isDraining());
        Set<Long> excluded = BrokenLinks.selectExcludedPeers(active);
        excludedIncarnations = excluded;
        List<Peer> connected = filterUnlessEmpty(active, peer -> !excluded.contains(peer.getIncarnation()));
        Set<Long> drained = SlowBrokers.selectDrainedPeers(connected);
        drainedIncarnations = drained;
        candidates = filterUnlessEmpty(connected, peer -> !drained.contains(peer.getIncarnation()));
        ownersByShard = new OwnerThread[peers.isEmpty() ? 0 : shardCount];
        if (peers.isEmpty()) return;

        Peer[] owners = assignShards(candidates, knownOwnerIndexes);
        List<Peer> settled = filterUnlessEmpty(candidates, peer -> peer.state().getWithheldStepCount() == 0);
        Peer[] substitutes = settled.size() == candidates.size() ? owners : assignShards(settled, knownOwnerIndexes);
        for (int shard = 0; shard < shardCount; shard++) {
            boolean isWithheld = getStep(shard) < owners[shard].state().getWithheldStepCount();
            if (isWithheld) owners[shard] = substitutes[shard];
        }
        avoidUnreachableGroups(owners, layout, knownOwnerIndexes);
        for (int shard = 0; shard < shardCount; shard++) {
            List<OwnerThread> threads = listOwnerThreads(owners[shard].member());
            ownersByShard[shard] = threads.get(getThreadIndex(shard, layout, threads.size()));
        }
    }

    /** Returns the placement of {@code members}. It equals that of any other instance, but may be faster. */
    Placement computeNext(List<Member> members, StoreLayout layout) {
        boolean hasEqualLocations =
                layout.locations().equals(this.layout.locations()) && layout.groupCount() == this.layout.groupCount();
        return new Placement(members, layout, hasEqualLocations ? this : null);
    }

    /** Returns null if there are no members. */
    public @Nullable Member getOwner(int shard) {
        return ownersByShard.length == 0 ? null : ownersByShard[shard].member();
    }

    /** Returns null if there are no members. Within one broker, a shard always has the same thread. */
    @Nullable
    OwnerThread getOwnerThread(int shard) {
        return ownersByShard.length == 0 ? null : ownersByShard[shard];
    }

    List<OwnerThread> listOwnerThreads(Member member) {
        Entry entry = entriesByIncarnation.get(member.incarnation());
        return entry == null ? List.of() : entry.threads;
    }

    /**
     * Returns whether a broker in standby waits for a link from the broker {@code incarnation}. These witnesses are all others
     * among up to 16 brokers, which keep their links. Otherwise they are 8 to 16 serving ones on average, which change only when the cluster's size doubles or halves.
     */
    boolean isWitness(long incarnation, long standbyIncarnation) {
        int stride = IntMath.ceilingPowerOfTwo(
                Math.max(1, IntMath.divide(peers.size(), MAX_MEAN_WITNESS_COUNT, RoundingMode.UP)));
        Entry witness = entriesByIncarnation.get(incarnation);
        return (stride == 1 || (witness != null && !witness.peer.member().isDraining()))
                && incarnation != standbyIncarnation
                && HashCommon.murmurHash3(incarnation - standbyIncarnation) % stride == 0;
    }

    /** Returns whether a member has no shards because of broken links. */
    public boolean isExcluded(long incarnation) {
        return excludedIncarnations.contains(incarnation);
    }

    /** Returns whether a member has no shards because it is slow. */
    public boolean isDrainedAsSlow(long incarnation) {
        return drainedIncarnations.contains(incarnation);
    }

    /** Returns whether a slow member may have shards, because too many are slow. */
    public boolean hasSlowCandidate() {
        return candidates.stream()
                .anyMatch(peer -> !peer.state().getSlowReason().isEmpty());
    }

    /** Returns why {@code member} is slow, or an empty string. */
    public static String getSlowReason(Member member) {
        return Peer.decode(member).state().getSlowReason();
    }

    List<OwnerThread> listOwners() {
        return List.of(ownersByShard);
    }

    /** Returns the incarnations of the members that have gained or lost a shard since {@code previous}. */
    Set<Long> listChangedOwners(Placement previous) {
        Set<Long> incarnations = new HashSet<>();
        for (int shard = 0; shard < Math.min(ownersByShard.length, previous.ownersByShard.length); shard++) {
            long owner = ownersByShard[shard].member().incarnation();
            long previousOwner = previous.ownersByShard[shard].member().incarnation();
            if (owner != previousOwner) Collections.addAll(incarnations, owner, previousOwner);
        }
        return incarnations;
    }

    boolean isSuperseded(ShardTransfer transfer) {
        return latestTransfersByShard
                        .getOrDefault(transfer.getShard(), transfer)
                        .getViewVersion()
                > transfer.getViewVersion();
    }

    /** Consecutive shards of one store group have different threads. */
    static int getThreadIndex(int shard, StoreLayout layout, int threadCount) {
        return shard / layout.initialGroupCount() % threadCount;
    }

    /** Consecutive shards have different steps, because the partitions of a busy group are consecutive. */
    private static int getStep(int shard) {
        return shard % STEP_COUNT;
    }

    /**
     * Takes the shards of a store group from the brokers that cannot reach it. If none can, the group itself has
     * failed, and its shards stay.
     */
    private void avoidUnreachableGroups(
            Peer[] owners, StoreLayout layout, Map<List<Candidate>, int[]> knownOwnerIndexes) {
        SetMultimap<Integer, Long> reportersByGroup = HashMultimap.create();
        for (Peer peer : candidates) {
            for (int group : peer.state().getUnreachableGroupsList())
                reportersByGroup.put(group, peer.getIncarnation());
        }
        reportersByGroup.asMap().forEach((group, reporters) -> {
            if (reporters.size() == candidates.size()) return;
            Peer[] substitutes = assignShards(
                    filterUnlessEmpty(candidates, peer -> !reporters.contains(peer.getIncarnation())),
                    knownOwnerIndexes);
            for (int shard = 0; shard < ownersByShard.length; shard++) {
                if (layout.getGroup(shard) == group && reporters.contains(owners[shard].getIncarnation())) {
                    owners[shard] = substitutes[shard];
                }
            }
        });
    }

    private Peer[] assignShards(List<Peer> eligiblePeers, Map<List<Candidate>, int[]> knownOwnerIndexes) {
        List<Peer> peers = PreferredZones.selectPeers(eligiblePeers);
        List<Candidate> hashInputs = peers.stream()
                .map(peer -> entriesByIncarnation.get(peer.getIncarnation()).candidate)
                .toList();
        int[] ownerIndexes = ownerIndexesByCandidates.computeIfAbsent(hashInputs, key -> {
            int[] known = knownOwnerIndexes.get(key);
            return known != null ? known : RendezvousHash.assignShards(key, layout);
        });
        Peer[] owners = new Peer[ownersByShard.length];
        Arrays.setAll(owners, shard -> peers.get(ownerIndexes[shard]));
        if (latestTransfersByShard.isEmpty()) return owners;
        Long2ObjectMap<Peer> peersByNameHash = new Long2ObjectOpenHashMap<>(peers.size());
        for (int index = 0; index < peers.size(); index++)
            peersByNameHash.put(hashInputs.get(index).nameHash(), peers.get(index));
        latestTransfersByShard.forEach((shard, transfer) -> {
            if (shard >= 0 && shard < owners.length)
                owners[shard] = peersByNameHash.getOrDefault(transfer.getTargetNameHash(), owners[shard]);
        });
        return owners;
    }

    private static List<Peer> filterUnlessEmpty(List<Peer> peers, Predicate<Peer> predicate) {
        List<Peer> matches = peers.stream().filter(predicate).toList();
        return matches.isEmpty() ? peers : matches;
    }
}
