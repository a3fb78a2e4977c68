package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.fenceq.core.access.Action;
import io.fenceq.core.access.Principal;
import io.fenceq.core.common.Context;
import io.fenceq.core.common.HeapSizes;
import io.fenceq.core.common.PeerFrames;
import io.fenceq.core.common.Receipt;
import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.core.format.RowDigest;
import io.fenceq.core.gateway.request.EncodedRequest;
import io.fenceq.core.gateway.request.RequestValidator;
import io.fenceq.core.gateway.request.SplitFrame;
import io.fenceq.core.metrics.CoreMetrics;
import io.fenceq.core.proto.GatewayFrame;
import io.fenceq.core.proto.OwnerFrame;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.protocol.Link;
import io.fenceq.protocol.LinkListener;
import io.fenceq.protocol.Partitioning;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.CompleteTaskRequest;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.ServerFrame;
import io.fenceq.protocol.wire.FieldReader;
import io.fenceq.store.Member;
import io.fenceq.store.memory.InMemoryCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class EncodedRequestTest {
    private final SingleBroker broker = new SingleBroker();
    private final List<ServerFrame> frames = new ArrayList<>();
    private final Random random = new Random(1);

    @Test
    void acceptsOnlyWhatTheParserAndTheValidatorAccept() {
        var validator = new RequestValidator(new Context(
                "broker",
                new InMemoryCluster(1).connect(callback -> {}).getLayout(),
                BrokerOptions.getDefaults(),
                broker,
                new SplittableRandom(1),
                new CoreMetrics()));
        List<EncodedRequest> recognizedRequests = new ArrayList<>();
        for (int round = 0; round < 20_000; round++) {
            byte[] bytes = createRandomFrame().toByteArray();
            if (random.nextBoolean()) bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            ClientFrame expectedFrame;
            try {
                expectedFrame = ClientFrame.parseFrom(bytes);
            } catch (InvalidProtocolBufferException malformed) {
                assertThrows(IllegalArgumentException.class, () -> splitFrame(bytes));
                continue;
            }
            SplitFrame frame = splitFrame(bytes);
            assertEquals(expectedFrame, frame.toMessage());
            frame.forEachRequest(recognizedRequests::add, parsed -> {});
        }

        assertTrue(recognizedRequests.size() > 5_000, "recognizedCount=" + recognizedRequests.size());
        assertTrue(recognizedRequests.stream()
                .anyMatch(encoded ->
                        encoded.toMessage().getEnqueueTask().getAfter().getCallId() != 0));
        for (EncodedRequest encoded : recognizedRequests) {
            Request request = encoded.toMessage();
            assertEquals(request.getSerializedSize(), encoded.length, request::toString);
            assertEquals(HeapSizes.estimateRequest(request), encoded.estimateHeapBytes());
            assertEquals(request.hasCallOrder() ? request.getCallOrder() : null, encoded.getCallOrder());
            assertEquals(request.getId(), encoded.getId());
            assertEquals(request.hasTimeoutMillis(), encoded.hasTimeout());
            assertEquals(Receipt.parse(request.getCompleteTask().getReceipt()), encoded.getReceipt());
            // Only a valid queue name has a route.
            if (!"q".equals(encoded.getQueue())) continue;
            assertNull(validator.findProblem(request));
            EnqueueTaskRequest task = request.getEnqueueTask();
            assertEquals("", task.getAfter().getQueue());
            String key = task.hasOrderingKey() ? task.getOrderingKey() : task.getTaskKey();
            assertEquals(Partitioning.getPartition(key, 1_000), encoded.getPartition(1_000));
        }
    }

    @Test
    void enqueueWithTheRouteOfADeletedQueueReachesItsSuccessor() {
        var twoGateways = SingleBroker.createWithTwoGateways();
        twoGateways.createQueue("q", "");
        twoGateways.enqueueTasks("q", "account", "first");
        twoGateways.drainTasks();
        twoGateways.runOnOtherGateway(() -> {
            twoGateways.call("delete_queue {queue: 'q'}");
            twoGateways.createQueue("q", "");
        });

        twoGateways
                .openStream(frames)
                .onFrame(ClientFrame.newBuilder().addRequests(createEnqueue(7)).build());
        twoGateways.advanceMillis(100);

        assertEquals(7, Iterables.getOnlyElement(getResponses()).getId());
        assertTrue(getResponses().get(0).hasEnqueueTask(), getResponses().toString());
        twoGateways.leaseTask("task-7");
    }

    @Test
    void retriesSendTheSameRequestsAndEndAsUnknownAtTheDeadline() {
        broker.call("create_queue {queue: 'q' ordering_group: 'g' partition_count: 8}");
        broker.enqueueTasks("q", "account", "first");
        List<ShardRequest> sentRequests = new ArrayList<>();
        List<LinkListener<OwnerFrame>> listeners = new ArrayList<>();
        broker.addPeer(new Member("broker-1", 1, "", "", false), (owner, listener) -> {
            listeners.add(listener);
            return new Link<>() {
                @Override
                public void send(GatewayFrame frame) {
                    sentRequests.addAll(PeerFrames.parseRequests(frame));
                }

                @Override
                public void close() {}
            };
        });
        broker.advanceMillis(1_000);
        var unused = broker.submit("search_tasks {text: 'payment'}");
        broker.advanceMillis(1);
        LinkListener<OwnerFrame> link = Iterables.getLast(listeners);
        link.onFrame(OwnerFrame.getDefaultInstance());
        sentRequests.clear();
        var frame = ClientFrame.newBuilder().setWorkerTimeMillis(1);
        for (int index = 0; index < 32; index++) {
            Request.Builder enqueue = createEnqueue(index);
            if (index % 2 == 0)
                enqueue.getCallOrderBuilder().setAgeMillis(index).setHistoryId(5);
            frame.addRequests(enqueue).addRequests(createCompletion(100 + index, index % SingleBroker.SHARD_COUNT));
        }

        broker.openStream(frames).onFrame(frame.build());
        broker.advanceMillis(0);
        List<ShardRequest> firstTries = List.copyOf(sentRequests);
        sentRequests.clear();
        ByteString rejections = ByteString.copyFrom(firstTries.stream()
                .map(request -> PeerFrames.encodeMessage(ShardResponse.newBuilder()
                        .setId(request.getId())
                        .setRejection(ShardResponse.Rejection.NOT_OWNER)
                        .build()))
                .toList());
        link.onFrame(OwnerFrame.newBuilder().setResponses(rejections).build());
        broker.advanceMillis(10);

        assertTrue(firstTries.stream().anyMatch(request -> request.getRequest().hasEnqueueTask()));
        assertTrue(firstTries.stream().anyMatch(request -> request.getRequest().hasCompleteTask()));
        assertEquals(firstTries, sentRequests);
        // The link stays open, so the silent owner keeps its shards.
        for (int millis = 0; millis < Context.CALL_TIMEOUT_MILLIS + 200; millis += 100) {
            link.onFrame(OwnerFrame.getDefaultInstance());
            broker.advanceMillis(100);
        }
        assertEquals(frame.getRequestsCount(), getResponses().size());
        assertEquals(
                firstTries.size(),
                getResponses().stream()
                        .filter(response -> response.getProblem().getCode() == ErrorCode.OUTCOME_UNKNOWN)
                        .count());
    }

    @Test
    void deniesWhatATokenMayNotDoWhileTheRouteIsCached() {
        broker.createQueue("q", "");
        broker.enqueueTasks("q", "account", "first");
        var completion = Request.newBuilder()
                .setCompleteTask(CompleteTaskRequest.newBuilder()
                        .setReceipt(broker.leaseTask("first").getReceipt()));
        ClientFrame frame = ClientFrame.newBuilder()
                .setWorkerTimeMillis(1)
                .addRequests(createEnqueue(1))
                .addRequests(completion)
                .build();

        for (Principal principal : List.of(
                new Principal("reader", "ID", EnumSet.of(Action.READ), List.of("q")),
                new Principal("other-team", "ID", EnumSet.of(Action.PRODUCE, Action.CONSUME), List.of("other")))) {
            broker.setPrincipal(principal);
            broker.openStream(frames).onFrame(frame);
            broker.advanceMillis(100);
        }

        assertEquals(
                Collections.nCopies(4, ErrorCode.PERMISSION_DENIED),
                getResponses().stream()
                        .map(response -> response.getProblem().getCode())
                        .toList());
    }

    private List<Response> getResponses() {
        return frames.stream()
                .flatMap(frame -> frame.getResponsesList().stream())
                .toList();
    }

    private ClientFrame createRandomFrame() {
        List<String> keys = List.of("", "a", "b", "zürich", "ü".repeat(256), "k".repeat(513), "fenceq:q/step-2/r/a");
        var frame = ClientFrame.newBuilder().setCredits(random.nextInt(3));
        for (int count = 1 + random.nextInt(4); count > 0; count--) {
            Request.Builder request = random.nextInt(4) == 0
                    ? createCompletion(random.nextLong(), 0)
                    : createEnqueue(random.nextInt(300));
            if (random.nextBoolean()) request.setTimeoutMillis(random.nextInt());
            if (random.nextInt(4) == 0) request.getCallOrderBuilder().setAgeMillis(random.nextInt(1_000));
            if (request.hasEnqueueTask()) {
                var task = request.getEnqueueTaskBuilder().setTaskKey(keys.get(random.nextInt(keys.size())));
                if (random.nextBoolean()) task.setOrderingKey(keys.get(random.nextInt(keys.size())));
                for (int index = random.nextInt(50) == 0 ? 64 + random.nextInt(2) : random.nextInt(3);
                        index > 0;
                        index--) task.putHeaders("name-" + index, keys.get(random.nextInt(4)));
                if (random.nextInt(200) == 0) task.putHeaders("large", "v".repeat(RequestValidator.MAX_HEADER_BYTES));
                if (random.nextInt(4) == 0) task.setCallId(random.nextLong());
                if (random.nextInt(4) == 0) {
                    var predecessor = task.getAfterBuilder().setTaskKey(keys.get(random.nextInt(keys.size())));
                    if (random.nextBoolean()) predecessor.setContentDigest(random.nextLong());
                    if (random.nextBoolean()) predecessor.setCallId(random.nextLong());
                    if (random.nextInt(4) == 0) predecessor.setQueue("other");
                }
                if (random.nextInt(10) == 0) task.clearPayload();
                if (random.nextInt(10) == 0) task.setDelayMillis(-1);
            }
            frame.addRequests(request);
        }
        return frame.build();
    }

    private static Request.Builder createEnqueue(long id) {
        return Request.newBuilder()
                .setId(id)
                .setEnqueueTask(EnqueueTaskRequest.newBuilder()
                        .setQueue("q")
                        .setTaskKey("task-" + id)
                        .setPayload(ByteString.copyFromUtf8("payload")));
    }

    private static Request.Builder createCompletion(long id, int shard) {
        var receipt = new Receipt(shard, 1, new RowDigest(1, 2), 1, 1, 1, 1);
        return Request.newBuilder()
                .setId(id)
                .setCompleteTask(CompleteTaskRequest.newBuilder().setReceipt(receipt.format()));
    }

    private static SplitFrame splitFrame(byte[] frame) {
        return SplitFrame.split(
                frame,
                0,
                frame.length,
                (bytes, offset, length) ->
                        new FieldReader(bytes, offset, length).parseFrom(offset, ClientFrame.parser()));
    }
}
