package io.fenceq.core;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The cases of {@link AdmissionControlTest} that depend most on the seed. CI also runs all cases on 100 seeds, at 50 s of CPU per seed. */
@Execution(ExecutionMode.CONCURRENT)
class ColdStartSeedsTest {
    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, 100);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void stopsRefusingAfterAShortColdStart(long seed) {
        new AdmissionControlTest(seed).stopsRefusingOnceCapacityHasRisenAboveTheLoad(1, 1, 3, 12);
        new AdmissionControlTest(seed).stopsRefusingOnceCapacityHasRisenAboveTheLoad(3, 25, 3, 12);
    }

    @Test
    void keepsItsThroughputWhenAWindowOpensAtOnce() {
        new AdmissionControlTest(56).keepsItsThroughputAndRecoversWhenCallersTimeOutAndRetryWithoutLimit(1.5, 250);
    }

    @Test
    void isolatesAFloodWhoseOnsetHasRaisedTheBase() {
        new AdmissionControlTest(62).floodedQueueAtMostDoublesTheLatencyOfOtherQueues();
    }

    @Test
    void atMostDoublesTheLatencyOfQuietQueuesBesideThreeFloods() {
        new AdmissionControlTest(5).isolatesQuietQueuesFromFewerFloodedOnes();
    }

    @Test
    void stopsRefusingWithinASecondAfterAnOverloadOfManyQueues() {
        new AdmissionControlTest(25).completesMostOfItsCapacityAtThreeTimesCapacityAndRecovers(300, 1, 1);
    }

    @Test
    void keepsItsThroughputWhenTheFirstRefusalsMissAFloodedQueue() {
        new AdmissionControlTest(23).keepsTheStoreBusyWithCompletionsWhenWorkersHaveFewSlots();
    }
}
