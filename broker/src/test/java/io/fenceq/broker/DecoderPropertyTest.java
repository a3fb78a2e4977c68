package io.fenceq.broker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.fenceq.broker.codec.JsonReader;
import io.fenceq.broker.codec.JsonWriter;
import io.fenceq.broker.config.ClientLimits;
import io.fenceq.broker.grpc.GrpcMessageBuffer;
import io.fenceq.broker.http.ApiTarget;
import io.fenceq.broker.problem.ApiException;
import io.fenceq.core.common.MemoryBudget;
import io.fenceq.core.gateway.request.SplitFrame;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.EnqueueTasksRequest;
import io.fenceq.protocol.v1.Request;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Seeded random input for the broker's own decoders: each returns what was encoded, or throws {@link ApiException}. */
class DecoderPropertyTest {
    private static final int CASE_COUNT = 5_000;
    private static final byte[] SYNTAX = "{}[]\":,\\%?&=/+-.0eE ".getBytes(ISO_8859_1);
    private static final int[] CODE_POINTS = {'a', '"', '\\', '/', '%', '+', '?', '&', ' ', 0, '\n', 0xe9, 0x1f4b6};

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void readsBackWrittenJsonAndRefusesOrReadsItsMutations() {
        int refusedCount = 0;
        for (int index = 0; index < CASE_COUNT; index++) {
            EnqueueTasksRequest batch = createBatch();
            byte[] json = JsonWriter.writeMessage(batch);
            assertEquals(batch, readJson(json));
            byte[] mutated = mutateBytes(json);
            if (isRefused(() -> readJson(mutated))) refusedCount++;
        }
        assertRefusesSome(refusedCount);
    }

    @Test
    void readsBackEncodedTargetsAndRefusesOrReadsTheirMutations() {
        int refusedCount = 0;
        for (int index = 0; index < CASE_COUNT; index++) {
            String key = createText();
            String encoded = URLEncoder.encode(key, StandardCharsets.UTF_8);
            String path = encoded.replace("+", "%20") + "?orderingKey=" + encoded;
            ApiTarget target = parseTarget(path);
            assertEquals(List.of("", "v1", key), target.segments());
            assertEquals(List.of(Map.entry("orderingKey", key)), target.queryParameters());
            String mutated = new String(mutateBytes(path.getBytes(ISO_8859_1)), ISO_8859_1);
            if (isRefused(() -> parseTarget(mutated))) refusedCount++;
        }
        assertRefusesSome(refusedCount);
    }

    @Test
    void readsBackFramesInAnyChunksAndRefusesOrReadsTheirMutations() {
        int refusedCount = 0;
        for (int index = 0; index < CASE_COUNT; index++) {
            List<ClientFrame> frames = List.of(createFrame(), ClientFrame.getDefaultInstance(), createFrame());
            var stream = new ByteArrayOutputStream();
            frames.forEach(frame -> stream.writeBytes(addPrefix(frame.toByteArray())));
            assertEquals(frames, readFrames(stream.toByteArray()));
            byte[] mutated = mutateBytes(stream.toByteArray());
            if (isRefused(() -> readFrames(mutated))) refusedCount++;
        }
        assertRefusesSome(refusedCount);
    }

    @Test
    void acceptsTheLargestBatchAndRefusesMoreFields() {
        var task = EnqueueTaskRequest.newBuilder()
                .setQueue("q")
                .setTaskKey("t")
                .setOrderingKey("k")
                .setDelayMillis(1);
        for (int index = 0; index < 64; index++) task.putHeaders("name-" + index, "value");
        var batch = EnqueueTasksRequest.newBuilder().addAllTasks(Collections.nCopies(1_000, task.build()));
        ClientFrame frame = wrapBatch(batch.build());
        assertEquals(List.of(frame), readFrames(addPrefix(frame.toByteArray())));
        assertEquals(batch.build(), readJson(JsonWriter.writeMessage(batch.build())));

        EnqueueTasksRequest doubled = batch.mergeFrom(batch.build()).build();
        assertTrue(isRefused(() -> readFrames(addPrefix(wrapBatch(doubled).toByteArray()))));
        assertTrue(isRefused(() -> readJson(JsonWriter.writeMessage(doubled))));
    }

