package io.fenceq.store.raft.consensus.election;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.store.raft.consensus.AdaptiveTimeout;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class ElectionPolicyTest {
    private static final long SECOND_NANOS = 1_000_000_000;

    private final Set<String> connectedPeers = new HashSet<>();
    private final ElectionPolicy first = new ElectionPolicy("a", connectedPeers::contains, () -> 0, 0);
    private final ElectionPolicy second = new ElectionPolicy("b", connectedPeers::contains, () -> 0, 0);
    private final long nowNanos = System.nanoTime();

    @Test
    void shortensTheTimeoutOnlyWhileTheLeaderIsDisconnected() {
        first.recordLeader("c");
        assertTrue(first.getTimeoutMillis(0) < ElectionPolicy.SILENT_LEADER_TIMEOUT_MILLIS);
        connectedPeers.add("c");
        assertEquals(ElectionPolicy.SILENT_LEADER_TIMEOUT_MILLIS, first.getTimeoutMillis(0));
        first.recordLeader("a");
        assertEquals(ElectionPolicy.SILENT_LEADER_TIMEOUT_MILLIS, first.getTimeoutMillis(0));
    }

    @Test
    void electsAtOnceOnlyIfTheLeaderHasClosedItsConnection() {
        connectedPeers.addAll(Set.of("b", "c"));
        first.recordLeader("c");
        assertFalse(first.recordDisconnect("b"));

        assertTrue(first.recordDisconnect("c"));
        assertEquals(0, first.getTimeoutMillis(0));

        first.recordCandidate("b", 2);
        assertEquals(ElectionPolicy.SILENT_LEADER_TIMEOUT_MILLIS, first.getTimeoutMillis(0));
    }

    @Test
    void usesTheShortTimeoutOnlyWhileAnotherPeerIsPunctual() {
        long startMillis = AdaptiveTimeout.MIN_HOLD_MILLIS;
        connectedPeers.add("c");
        first.recordLeader("c");
        first.recordRequest("b", startMillis);
        assertEquals(ElectionPolicy.SHORT_TIMEOUT_MILLIS, first.getTimeoutMillis(startMillis + 100));

        // After a pause of this process, the election timer can run before or after the next request.
        assertEquals(ElectionPolicy.SILENT_LEADER_TIMEOUT_MILLIS, first.getTimeoutMillis(startMillis + 500));
        first.recordRequest("b", startMillis + 500);
        assertEquals(ElectionPolicy.SILENT_LEADER_TIMEOUT_MILLIS, first.getTimeoutMillis(startMillis + 500));
    }

    @Test
    void backsOffFromTheSecondElectionUntilThereIsALeader() {
        first.recordCandidate("a", 5);
        first.recordCandidate("b", 5);
        assertEquals(0, first.getBackoffMillis());
        first.recordCandidate("a", 6);
        assertTrue(first.getTimeoutMillis(0) > ElectionPolicy.SILENT_LEADER_TIMEOUT_MILLIS);
        first.recordLeader("b");
        assertEquals(0, first.getBackoffMillis());
    }

    @Test
    void letsOnlyOneOfTwoSimultaneousCandidatesProceed() {
        assertTrue(first.admitPreVote("a", 0, nowNanos));
        assertTrue(second.admitPreVote("b", 0, nowNanos));

        assertFalse(first.admitPreVote("b", 0, nowNanos));
        assertTrue(second.admitPreVote("a", 0, nowNanos));
        assertFalse(second.admitPreVote("b", 0, nowNanos));
    }

    @Test
    void neverDelaysACandidateWithALongerLog() {
        assertTrue(first.admitPreVote("a", 0, nowNanos));
        assertTrue(first.admitPreVote("b", 1, nowNanos));
    }

    @Test
    void campaignsWhenTheFavoredCandidateDoesNotWin() {
        assertTrue(second.admitPreVote("a", 0, nowNanos));
        assertFalse(second.admitPreVote("b", 0, nowNanos));
        assertTrue(second.admitPreVote("a", 0, nowNanos + SECOND_NANOS / 2));
        assertTrue(second.admitPreVote("b", 0, nowNanos + SECOND_NANOS / 2));
    }
}
