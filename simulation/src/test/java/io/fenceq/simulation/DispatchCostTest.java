package io.fenceq.simulation;

import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static io.fenceq.simulation.runtime.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.proto.OwnerFrame;
import io.fenceq.simulation.LocalityProbe.Counts;
import io.fenceq.simulation.LocalityProbe.Settings;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Limits on the commits and the frames between brokers that the credit protocol causes. */
class DispatchCostTest {
    @ParameterizedTest
    @CsvSource({"3, 0.01, 2", "24, 0.02, 5", "80, 0.02, 7"})
    void leasesInTheCommitOfTheEnqueue(int brokerCount, double maxSecondCommits, double maxPeerFrames) {
        var settings = new Settings();
        settings.brokerCount = brokerCount;
        settings.shardCount = Math.max(settings.shardCount, 2 * brokerCount);
        settings.queueCount = 200;
        settings.partitionCount = 1;
        settings.poolCount = 2;
        settings.workerCount = 240;
        settings.slotCount = 4;
        settings.handlerNanos = 150 * MILLI;
        settings.ratePerSecond = 1_000;
        settings.measuredNanos = 2 * SECOND;

        Counts counts = new LocalityProbe(settings).measure();

        assertTrue(counts.divideByTasks(counts.secondCommitCount) < maxSecondCommits, counts::toString);
        assertEquals(0, counts.otherCommitCount, counts::toString);
        assertTrue(counts.divideByTasks(counts.peerFrameCount) < maxPeerFrames, counts::toString);
    }

    @Test
    void prefersLocalWorkersButGivesTheOthersSomeTasks() {
        var settings = new Settings();
        settings.workerCount = settings.brokerCount;

        Counts counts = new LocalityProbe(settings).measure();

        assertTrue(counts.remoteHandOutCount > 0, counts::toString);
        assertTrue(counts.divideByTasks(counts.remoteHandOutCount) < 0.01, counts::toString);
    }

    /** The tasks keep half, or three quarters, of all slots busy, and the busiest queues need more than their broker has. */
    @ParameterizedTest
    @CsvSource({"1000, 1", "1500, 2"})
    void shortageAtBusyOwnersDoesNotSpreadToTheOthers(int ratePerSecond, double maxPeerFrames) {
        var settings = new Settings();
        settings.brokerCount = 8;
        settings.queueCount = 100;
        settings.partitionCount = 1;
        settings.keyCountPerQueue = 1_000_000;
        settings.workerCount = 48;
        settings.slotCount = 4;
        settings.handlerNanos = 20 * MILLI;
        settings.ratePerSecond = ratePerSecond;
        settings.measuredNanos = SECOND;

        Counts counts = new LocalityProbe(settings).measure();

        assertTrue(counts.divideByTasks(counts.peerFrameCount) < maxPeerFrames, counts::toString);
    }

    /** Each pool has one worker for every two owners of its queues, and the tasks keep nearly all slots busy. */
    @Test
    void rarelyRequestsCreditsThatOtherBrokersDecline() {
        var settings = new Settings();
        settings.brokerCount = 16;
        settings.queueCount = 1;
        settings.partitionCount = 48;
        settings.keyCountPerQueue = 1_000_000;
        settings.workerCount = 8;
        settings.slotCount = 3;
        settings.handlerNanos = 900 * MILLI;
        settings.ratePerSecond = 20;
        settings.warmUpNanos = 30 * SECOND;
        var probe = new LocalityProbe(settings);
        var requestCount = new AtomicInteger();
        probe.cluster.getNetwork().setFrameObserver((from, to, frame) -> {
            if (frame instanceof OwnerFrame ownerFrame) requestCount.addAndGet(ownerFrame.getCreditRequestsCount());
        });

        probe.scheduler.runFor(30 * SECOND);

        assertTrue(requestCount.get() < 30 * settings.ratePerSecond, "requestCount=" + requestCount);
    }

    /** The only partition needs about two thirds of all slots, and its broker has one third. */
    @Test
    void usesOtherBrokersWorkersWithoutDelayOnceTheLocalOnesAreBusy() {
        var settings = new Settings();
        settings.queueCount = 1;
        settings.partitionCount = 1;
        settings.keyCountPerQueue = 1_000_000;
        settings.workerCount = 60;
        settings.slotCount = 4;
        settings.handlerNanos = 200 * MILLI;

        Counts counts = new LocalityProbe(settings).measure();

        assertTrue(counts.divideByTasks(counts.remoteHandOutCount) > 0.3, counts::toString);
        assertTrue(counts.divideByTasks(counts.secondCommitCount) < 0.05, counts::toString);
    }
}