    private static Message readJson(byte[] json) {
        Message.Builder batch = EnqueueTasksRequest.newBuilder();
        new JsonReader(batch).readBody(json);
        return batch.build();
    }

    private static ApiTarget parseTarget(String path) {
        return ApiTarget.parse(ApiTarget.PREFIX + path);
    }

    private static ClientFrame decodeFrame(byte[] frame, int frameOffset, int frameLength) {
        return SplitFrame.split(
                        frame,
                        frameOffset,
                        frameLength,
                        (bytes, offset, length) ->
                                GrpcMessageBuffer.parseMessage(ClientFrame.getDefaultInstance(), bytes, offset, length))
                .toMessage();
    }

    private List<ClientFrame> readFrames(byte[] stream) {
        var budget = new MemoryBudget(Long.MAX_VALUE);
        var buffer = new GrpcMessageBuffer(budget);
        List<ClientFrame> frames = new ArrayList<>();
        try {
            for (int offset = 0; offset < stream.length; ) {
                int length = 1 + random.nextInt(Math.min(100, stream.length - offset));
                buffer.appendBytes(Unpooled.wrappedBuffer(stream, offset, length));
                offset += length;
                for (ClientFrame frame; (frame = buffer.pollDecoded(DecoderPropertyTest::decodeFrame)) != null; )
                    frames.add(frame);
                buffer.retainBytes();
                // Another call's input overwrites the array of the thread.
                new GrpcMessageBuffer(budget).appendBytes(Unpooled.wrappedBuffer(new byte[200]));
            }
            return frames;
        } finally {
            buffer.clear();
            assertEquals(0, budget.getUsedBytes());
        }
    }

    private static byte[] addPrefix(byte[] message) {
        return ByteBuffer.allocate(ClientLimits.GRPC_PREFIX_BYTES + message.length)
                .put((byte) 0)
                .putInt(message.length)
                .put(message)
                .array();
    }

    private static boolean isRefused(Runnable decoding) {
        try {
            decoding.run();
            return false;
        } catch (ApiException e) {
            assertFalse(e.getProblem().getRetryable());
            return true;
        }
    }

    private static void assertRefusesSome(int refusedCount) {
        assertTrue(refusedCount > 0 && refusedCount < CASE_COUNT, "refusedCount=" + refusedCount);
    }

    private byte[] mutateBytes(byte[] original) {
        byte[] bytes =
                Arrays.copyOf(original, random.nextInt(4) == 0 ? 1 + random.nextInt(original.length) : original.length);
        for (int count = random.nextInt(1, 4); count > 0; count--) {
            bytes[random.nextInt(bytes.length)] =
                    random.nextBoolean() ? SYNTAX[random.nextInt(SYNTAX.length)] : (byte) random.nextInt();
        }
        return bytes;
    }

    private ClientFrame createFrame() {
        return wrapBatch(createBatch());
    }

    private static ClientFrame wrapBatch(EnqueueTasksRequest batch) {
        return ClientFrame.newBuilder()
                .addRequests(Request.newBuilder().setEnqueueTasks(batch))
                .build();
    }

    private EnqueueTasksRequest createBatch() {
        var batch = EnqueueTasksRequest.newBuilder();
        for (int count = random.nextInt(3); count > 0; count--) {
            byte[] payload = new byte[random.nextInt(8)];
            random.nextBytes(payload);
            batch.addTasks(EnqueueTaskRequest.newBuilder()
                    .setQueue(createText())
                    .setTaskKey(createText())
                    .setPayload(ByteString.copyFrom(payload))
                    .putHeaders(createText(), createText())
                    .setDelayMillis(random.nextLong() >> random.nextInt(Long.SIZE)));
        }
        return batch.build();
    }

    private String createText() {
        int[] codePoints = random.ints(random.nextInt(8), 0, CODE_POINTS.length)
                .map(index -> CODE_POINTS[index])
                .toArray();
        return new String(codePoints, 0, codePoints.length);
    }
}
