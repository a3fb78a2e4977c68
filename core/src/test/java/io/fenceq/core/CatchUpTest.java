package io.fenceq.core;

import static io.fenceq.core.common.Context.MILLISECOND;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.fenceq.core.access.Principal;
import io.fenceq.protocol.v1.CallOrder;
import io.fenceq.protocol.v1.Request;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Queues whose loads follow Zipf's law. As in the Java SDK, those with refusals have a window, and each try states its age. */
class CatchUpTest {
    private static final int CAPACITY = 20_000;
    private static final int TASKS_PER_MILLISECOND = 15;
    private static final int QUEUE_COUNT = 400;
    private static final int BUSY_QUEUE_COUNT = 4;
    private static final int STALL_MILLIS = 2_000;

    private final LoadModel model = new LoadModel(CAPACITY, Long.getLong("fenceq.seed", 1));
    private final Random random = new Random(Long.getLong("fenceq.seed", 1));
    private final List<Window> windows = new ArrayList<>();
    private long nextTaskNumber;

    @Test
    void confirmsTheEnqueuesOfTheBusiestQueuesWithinLittleMoreThanAStall() {
        model.addLoad("q", QUEUE_COUNT).startWorker();
        for (int index = 0; index < QUEUE_COUNT; index++) windows.add(new Window("q" + index));
        runMillis(1_500);

        model.stallStoreMillis(STALL_MILLIS);
        runMillis(10_000);

        for (int index = 0; index < QUEUE_COUNT; index++) {
            Window window = windows.get(index);
            // The retry of a light queue has a backoff of up to 2 s.
            int limitMillis = STALL_MILLIS + (index < BUSY_QUEUE_COUNT ? 1_000 : 3_000);
            assertTrue(window.waitingCalls.isEmpty(), window.queue);
            assertTrue(window.maxWaitMillis < limitMillis, window.queue + " has maxWaitMillis=" + window.maxWaitMillis);
        }
    }

    private void runMillis(int millis) {
        for (int step = 0; step < millis; step++) {
            for (int count = 0; count < TASKS_PER_MILLISECOND; count++) {
                Window window = windows.get((int) Math.pow(QUEUE_COUNT + 1, random.nextDouble()) - 1);
                window.submitCall(new Call(nextTaskNumber++, model.getWallMillis(), 0));
            }
            if (step % 50 == 0) windows.forEach(Window::runTick);
            model.runMillis(1);
        }
    }

    private record Call(long taskNumber, long startMillis, int retryCount) {}

    private final class Window {
        private final String queue;
        private final Queue<Call> waitingCalls = new PriorityQueue<>(Comparator.comparingLong(Call::taskNumber));
        private boolean isActive;
        private double permitCount;
        private int inFlightCount;
        private long maxWaitMillis;
        private long refusalEndMillis;

        Window(String queue) {
            this.queue = queue;
        }

        void submitCall(Call call) {
            waitingCalls.add(call);
            sendWaitingCalls();
        }

        void runTick() {
            if (inFlightCount == 0) permitCount = Math.max(permitCount, 1);
            sendWaitingCalls();
            isActive &= !waitingCalls.isEmpty() || model.getWallMillis() < refusalEndMillis;
        }

        private void sendWaitingCalls() {
            while (!waitingCalls.isEmpty() && (!isActive || permitCount > 0)) sendCall(waitingCalls.remove());
        }

        private void sendCall(Call call) {
            permitCount--;
            inFlightCount++;
            Request.Builder request = Request.newBuilder()
                    .setCallOrder(CallOrder.newBuilder().setRetryAgeMillis(model.getWallMillis() - call.startMillis));
            request.getEnqueueTaskBuilder()
                    .setQueue(queue)
                    .setTaskKey(LoadModel.BATCH_KEY + call.taskNumber)
                    .setPayload(ByteString.EMPTY);
            model.getGateway()
                    .submit(
                            Principal.ANONYMOUS,
                            request.build(),
                            response -> model.schedule(MILLISECOND, () -> handleResponse(call, response.hasProblem())));
        }

        private void handleResponse(Call call, boolean isRefused) {
            inFlightCount--;
            long nowMillis = model.getWallMillis();
            if (isRefused) {
                if (!isActive) permitCount = 0;
                isActive = true;
                refusalEndMillis = nowMillis + 500;
                permitCount += 0.5;
                // Without waiting calls, a retry needs the budget, which the stall has used up.
                long maxDelayMillis = waitingCalls.isEmpty() ? 2_000 : Math.min(2_000, 10L << call.retryCount);
                model.schedule(
                        random.nextLong(maxDelayMillis / 2, maxDelayMillis) * MILLISECOND,
                        () -> submitCall(new Call(call.taskNumber, call.startMillis, call.retryCount + 1)));
            } else {
                permitCount += nowMillis < refusalEndMillis ? 1.05 : 1.5;
                maxWaitMillis = Math.max(maxWaitMillis, nowMillis - call.startMillis);
            }
            sendWaitingCalls();
        }
    }
}
