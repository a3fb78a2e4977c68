package io.fenceq.core.gateway;

import static io.fenceq.core.common.Context.MILLISECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.proto.ShardRequest;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.Request;
import org.junit.jupiter.api.Test;

class EnqueueThrottleTest {
    private static final int OFFERED_COUNT = 20_000;

    private final EnqueueThrottle throttle = new EnqueueThrottle(1, 32_768);

    @Test
    void leavesRoomForASlowNetworkWhileTheCoreIsSaturated() {
        for (int check = 0; check < 100; check++) throttle.adjustLimit(100 * MILLISECOND, 1_000 * MILLISECOND);
        int admittedCount = countAdmittedEnqueues();
        assertTrue(admittedCount >= 1_000 && admittedCount < OFFERED_COUNT, "admittedCount=" + admittedCount);
    }

    @Test
    void endsOnABusyBrokerThatKeepsUp() {
        for (int check = 0; check < 10; check++) throttle.adjustLimit(100 * MILLISECOND, 1_000 * MILLISECOND);
        for (int check = 0; check < 100; check++) {
            countAdmittedEnqueues();
            throttle.adjustLimit(10 * MILLISECOND, 100 * MILLISECOND);
        }
        assertEquals(OFFERED_COUNT, countAdmittedEnqueues());
    }

    private int countAdmittedEnqueues() {
        var request = ShardRequest.newBuilder()
                .setRequest(Request.newBuilder().setEnqueueTask(EnqueueTaskRequest.getDefaultInstance()));
        int count = 0;
        while (count < OFFERED_COUNT && throttle.tryAcquire(request.setId(count).build())) count++;
        for (int id = 0; id < count; id++) throttle.release(id);
        return count;
    }
}
