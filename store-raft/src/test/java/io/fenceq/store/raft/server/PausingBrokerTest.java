package io.fenceq.store.raft.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.fenceq.store.Member;
import io.fenceq.store.raft.rpc.Heartbeat;
import io.fenceq.store.raft.rpc.PauseForecast;
import java.lang.management.MemoryUsage;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A broker's {@link PauseForecast} and the store's {@link MemberRegistry}, with the pauses that journal/peak.md measured. */
class PausingBrokerTest {
    private static final int SEED_COUNT = 20;
    private static final long OLD_GENERATION_MEBIBYTES = 1_536;
    private static final long LIVE_MEBIBYTES = 550;

    /** The first row is half of the capacity. In the second, each pause is followed by a long iteration of the broker's thread. */
    @ParameterizedTest
    @CsvSource({"4000, 100, 40, 0", "1200, 270, 150, 700"})
    void keepsABusyBrokerThroughItsCollections(
            int intervalMillis, int maxYoungMillis, int maxPromotedMebibytes, int maxLagMillis) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            var withForecast = new Model(/* usesForecast= */ true);
            var withoutForecast = new Model(/* usesForecast= */ false);

            withForecast.runCollections(seed, intervalMillis, maxYoungMillis, maxPromotedMebibytes, maxLagMillis);
            withoutForecast.runCollections(seed, intervalMillis, maxYoungMillis, maxPromotedMebibytes, maxLagMillis);

            assertEquals(0, withForecast.removalCount, "seed=" + seed);
            assertNotEquals(0, withoutForecast.removalCount, "seed=" + seed);
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "300, 21000", "5000, 11000"})
    void keepsTheShortTimeoutOfABrokerWithoutRecentDelays(long pauseMillis, long punctualMillis) {
        var model = new Model(/* usesForecast= */ true);
        model.advanceTime(20_000, /* isPaused= */ false);
        model.advanceTime(pauseMillis, /* isPaused= */ true);
        model.advanceTime(punctualMillis, /* isPaused= */ false);
        int previousCount = model.removalCount;

        model.advanceTime(MemberRegistry.SHORT_TIMEOUT_MILLIS, /* isPaused= */ true);

        assertEquals(previousCount + 1, model.removalCount);
    }

    @Test
    void removesALateBrokerAfterABoundedTimeout() {
        var model = new Model(/* usesForecast= */ true);
        model.advanceTime(1_000, /* isPaused= */ false);
        model.advanceTime(900, /* isPaused= */ true);
        model.advanceTime(1_000, /* isPaused= */ false);

        model.advanceTime(3_900, /* isPaused= */ true);
        assertEquals(0, model.removalCount);
        model.advanceTime(300, /* isPaused= */ true);
        assertEquals(1, model.removalCount);
    }

    private static final class Model implements MemberRegistry.Listener, MembershipService.Subscriber {
        private static final long STEP_MILLIS = 10;

        private final boolean usesForecast;
        private final MemberRegistry registry = new MemberRegistry(this, 0);
        private long oldMebibytes = LIVE_MEBIBYTES;
        private final PauseForecast forecast = new PauseForecast(() ->
                new MemoryUsage(0, oldMebibytes << 20, OLD_GENERATION_MEBIBYTES << 20, OLD_GENERATION_MEBIBYTES << 20));
        private long nowMillis;
        private long nextHeartbeatMillis;
        int removalCount;

        Model(boolean usesForecast) {
            this.usesForecast = usesForecast;
        }

        void runCollections(
                int seed, int intervalMillis, int maxYoungMillis, int maxPromotedMebibytes, int maxLagMillis) {
            var random = new SplittableRandom(seed);
            while (nowMillis < 600_000) {
                advanceTime(random.nextInt(intervalMillis / 2, 2 * intervalMillis), /* isPaused= */ false);
                int promotedMebibytes = random.nextInt(maxPromotedMebibytes / 2, maxPromotedMebibytes);
                boolean isFull = oldMebibytes + promotedMebibytes > OLD_GENERATION_MEBIBYTES;
                int pauseMillis =
                        isFull ? random.nextInt(400, 1_000) : random.nextInt(maxYoungMillis / 2, maxYoungMillis);
                advanceTime(pauseMillis + random.nextInt(maxLagMillis + 1), /* isPaused= */ true);
                oldMebibytes = isFull ? LIVE_MEBIBYTES : oldMebibytes + promotedMebibytes;
            }
        }

        void advanceTime(long durationMillis, boolean isPaused) {
            for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += STEP_MILLIS) {
                nowMillis += STEP_MILLIS;
                if (!isPaused && nowMillis >= nextHeartbeatMillis) sendHeartbeat();
                registry.expireMembers(nowMillis);
            }
        }

        private void sendHeartbeat() {
            nextHeartbeatMillis = nowMillis + Heartbeat.INTERVAL_MILLIS;
            forecast.recordHeartbeat(nowMillis, Heartbeat.INTERVAL_MILLIS);
            int extraMillis = usesForecast ? forecast.getExtraTimeoutMillis() : 0;
            var member = new Member("broker", 1, "", "", false);
            registry.recordHeartbeat(this, 0, new Heartbeat(member, 0, 0, 0, false, false, extraMillis), nowMillis);
        }

        @Override
        public void onMemberRemoved(Member member, String reason) {
            removalCount++;
        }

        @Override
        public void onMemberUpdated(@Nullable Member previous, Member member) {}

        @Override
        public boolean isConnected() {
            return true;
        }

        @Override
        public void sendViewUpdate(byte[] encodedUpdate) {}

        @Override
        public void confirmHeartbeat(long requestId, long viewVersion) {}
    }
}
