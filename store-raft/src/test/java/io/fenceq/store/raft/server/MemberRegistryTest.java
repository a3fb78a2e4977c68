package io.fenceq.store.raft.server;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.store.Member;
import io.fenceq.store.raft.rpc.Heartbeat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemberRegistryTest implements MemberRegistry.Listener {
    private final MemberRegistry registry = new MemberRegistry(this, 0);
    private long nowMillis;
    private int removalCount;

    @ParameterizedTest
    @CsvSource({"32, 10", "64, 3"})
    void stopsRemovingLateMembersOfALargeCluster(int memberCount, int expectedRemovalCount) {
        sendHeartbeats(memberCount, -1, 1_000);
        for (int index = 0; index < 10; index++) {
            sendHeartbeats(memberCount, index, 3_000);
            sendHeartbeats(memberCount, -1, 1_000);
        }
        assertEquals(expectedRemovalCount, removalCount);

        sendHeartbeats(memberCount, -1, FalseRemovals.WINDOW_MILLIS);
        sendHeartbeats(memberCount, 0, Heartbeat.SILENCE_TIMEOUT_MILLIS);
        assertEquals(expectedRemovalCount + 1, removalCount);
    }

    @Test
    void stopsRemovingMembersOfASmallClusterThatReturnSoon() {
        sendHeartbeats(3, -1, 1_000);
        for (int index = 0; index < 10; index++) {
            sendHeartbeats(3, index % 3, 1_800);
            sendHeartbeats(3, -1, 3_000);
        }
        assertEquals(2, removalCount);

        sendHeartbeats(3, 0, 2 * Heartbeat.SILENCE_TIMEOUT_MILLIS);
        assertEquals(3, removalCount);
    }

    @Test
    void countsOverlappingAbsencesInASmallClusterOnce() {
        sendHeartbeats(3, -1, 1_000);
        sendHeartbeats(/* memberCount= */ 0, -1, 3_000);
        sendHeartbeats(3, -1, 1_000);
        assertEquals(3, removalCount);

        sendHeartbeats(3, 0, Heartbeat.SILENCE_TIMEOUT_MILLIS);
        assertEquals(4, removalCount);
    }

    @Override
    public void onMemberUpdated(Member previous, Member member) {}

    @Override
    public void onMemberRemoved(Member member, String reason) {
        removalCount++;
    }

    private void sendHeartbeats(int memberCount, int silentIndex, long durationMillis) {
        for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; ) {
            nowMillis += Heartbeat.INTERVAL_MILLIS;
            for (int index = 0; index < memberCount; index++) {
                var heartbeat =
                        new Heartbeat(new Member("broker-" + index, index, "", "", false), 0, 0, 0, false, false, 0);
                if (index != silentIndex) registry.recordHeartbeat(null, -nowMillis, heartbeat, nowMillis);
            }
            registry.expireMembers(nowMillis);
        }
    }
}
