package io.fenceq.store.raft.server;

import static io.fenceq.store.raft.consensus.AdaptiveTimeout.MIN_HOLD_MILLIS;
import static io.fenceq.store.raft.rpc.Heartbeat.SILENCE_TIMEOUT_MILLIS;
import static io.fenceq.store.raft.server.MemberRegistry.SHORT_TIMEOUT_MILLIS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.fenceq.store.Member;
import io.fenceq.store.MembershipView;
import io.fenceq.store.raft.rpc.Heartbeat;
import io.fenceq.store.raft.rpc.Members;
import io.fenceq.store.raft.rpc.NodeState;
import io.fenceq.store.raft.rpc.ViewUpdate;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipServiceTest {
    private static final long HEARTBEAT_INTERVAL_MILLIS = 200;

    private final Broker first = new Broker("first");
    private final Broker second = new Broker("second");
    private final Broker third = new Broker("third");
    private long nowMillis = -5_000;
    private MembershipService service = new MembershipService(nowMillis);

    @Test
    void publishesNothingUntilTheGracePeriodEnds() {
        service.setLeaderTerm(1, nowMillis);
        advanceTime(SILENCE_TIMEOUT_MILLIS - MembershipService.TICK_MILLIS, first);
        assertEquals(List.of(), first.updates);
        assertEquals(0, first.confirmationCount);

        advanceTime(MembershipService.TICK_MILLIS, first);
        assertEquals(List.of(first.member), first.getLastUpdate().updatedMembers());
        assertEquals(1, first.confirmationCount);
    }

    @Test
    void sendsAllBrokersOneCompressedEncodingOfAWholeView() {
        Broker[] brokers = new Broker[200];
        for (int index = 0; index < brokers.length; index++) brokers[index] = new Broker("broker-" + index);
        service.setLeaderTerm(1, nowMillis);
        advanceTime(SILENCE_TIMEOUT_MILLIS, brokers);

        for (Broker broker : brokers) assertSame(brokers[0].lastEncodedUpdate, broker.lastEncodedUpdate);
        List<Member> members = brokers[0].getLastUpdate().updatedMembers();
        assertEquals(brokers.length, members.size());
        int encodedBytes = brokers[0].lastEncodedUpdate.length;
        int nameBytes =
                members.stream().mapToInt(member -> member.name().length()).sum();
        assertTrue(encodedBytes < nameBytes, "encodedBytes=" + encodedBytes + ", nameBytes=" + nameBytes);
    }

    @Test
    void publishesANewLayoutAsAViewAndSendsItToNewMembers() {
        startWithMembers(first);
        long previousVersion = first.getLastUpdate().version();
        ByteString layout = ByteString.copyFromUtf8("layout");

        service.setLayout(layout);
        service.publishChanges(nowMillis);
        assertEquals(
                new ViewUpdate(previousVersion + 1, Members.computeDigest(first.member), List.of(), List.of(), layout),
                first.getLastUpdate());

        advanceTime(HEARTBEAT_INTERVAL_MILLIS, first, second);
        assertEquals(layout, second.updates.get(0).layout());
        assertEquals(ByteString.EMPTY, first.getLastUpdate().layout());
        assertEquals(
                Members.computeDigest(first.member) + ViewUpdate.computeDigest(layout),
                first.getLastUpdate().baseDigest());
    }

    @Test
    void newLeaderPublishesAHigherVersionOnceThePreviousMembersHaveReturned() {
        startWithMembers(first, second);
        long previousVersion = first.getLastUpdate().version();
        long digest = Members.computeDigest(first.member) + Members.computeDigest(second.member);
        first.updates.clear();

        service = new MembershipService(nowMillis);
        service.setLeaderTerm(2, nowMillis);
        service.handleHeartbeat(
                first, 1, new Heartbeat(first.member, previousVersion, digest, 2, false, false, 0), nowMillis);
        service.publishChanges(nowMillis);
        assertEquals(List.of(), first.updates);

        service.handleHeartbeat(
                second, 1, new Heartbeat(second.member, previousVersion, digest, 2, false, false, 0), nowMillis);
        service.publishChanges(nowMillis);
        ViewUpdate update = first.getLastUpdate();
        assertEquals(new ViewUpdate(update.version(), digest, List.of(), List.of()), update);
        assertTrue(update.version() > previousVersion);
    }

    @ParameterizedTest
    @CsvSource({"2, true", "3, false"})
    void newLeaderPublishesAtOnceOnlyIfEveryMissingMemberHasDisconnected(
            int previousMemberCount, boolean isViewExpected) {
        advanceTime(2 * SILENCE_TIMEOUT_MILLIS, first, second);
        service.handleHeartbeat(
                first, 1, new Heartbeat(first.member, 1, 99, previousMemberCount, false, false, 0), nowMillis);
        service.handleDisconnect(second, nowMillis);

        service.setLeaderTerm(2, nowMillis);
        service.publishChanges(nowMillis);

        assertEquals(
                isViewExpected ? List.of(List.of(first.member)) : List.of(),
                first.updates.stream().map(ViewUpdate::updatedMembers).toList());
    }

    @ParameterizedTest
    @CsvSource({"2, true", "3, false"})
    void newLeaderCountsAReconnectedMemberOnceAndAsPresent(int previousMemberCount, boolean isViewExpected) {
        Broker reconnected = new Broker("second");
        for (Broker broker : List.of(first, second, reconnected)) broker.viewMemberCount = previousMemberCount;
        advanceTime(2 * SILENCE_TIMEOUT_MILLIS, first, second);
        service.handleDisconnect(second, nowMillis);
        sendHeartbeat(reconnected);

        service.setLeaderTerm(2, nowMillis);
        service.publishChanges(nowMillis);

        assertEquals(
                isViewExpected ? List.of(2) : List.of(),
                first.updates.stream()
                        .map(update -> update.updatedMembers().size())
                        .toList());
    }

    @Test
    void newLeaderWaitsIfItHasLostMostMembers() {
        advanceTime(2 * SILENCE_TIMEOUT_MILLIS, first, second, third);
        service.handleHeartbeat(first, 1, new Heartbeat(first.member, 1, 99, 3, false, false, 0), nowMillis);
        service.handleDisconnect(second, nowMillis);
        service.handleDisconnect(third, nowMillis);

        service.setLeaderTerm(2, nowMillis);
        service.publishChanges(nowMillis);

        assertEquals(List.of(), first.updates);
    }

    @Test
    void newLeaderCountsSilenceFromBeforeItsElection() {
        first.viewMemberCount = 2;
        second.viewMemberCount = 2;
        advanceTime(2 * MIN_HOLD_MILLIS, first, second);
        sendHeartbeat(second);
        advanceTime(SHORT_TIMEOUT_MILLIS - 2 * MembershipService.TICK_MILLIS, first);

        service.setLeaderTerm(2, nowMillis);
        advanceTime(MembershipService.TICK_MILLIS, first);
        assertEquals(2, first.getLastUpdate().updatedMembers().size());

        advanceTime(MembershipService.TICK_MILLIS, first);
        assertEquals(List.of("second"), first.getLastUpdate().removedNames());
    }

    @ParameterizedTest
    @ValueSource(strings = {"late heartbeat", "removal", "own pause"})
    void usesTheLongTimeoutAfterASignOfOverload(String sign) {
        startWithMembers(first, second, third);
        advanceTime(2 * MIN_HOLD_MILLIS, first, second, third);
        switch (sign) {
            case "late heartbeat" -> advanceTime(HEARTBEAT_INTERVAL_MILLIS, first, second);
            case "removal" -> service.handleDisconnect(third, nowMillis);
            default -> nowMillis += HEARTBEAT_INTERVAL_MILLIS;
        }
        advanceTime(MembershipService.TICK_MILLIS, first, second, third);
        first.updates.clear();

        advanceTime(SILENCE_TIMEOUT_MILLIS - MembershipService.TICK_MILLIS, first, third);

        assertEquals(List.of(), first.updates);
    }

    @Test
    void waitsTwiceAsLongIfMostMembersAreSilent() {
        startWithMembers(first, second, third);
        advanceTime(2 * MIN_HOLD_MILLIS, first, second, third);
        sendHeartbeat(third);
        first.updates.clear();

        advanceTime(2 * SILENCE_TIMEOUT_MILLIS - HEARTBEAT_INTERVAL_MILLIS, first);
        assertEquals(List.of(), first.updates);

        advanceTime(HEARTBEAT_INTERVAL_MILLIS, first);
        assertEquals(
                List.of("second", "third"),
                first.updates.stream()
                        .flatMap(update -> update.removedNames().stream())
                        .toList());
    }

    @Test
    void raisesTheVersionWhenLeadershipResumesInTheSameTerm() {
        startWithMembers(first);
        long previousVersion = first.getLastUpdate().version();
        service.setLeaderTerm(NodeState.NOT_LEADER, nowMillis);
        startWithMembers(second);
        assertTrue(second.getLastUpdate().version() > previousVersion);
    }

    @Test
    void removesADisconnectedMemberAtOnce() {
        startWithMembers(first, second);
        service.handleDisconnect(second, nowMillis);
        service.publishChanges(nowMillis);
        assertEquals(List.of("second"), first.getLastUpdate().removedNames());
    }

    @Test
    void ignoresTheLateHeartbeatsAndTheEndOfAReplacedConnection() {
        startWithMembers(first, second);
        first.updates.clear();
        Broker replacedConnection = new Broker("second");
        var heartbeat = new Heartbeat(second.member, 0, ViewUpdate.EMPTY_DIGEST, 0, false, false, 0);

        service.handleHeartbeat(second, -9, heartbeat, nowMillis);
        service.handleHeartbeat(replacedConnection, -8, heartbeat, nowMillis);
        service.handleDisconnect(replacedConnection, nowMillis);
        service.publishChanges(nowMillis);

        assertEquals(List.of(), first.updates);
    }

    @Test
    void readmitsARemovedMemberOnlyAfterItHasLearnedOfItsRemoval() {
        startWithMembers(first, second);
        long oldVersion = second.getLastUpdate().version();
        service.handleDisconnect(second, nowMillis);
        service.publishChanges(nowMillis);
        first.updates.clear();

        service.handleHeartbeat(second, 1, new Heartbeat(second.member, oldVersion, 99, 2, false, true, 0), nowMillis);
        service.publishChanges(nowMillis);
        assertEquals(List.of(), first.updates);
        assertEquals(List.of(first.member), second.getLastUpdate().updatedMembers());

        sendHeartbeat(second);
        service.publishChanges(nowMillis);
        assertEquals(List.of(second.member), first.getLastUpdate().updatedMembers());
    }

    @Test
    void keepsTheLaterOfTwoLiveProcessesWithOneName() {
        startWithMembers(first, second);
        Broker duplicate = new Broker("second", 2);
        advanceTime(HEARTBEAT_INTERVAL_MILLIS, first, duplicate);
        assertEquals(List.of(duplicate.member), first.getLastUpdate().updatedMembers());
        first.updates.clear();
        second.isInView = true;
        duplicate.isInView = true;

        for (int round = 0; round < 10; round++) {
            advanceTime(HEARTBEAT_INTERVAL_MILLIS / 2, first, second);
            advanceTime(HEARTBEAT_INTERVAL_MILLIS / 2, duplicate);
        }

        assertEquals(0, first.updates.size(), "view changes");

        service.handleDisconnect(duplicate, nowMillis);
        second.isInView = false;
        advanceTime(HEARTBEAT_INTERVAL_MILLIS, first, second);
        assertEquals(List.of(second.member), first.getLastUpdate().updatedMembers());
    }

    @Test
    void removesASilentMemberAfterTheTimeout() {
        startWithMembers(first, second);
        sendHeartbeat(second);
        advanceTime(SILENCE_TIMEOUT_MILLIS - MembershipService.TICK_MILLIS, first);
        assertEquals(List.of(), first.getLastUpdate().removedNames());
        advanceTime(MembershipService.TICK_MILLIS, first);
        assertEquals(List.of("second"), first.getLastUpdate().removedNames());
    }

    @Test
    void removesNoLiveMemberAfterItsOwnPause() {
        startWithMembers(first, second);
        first.updates.clear();
        nowMillis += 10_000;
        service.handleDisconnect(second, nowMillis);
        advanceTime(HEARTBEAT_INTERVAL_MILLIS);
        advanceTime(3 * SILENCE_TIMEOUT_MILLIS, first, new Broker("second"));
        assertEquals(List.of(), first.updates);
    }

    @Test
    void removesADeadMemberAfterItsOwnPause() {
        startWithMembers(first, second);
        nowMillis += 10_000;
        service.handleDisconnect(second, nowMillis);
        advanceTime(SILENCE_TIMEOUT_MILLIS, first);
        assertEquals(List.of("second"), first.getLastUpdate().removedNames());
    }

    @Test
    void deposedLeaderConfirmsNoHeartbeat() {
        startWithMembers(first);
        first.confirmationCount = 0;
        service.setLeaderTerm(NodeState.NOT_LEADER, nowMillis);
        advanceTime(2 * SILENCE_TIMEOUT_MILLIS, first);
        assertEquals(0, first.confirmationCount);
    }

    @Test
    void sendsEachSubscriberOneSingleMemberDeltaPerJoin() {
        Broker[] brokers = createBrokers("broker-", 1_000);
        startWithMembers(brokers);
        for (Broker broker : brokers) broker.updates.clear();

        sendHeartbeat(first);
        advanceTime(2 * HEARTBEAT_INTERVAL_MILLIS, brokers);
        for (Broker broker : brokers) {
            assertEquals(1, broker.updates.size());
            assertEquals(List.of(first.member), broker.getLastUpdate().updatedMembers());
        }
        assertEquals(1_001, first.getLastUpdate().updatedMembers().size());
    }

    @Test
    void combinesABurstOfJoinsIntoFewDeltas() {
        Broker[] brokers = createBrokers("broker-", 400);
        startWithMembers(brokers);
        brokers[0].updates.clear();
        Broker[] joiners = createBrokers("joiner-", 100);
        for (Broker joiner : joiners) {
            nowMillis++;
            sendHeartbeat(joiner);
            service.publishChanges(nowMillis);
        }
        advanceTime(HEARTBEAT_INTERVAL_MILLIS, brokers);
        assertEquals(2, brokers[0].updates.size());
        assertEquals(
                100,
                brokers[0].updates.stream()
                        .mapToInt(update -> update.updatedMembers().size())
                        .sum());
        for (Broker joiner : joiners)
            assertEquals(
                    brokers[0].getLastUpdate().version(), joiner.getLastUpdate().version());
    }

    @Test
    void toleratesLongerSilenceInALargeCluster() {
        Broker[] brokers = createBrokers("broker-", 600);
        startWithMembers(brokers);
        Broker[] others = Arrays.copyOf(brokers, 599);
        sendHeartbeat(brokers[599]);
        advanceTime(2 * SILENCE_TIMEOUT_MILLIS - MembershipService.TICK_MILLIS, others);
        assertEquals(List.of(), brokers[0].getLastUpdate().removedNames());
        advanceTime(MembershipService.TICK_MILLIS, others);
        assertEquals(List.of("broker-599"), brokers[0].getLastUpdate().removedNames());
    }

    @Test
    void sendsTheWholeViewToASubscriberThatMissedADelta() {
        startWithMembers(first, second);
        first.updates.clear();
        service.handleHeartbeat(first, 1, new Heartbeat(first.member, 1, 99, 2, true, false, 0), nowMillis);
        service.publishChanges(nowMillis);
        assertEquals(ViewUpdate.EMPTY_DIGEST, first.getLastUpdate().baseDigest());
        assertEquals(2, first.getLastUpdate().updatedMembers().size());
    }

    @ParameterizedTest
    @CsvSource({"500, true", "10, false"})
    void keepsAMemberWithoutHeartbeatsOnlyWhileASlowRequestArrives(long requestAgeMillis, boolean isKept) {
        startWithMembers(first, second);
        for (int index = 0; index < 20; index++) {
            service.handleRequestBytes(second, "second", nowMillis - requestAgeMillis, nowMillis);
            advanceTime(HEARTBEAT_INTERVAL_MILLIS, first);
        }
        assertEquals(isKept, first.getLastUpdate().removedNames().isEmpty());

        advanceTime(SILENCE_TIMEOUT_MILLIS - HEARTBEAT_INTERVAL_MILLIS, first);
        assertEquals(List.of("second"), first.getLastUpdate().removedNames());
    }

    private void startWithMembers(Broker... brokers) {
        service.setLeaderTerm(1, nowMillis);
        advanceTime(SILENCE_TIMEOUT_MILLIS * MembershipView.getHeartbeatFactor(brokers.length), brokers);
    }

    private static Broker[] createBrokers(String prefix, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> new Broker(prefix + index))
                .toArray(Broker[]::new);
    }

    private void advanceTime(long durationMillis, Broker... liveBrokers) {
        for (long elapsed = 0; elapsed < durationMillis; elapsed += MembershipService.TICK_MILLIS) {
            nowMillis += MembershipService.TICK_MILLIS;
            if (elapsed % HEARTBEAT_INTERVAL_MILLIS == 0) List.of(liveBrokers).forEach(this::sendHeartbeat);
            service.expireMembers(nowMillis);
            service.publishChanges(nowMillis);
        }
    }

    private void sendHeartbeat(Broker broker) {
        service.handleHeartbeat(
                broker,
                1,
                new Heartbeat(
                        broker.member,
                        Math.min(1, broker.viewMemberCount),
                        ViewUpdate.EMPTY_DIGEST,
                        broker.viewMemberCount,
                        false,
                        broker.isInView,
                        0),
                nowMillis);
    }

    private static final class Broker implements MembershipService.Subscriber {
        final Member member;
        final List<ViewUpdate> updates = new ArrayList<>();
        byte[] lastEncodedUpdate = {};
        int confirmationCount;
        int viewMemberCount;
        boolean isInView;

        Broker(String name) {
            this(name, 1);
        }

        Broker(String name, long incarnation) {
            member = new Member(name, incarnation, "127.0.0.1:1", "127.0.0.1:2", false);
        }

        ViewUpdate getLastUpdate() {
            return updates.get(updates.size() - 1);
        }

        @Override
        public boolean isConnected() {
            return true;
        }

        @Override
        public void sendViewUpdate(byte[] encodedUpdate) {
            lastEncodedUpdate = encodedUpdate;
            updates.add(ViewUpdate.decode(Unpooled.wrappedBuffer(encodedUpdate)));
        }

        @Override
        public void confirmHeartbeat(long requestId, long viewVersion) {
            confirmationCount++;
        }
    }
}
