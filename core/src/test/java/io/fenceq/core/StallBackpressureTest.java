package io.fenceq.core;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.fenceq.core.LoadModel.Load;
import io.fenceq.core.access.Principal;
import io.fenceq.protocol.Link;
import io.fenceq.protocol.LinkListener;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.ServerFrame;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One stream that obeys flow control, and repeats each refused enqueue behind those that it has buffered. */
class StallBackpressureTest {
    private static final int CAPACITY = 10_000;
    private static final int QUEUE_COUNT = 200;
    private static final int STEP_MILLIS = 10;

    private final LoadModel model = new LoadModel(CAPACITY, 1);
    private final Load load = model.addLoad("q", QUEUE_COUNT);
    private final Producer producer = new Producer();

    @Test
    void confirmsEveryEnqueueWithinLittleMoreThanAStall() {
        load.startWorker();
        producer.runMillis(1_000);

        model.stallStoreMillis(2_500);
        producer.runMillis(14_000);

        assertEquals(0, producer.refusedCount);
        assertTrue(producer.maxWaitMillis < 3_500, "maxWaitMillis=" + producer.maxWaitMillis);
        assertTrue(producer.bufferedRequests.isEmpty());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void enqueueIsNotAppliedAfterAHoldThatExceedsItsTimeout(boolean hasClock) {
        load.startWorker();
        producer.hasClock = hasClock;
        producer.runMillis(1_000);
        model.stallStoreMillis(2_500);
        producer.runMillis(1_500);
        assertEquals(0, producer.windowBytes);

        long heldId = producer.createRequestWithTimeout();
        producer.runMillis(14_000);
        long timelyId = producer.createRequestWithTimeout();
        producer.runMillis(100);

        assertEquals(
                Map.of(heldId, ErrorCode.UNAVAILABLE, timelyId, ErrorCode.ERROR_CODE_UNSPECIFIED),
                producer.codesByTimedRequestId);
    }

    @Test
    void endsTheBackpressureDuringALongStall() {
        model.stallStoreMillis(20_000);

        producer.runMillis(2_000);
        assertEquals(0, producer.windowBytes);
        producer.runMillis(2_000);

        assertEquals(Integer.MAX_VALUE, producer.windowBytes);
        assertTrue(producer.refusedCount > 0);
    }

    @Test
    void keepsTheWindowOfAClientThatOrdersItsRetries() {
        producer.stream.onFrame(
                ClientFrame.newBuilder().setRequestsRouteHints(true).build());
        model.stallStoreMillis(2_000);

        producer.runMillis(1_500);

        assertEquals(List.of(), producer.windowLimits);
    }

    @Test
    void refusesAnOverloadOnceTheTimeForCatchingUpHasPassed() {
        producer.tasksPerStep *= 5;
        model.stallStoreMillis(400);

        producer.runMillis(4_000);

        assertEquals(Integer.MAX_VALUE, producer.windowBytes);
        assertTrue(producer.windowLimits.contains(0) && producer.refusedCount > 0);
    }

    private final class Producer implements Link<ServerFrame> {
        private final LinkListener<ClientFrame> stream = model.getGateway().acceptClient(Principal.ANONYMOUS, this);
        private final ArrayDeque<Request> bufferedRequests = new ArrayDeque<>();
        private final Map<Long, Request> requestsById = new HashMap<>();
        private final Map<Long, Long> dueMillisById = new HashMap<>();
        private final List<Integer> windowLimits = new ArrayList<>();
        private final Random random = new Random(1);
        private int tasksPerStep = CAPACITY * 7 / 10 * STEP_MILLIS / 1_000;
        private int windowBytes = Integer.MAX_VALUE;
        private final Map<Long, ErrorCode> codesByTimedRequestId = new HashMap<>();
        private boolean hasClock = true;
        private int refusedCount;
        private long maxWaitMillis;
        private long nextId;

        void runMillis(int millis) {
            for (int step = 0; step < millis / STEP_MILLIS; step++) {
                for (int index = 0; index < tasksPerStep; index++) createRequest();
                for (int index = 0; index < 1_000 && windowBytes > 0 && !bufferedRequests.isEmpty(); index++) {
                    Request request = bufferedRequests.remove();
                    long timeMillis = request.hasTimeoutMillis()
                            ? requireNonNull(dueMillisById.get(request.getId()))
                            : model.getWallMillis();
                    stream.onFrame(ClientFrame.newBuilder()
                            .setWorkerTimeMillis(hasClock ? timeMillis : 0)
                            .addRequests(request)
                            .build());
                }
                model.runMillis(STEP_MILLIS);
            }
        }

        long createRequestWithTimeout() {
            createRequest();
            bufferedRequests.add(bufferedRequests.removeLast().toBuilder()
                    .setTimeoutMillis(1_000)
                    .build());
            codesByTimedRequestId.put(nextId, ErrorCode.UNRECOGNIZED);
            return nextId;
        }

        private void createRequest() {
            Request.Builder request = Request.newBuilder().setId(++nextId);
            request.getEnqueueTaskBuilder()
                    .setQueue("q" + ((int) Math.pow(QUEUE_COUNT + 1, random.nextDouble()) - 1))
                    .setTaskKey(LoadModel.BATCH_KEY + nextId)
                    .setPayload(ByteString.EMPTY);
            requestsById.put(nextId, request.build());
            dueMillisById.put(nextId, model.getWallMillis());
            bufferedRequests.add(requestsById.get(nextId));
        }

        @Override
        public void send(ServerFrame frame) {
            for (Response response : frame.getResponsesList()) {
                if (codesByTimedRequestId.replace(
                                response.getId(), response.getProblem().getCode())
                        != null) continue;
                if (response.hasProblem()) {
                    refusedCount++;
                    bufferedRequests.add(requestsById.get(response.getId()));
                } else {
                    requestsById.remove(response.getId());
                    maxWaitMillis =
                            Math.max(maxWaitMillis, model.getWallMillis() - dueMillisById.remove(response.getId()));
                }
            }
        }

        @Override
        public void limitInputWindow(int maxBytes) {
            windowBytes = maxBytes;
            windowLimits.add(maxBytes);
        }

        @Override
        public void close() {
            throw new AssertionError("the broker closed the producer's stream");
        }
    }
}
