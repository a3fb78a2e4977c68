package io.fenceq.broker;

import static io.fenceq.broker.TestBroker.assertProblem;
import static io.fenceq.broker.TestBroker.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.broker.grpc.StreamApi;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.FenceqGrpc;
import io.fenceq.protocol.v1.Request;
import io.fenceq.store.memory.InMemoryCluster;
import io.grpc.CallOptions;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ClientCalls;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.net.Socket;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class FlowControlTest {
    private static final long SMALL_BUDGET_BYTES = 200 << 10;

    /** About 10 KiB. Each request lacks an operation, and gets a response several times its size. */
    private static final List<Request> BATCH =
            Collections.nCopies(1_000, Request.newBuilder().setId(1L << 55).build());

    /** Far more than the HTTP/2 window and the broker's limits let through. */
    private static final int MAX_BATCH_COUNT = 1_000;

    @Test
    void pausesClientThatDoesNotReadAndResumesWithoutLoss() throws Exception {
        try (TestBroker broker = TestBroker.start()) {
            TestStream stream = new TestStream(broker.openChannel());
            int batchCount = sendUntilPaused(stream);
            broker.createQueue("served-meanwhile");

            stream.startReading().call.halfClose();
            assertEquals(batchCount * BATCH.size(), stream.countResponses());
        }
    }

    @Test
    void closesClientThatDoesNotReadOnceOutputExceedsBudget() throws Exception {
        try (TestBroker broker = startWithSmallBudget()) {
            TestStream stream = new TestStream(broker.openChannel());
            waitUntil(() -> broker.readMetric("fenceq_client_streams") == 1);
            for (int index = 0; index < 20; index++) stream.sendRequests(BATCH);
            waitUntil(() -> broker.readMetric("fenceq_client_streams") == 0);
            waitUntil(() -> broker.readMetric("fenceq_client_output_bytes") == 0);

            TestStream readingStream = new TestStream(broker.openChannel()).startReading();
            readingStream.sendRequests(BATCH);
            readingStream.call.halfClose();
            assertEquals(BATCH.size(), readingStream.countResponses());
        }
    }

    @Test
    void refusesLargeUploadsWhileOthersHoldBudget() throws Exception {
        try (TestBroker broker = startWithSmallBudget()) {
            broker.createQueue("q");
            String largeBody = "{'taskKey':'a','payload':'" + "x".repeat(100 << 10) + "'}";
            try (Socket socket = new Socket()) {
                socket.connect(broker.getSocketAddress());
                String incompleteRequest =
                        "POST /v1/tasks HTTP/1.1\r\ncontent-length: 999999\r\n\r\n" + " ".repeat(150 << 10);
                socket.getOutputStream().write(incompleteRequest.getBytes(UTF_8));
                waitUntil(() -> broker.readMetric("fenceq_client_input_bytes") >= 150 << 10);
                assertProblem(429, "OVERLOADED", broker.send("POST", "/v1/queues/q/tasks", largeBody));

                TestStream stream = new TestStream(broker.openChannel()).startReading();
                stream.call.sendMessage(new byte[1 << 20]);
                assertEquals(ErrorCode.OVERLOADED, stream.waitForProblem().getCode());
                StatusRuntimeException failure = assertThrows(
                        StatusRuntimeException.class,
                        () -> ClientCalls.blockingUnaryCall(
                                broker.openChannel(),
                                TestStream.acceptRawRequests(FenceqGrpc.getEnqueueTaskMethod()),
                                CallOptions.DEFAULT,
                                new byte[1 << 20]));
                assertEquals(
                        ErrorCode.OVERLOADED,
                        failure.getTrailers().get(Problems.TRAILER).getCode());
                broker.call("POST", "/v1/queues/q/tasks", "{'taskKey':'small','payload':''}");
            }
            waitUntil(() -> broker.readMetric("fenceq_client_input_bytes") == 0);
            broker.call("POST", "/v1/queues/q/tasks", largeBody);
        }
    }

    @Test
    void refusesStreamsBeyondTheLimit() throws Exception {
        try (TestBroker broker = startWithSmallBudget()) {
            var channel = broker.openChannel();
            for (int index = 0; index < SMALL_BUDGET_BYTES / (4 << 10); index++)
                new TestStream(channel).startReading().waitForFrame(frame -> true);
            assertEquals(
                    ErrorCode.OVERLOADED,
                    new TestStream(channel).startReading().waitForProblem().getCode());
        }
    }

    /** The broker reads the whole burst in one event loop iteration, so its gateway still holds each cancelled stream. */
    @Test
    void countsCancelledStreamsUntilTheGatewayDropsThem() throws Exception {
        int lastStreamId = 1 + 2 * (int) (SMALL_BUDGET_BYTES / (4 << 10));
        try (TestBroker broker = startWithSmallBudget();
                var socket = new Socket()) {
            socket.connect(broker.getSocketAddress());
            socket.setSoTimeout((int) TestBroker.TIMEOUT.toMillis());
            socket.getOutputStream().write(encodeStreamBurst(lastStreamId));
            ByteBuf header;
            do {
                header = Unpooled.wrappedBuffer(socket.getInputStream().readNBytes(Http2CodecUtil.FRAME_HEADER_LENGTH));
                socket.getInputStream().skipNBytes(header.getUnsignedMedium(0));
            } while (header.getInt(5) != lastStreamId);

            boolean isRefused = new Http2Flags(header.getUnsignedByte(4)).endOfStream();
            assertTrue(isRefused, "the last stream was accepted");
            waitUntil(() -> broker.readMetric("fenceq_client_streams") <= 1);
            new TestStream(broker.openChannel()).startReading().waitForFrame(frame -> frame.hasBroker());
        }
    }

    /** Returns an HTTP/2 connection's input that opens streams up to {@code lastStreamId}, and cancels all but the last. */
    private static byte[] encodeStreamBurst(int lastStreamId) throws Exception {
        var headers = new DefaultHttp2Headers()
                .method("POST")
                .scheme("http")
                .path(StreamApi.PATH)
                .add("content-type", "application/grpc");
        var encoder = new DefaultHttp2HeadersEncoder();
        ByteBuf output = Unpooled.buffer().writeBytes(Http2CodecUtil.connectionPrefaceBuf());
        Http2CodecUtil.writeFrameHeader(output, 0, Http2FrameTypes.SETTINGS, new Http2Flags(), 0);
        for (int streamId = 1; streamId <= lastStreamId; streamId += 2) {
            ByteBuf block = Unpooled.buffer();
            encoder.encodeHeaders(streamId, headers, block);
            Http2CodecUtil.writeFrameHeader(
                    output,
                    block.readableBytes(),
                    Http2FrameTypes.HEADERS,
                    new Http2Flags().endOfHeaders(true),
                    streamId);
            output.writeBytes(block);
            if (streamId == lastStreamId) break;
            Http2CodecUtil.writeFrameHeader(
                    output, Integer.BYTES, Http2FrameTypes.RST_STREAM, new Http2Flags(), streamId);
            output.writeInt((int) Http2Error.CANCEL.code());
        }
        return ByteBufUtil.getBytes(output);
    }

    private static TestBroker startWithSmallBudget() throws Exception {
        return TestBroker.start("broker-0", new InMemoryCluster(TestBroker.SHARD_COUNT), SMALL_BUDGET_BYTES);
    }

    /** Returns the number of batches sent before the broker granted no further window for a second. */
    private static int sendUntilPaused(TestStream stream) throws Exception {
        waitUntil(stream.call::isReady);
        int batchCount = 0;
        for (int idleMillis = 0; idleMillis < 1_000; ) {
            if (stream.call.isReady()) {
                stream.sendRequests(BATCH);
                assertTrue(++batchCount < MAX_BATCH_COUNT, "the broker did not pause the client");
                idleMillis = 0;
            } else {
                Thread.sleep(5);
                idleMillis += 5;
            }
        }
        return batchCount;
    }
}
