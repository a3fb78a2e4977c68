package io.fenceq.core;

import static io.fenceq.store.testing.KnownIssue.expectFailure;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The cases of {@link AdmissionControlTest} that depend most on the seed. All cases would take 80 s of CPU per seed. */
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
        expectFailure("at most", new AdmissionControlTest(5)::isolatesQuietQueuesFromFewerFloodedOnes);
    }

    @Test
    void stopsRefusingWithinASecondAfterAnOverloadOfManyQueues() {
        var test = new AdmissionControlTest(25);
        expectFailure("expected: <0>", () -> test.completesMostOfItsCapacityAtThreeTimesCapacityAndRecovers(300, 1, 1));
    }
}
