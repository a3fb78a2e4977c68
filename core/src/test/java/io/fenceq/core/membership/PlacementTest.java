package io.fenceq.core.membership;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.HashMultiset;
import io.fenceq.core.proto.PlacementState;
import io.fenceq.core.proto.ShardTransfer;
import io.fenceq.store.Member;
import io.fenceq.store.StoreLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PlacementTest {
    private static final int SHARD_COUNT = 8192;

    @Test
    void boundsTheLoadOfEveryBroker() {
        var loads = HashMultiset.create(Arrays.asList(assignShards(createMembers(400, -1), SHARD_COUNT)));
        assertEquals(400, loads.elementSet().size());
        for (var load : loads.entrySet())
            assertTrue(load.getCount() <= Math.ceil(1.25 * SHARD_COUNT / 400), load.toString());
    }

    @Test
    void movesFewShardsBesidesThoseOfADrainingBroker() {
        Member[] before = assignShards(createMembers(400, -1), SHARD_COUNT);
        Member[] after = assignShards(createMembers(400, 7), SHARD_COUNT);
        long movedCount = IntStream.range(0, SHARD_COUNT)
                .filter(shard -> !before[shard].equals(after[shard]))
                .count();
        assertTrue(Arrays.stream(after).noneMatch(Member::isDraining));
        assertTrue(movedCount <= 2 * SHARD_COUNT / 400, "movedCount=" + movedCount);
    }

    @Test
    void movesAProportionalShareWhenEachBrokerHasFewShards() {
        int shardCount = 1024;
        Member[] before = assignShards(createMembers(400, -1), shardCount);
        long movedCount = 0;
        for (int drainingIndex = 0; drainingIndex < 400; drainingIndex++) {
            Member[] after = assignShards(createMembers(400, drainingIndex), shardCount);
            movedCount += IntStream.range(0, shardCount)
                    .filter(shard -> !before[shard].equals(after[shard]))
                    .count();
        }
        assertTrue(movedCount <= 1.4 * shardCount, "movedCount=" + movedCount);
    }

    @Test
    void assignsShardsToTheBrokersThatPreferTheirReplicaSet() {
        Member[] owners = assignShards(createMembersOfEightSets(-1), 1024);
        for (int shard = 0; shard < owners.length; shard++) assertEquals(shard % 8, owners[shard].incarnation() / 3);
    }

    @Test
    void boundsLoadAndMovesWhenABrokerWithAPreferenceDrains() {
        Member[] before = assignShards(createMembersOfEightSets(-1), 1024);
        long movedCount = 0;
        for (int drainingIndex = 0; drainingIndex < 24; drainingIndex++) {
            Member[] after = assignShards(createMembersOfEightSets(drainingIndex), 1024);
            for (var load : HashMultiset.create(Arrays.asList(after)).entrySet())
                assertTrue(load.getCount() <= Math.ceil(1.25 * 1024 / 23), load.toString());
            movedCount += IntStream.range(0, 1024)
                    .filter(shard -> !before[shard].equals(after[shard]))
                    .count();
        }
        assertTrue(movedCount <= 1.4 * 1024, "movedCount=" + movedCount);
    }

    private static List<Member> createMembersOfEightSets(int drainingIndex) {
        return createMembers(24, drainingIndex).stream()
                .map(member -> Peer.encode(
                        member,
                        member.isDraining(),
                        PlacementState.newBuilder()
                                .addNearGroups((int) member.incarnation() / 3)
                                .build()))
                .toList();
    }

    @Test
    void followsTheLatestTransferToAnActiveBroker() {
        List<Member> members = new ArrayList<>(createMembers(4, 3));
        Member[] hashed = assignShards(members, 8);
        setState(
                members,
                0,
                createTransfer(5, 1, 10)
                        .addAllTransfers(createTransfer(6, 3, 10).getTransfersList()));
        setState(members, 1, createTransfer(5, 2, 11));

        Member[] owners = assignShards(members, 8);
        assertEquals("broker-2", owners[5].name());
        assertEquals(hashed[6].name(), owners[6].name());
    }

    @Test
    void excludesTheBrokerThatOthersCannotReach() {
        List<Member> members = new ArrayList<>(createMembers(5, -1));
        for (int index : List.of(0, 4))
            setState(members, index, PlacementState.newBuilder().addUnreachableIncarnations(2));
        assertEquals(Set.of("broker-0", "broker-1", "broker-3", "broker-4"), listOwnerNames(members));
    }

    @Test
    void excludesTheBrokerThatReachesNoOther() {
        List<Member> members = new ArrayList<>(createMembers(4, -1));
        setState(members, 1, PlacementState.newBuilder().addAllUnreachableIncarnations(List.of(0L, 2L, 3L)));
        assertEquals(Set.of("broker-0", "broker-2", "broker-3"), listOwnerNames(members));
    }

    @Test
    void keepsOneBrokerWhenNoLinkWorks() {
        List<Member> members = new ArrayList<>(createMembers(4, -1));
        for (int index = 0; index < 4; index++) {
            setState(
                    members, index, PlacementState.newBuilder().addAllUnreachableIncarnations(List.of(0L, 1L, 2L, 3L)));
        }
        assertEquals(1, listOwnerNames(members).size());
    }

    @Test
    void keepsTheLargerSideOfAPartitionWhoseReportsAreTruncated() {
        List<Member> members = new ArrayList<>(createMembers(100, -1));
        for (int index = 0; index < 100; index++) {
            long firstIncarnation = index < 60 ? 60 : 0;
            setState(
                    members,
                    index,
                    PlacementState.newBuilder()
                            .addAllUnreachableIncarnations(LongStream.range(firstIncarnation, firstIncarnation + 32)
                                    .boxed()
                                    .toList())
                            .setIsCutOffFromMajority(index >= 60));
        }
        assertEquals(listOwnerNames(members.subList(0, 60)), listOwnerNames(members));
    }

    @Test
    void keepsShardsInTheFirstZoneWhileItHasHalfAsManyBrokersAsTheNext() {
        List<Member> members = createMembersWithZonePriorities(2, 2, 1, 1, 1, 0);
        assertEquals(Set.of("broker-0", "broker-1"), listOwnerNames(members));
        assertEquals(Set.of("broker-1"), listOwnerNames(members.subList(1, 4)));
        assertEquals(Set.of("broker-1", "broker-2", "broker-3", "broker-4"), listOwnerNames(members.subList(1, 6)));
        assertEquals(Set.of("broker-2", "broker-3", "broker-4"), listOwnerNames(members.subList(2, 6)));
    }

    @Test
    void returnsShardsToTheFirstZoneInSteps() {
        List<Member> members = createMembersWithZonePriorities(2, 1);
        setState(members, 0, PlacementState.newBuilder().setZonePriority(2).setWithheldStepCount(12));
        assertEquals(
                16,
                HashMultiset.create(Arrays.asList(assignShards(members, 64))).count(members.get(0)));
    }

    @Test
    void movesShardsToTheNextZoneWhileTheFirstIsSlow() {
        List<Member> members = createMembersWithZonePriorities(2, 1, 0);
        setState(members, 0, PlacementState.newBuilder().setZonePriority(2).setSlowReason("slow_disk"));
        assertEquals(Set.of("broker-1"), listOwnerNames(members));
    }

    private static List<Member> createMembersWithZonePriorities(int... priorities) {
        List<Member> members = new ArrayList<>(createMembers(priorities.length, -1));
        for (int index = 0; index < priorities.length; index++)
            setState(members, index, PlacementState.newBuilder().setZonePriority(priorities[index]));
        return members;
    }

    @Test
    void assignsShardsInProportionToCapacity() {
        List<Member> members = new ArrayList<>(createMembers(4, -1));
        int[] capacities = {1, 1, 2, 4};
        for (int index = 0; index < 4; index++)
            setState(members, index, PlacementState.newBuilder().setCapacity(capacities[index]));
        var loads = HashMultiset.create(Arrays.asList(assignShards(members, SHARD_COUNT)));
        for (int index = 0; index < 4; index++)
            assertEquals(capacities[index], 8.0 * loads.count(members.get(index)) / SHARD_COUNT, 0.15);
    }

    @Test
    void assignsTheCatalogToABrokerWithTheHighestCapacity() {
        for (int index = 0; index < 24; index++) {
            List<Member> members = new ArrayList<>(createMembersOfEightSets(-1));
            setState(members, index, PlacementState.newBuilder().setCapacity(2));
            assertEquals(members.get(index), assignShards(members, 1024)[0]);
        }
    }

    @Test
    void ignoresAMalformedState() {
        assertEquals(Set.of("a"), listOwnerNames(List.of(new Member("a", 1, "", "", false, "?"))));
    }

    private static Set<String> listOwnerNames(List<Member> members) {
        return Arrays.stream(assignShards(members, 64)).map(Member::name).collect(Collectors.toSet());
    }

    private static PlacementState.Builder createTransfer(int shard, int targetIndex, long viewVersion) {
        return PlacementState.newBuilder()
                .addTransfers(ShardTransfer.newBuilder()
                        .setShard(shard)
                        .setTargetNameHash(RendezvousHash.hashName("broker-" + targetIndex))
                        .setViewVersion(viewVersion));
    }

    private static void setState(List<Member> members, int index, PlacementState.Builder state) {
        members.set(index, Peer.encode(members.get(index), false, state.build()));
    }

    private static Member[] assignShards(List<Member> members, int shardCount) {
        return Placement.EMPTY
                .computeNext(
                        members,
                        new StoreLayout(
                                1,
                                8,
                                IntStream.range(0, shardCount)
                                        .mapToObj(shard -> shard % 8)
                                        .toList()))
                .listOwners()
                .stream()
                .map(OwnerThread::member)
                .toArray(Member[]::new);
    }

    private static List<Member> createMembers(int count, int drainingIndex) {
        return IntStream.range(0, count)
                .mapToObj(i -> new Member("broker-" + i, i, "", "", i == drainingIndex))
                .toList();
    }
}
