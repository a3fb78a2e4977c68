package io.fenceq.simulation;

import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.protocol.v1.Request;
import io.fenceq.simulation.check.Checkers;
import io.fenceq.simulation.check.Violation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The invariant {@code NoStarvedQueue} is told of hand-outs to a worker of payouts, while that queue's ready tasks get no lease. */
class StarvationCheckerScenarioTest {
    private static final String PAYOUTS = "payouts";
    private static final String REFUNDS = "refunds";
    private static final int NO_VIOLATION = 0;

    private final Scenario scenario = new Scenario(1, 1);

    @Test
    void allowsEightTimesAsManyHandOutsOnlyOfAHigherPriority() {
        scenario.createQueueWithTasks(PAYOUTS, 1, QueueSettings.newBuilder(), 1);
        scenario.createQueueWithTasks(REFUNDS, 1, QueueSettings.newBuilder().setPriority(5), 0);

        assertEquals(401, countHandOutsUntilViolation(createHandOut(REFUNDS)));
        assertEquals(51, countHandOutsUntilViolation(createHandOut(Scenario.QUEUE)));
    }

    @Test
    void countsAnInheritedPriorityAsHigher() {
        scenario.createQueueWithTasks(PAYOUTS, 1, QueueSettings.newBuilder(), 1);
        Request.Builder creation = Request.newBuilder();
        creation.getCreateQueueBuilder()
                .setQueue(REFUNDS)
                .setOrderingGroup(Scenario.QUEUE)
                .getSettingsBuilder()
                .setPriority(5);
        scenario.callSuccessfully(creation);
        scenario.enqueueToQueue(Scenario.QUEUE, 1);
        scenario.enqueueToQueue(REFUNDS, 1);

        assertEquals(401, countHandOutsUntilViolation(scenario.leaseTask()));
    }

    @Test
    void countsOnlyTheQueuesOwnHandOutsAtItsMaxLeased() {
        scenario.createQueueWithTasks(PAYOUTS, 1, QueueSettings.newBuilder().setMaxLeased(1), 2);
        scenario.leaseTaskForAnHour(PAYOUTS);

        assertEquals(NO_VIOLATION, countHandOutsUntilViolation(createHandOut(Scenario.QUEUE)));
        assertEquals(51, countHandOutsUntilViolation(createHandOut(PAYOUTS)));
    }

    @Test
    void countsOnlyTheHandOutsUnderASharedLimitAtItsMaxLeased() {
        Request.Builder limit = Request.newBuilder();
        limit.getSetRateLimitBuilder().setRateLimit("bank").setMaxLeased(1);
        scenario.callSuccessfully(limit);
        scenario.createQueueWithTasks(PAYOUTS, 1, QueueSettings.newBuilder().setRateLimit("bank"), 1);
        scenario.createQueueWithTasks(REFUNDS, 1, QueueSettings.newBuilder().setRateLimit("bank"), 1);
        scenario.leaseTaskForAnHour(REFUNDS);

        assertEquals(NO_VIOLATION, countHandOutsUntilViolation(createHandOut(Scenario.QUEUE)));
        assertEquals(51, countHandOutsUntilViolation(createHandOut(REFUNDS)));
    }

    @Test
    void reportsQueueThatFallsBehindBetweenItsLeases() {
        scenario.createQueueWithTasks(PAYOUTS, 1, QueueSettings.newBuilder(), 10);
        Checkers checkers = scenario.cluster.getCheckers();
        checkers.startStarvationCheck();

        Violation violation = assertThrows(Violation.class, () -> {
            for (int count = 1; count <= 200; count++) {
                checkers.checkTurns("worker", List.of(PAYOUTS), createHandOut(Scenario.QUEUE));
                scenario.scheduler.runFor(25 * MILLI);
                if (count % 25 == 0) scenario.leaseTaskForAnHour(PAYOUTS);
            }
        });
        assertTrue(violation.toString().contains("queue=payouts starves"), violation::toString);
    }

    private static LeasedTask createHandOut(String queue) {
        return LeasedTask.newBuilder().setQueue(queue).build();
    }

    /** Reports {@code handOut} every 25 ms, up to 500 times, for a worker of its own. */
    private int countHandOutsUntilViolation(LeasedTask handOut) {
        Checkers checkers = scenario.cluster.getCheckers();
        checkers.startStarvationCheck();
        for (int count = 1; count <= 500; count++) {
            try {
                checkers.checkTurns("worker-" + handOut.getQueue(), List.of(PAYOUTS), handOut);
            } catch (Violation violation) {
                assertTrue(violation.toString().contains("queue=payouts starves"), violation::toString);
                return count;
            }
            scenario.scheduler.runFor(25 * MILLI);
        }
        return NO_VIOLATION;
    }
}
