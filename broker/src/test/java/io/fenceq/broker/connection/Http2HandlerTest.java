package io.fenceq.broker.connection;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import io.fenceq.broker.config.ClientLimits;
import io.fenceq.broker.grpc.GrpcMetaServices;
import io.fenceq.broker.http.CallerClass;
import io.fenceq.broker.http.Exchange;
import io.fenceq.broker.http.HttpResponses;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ErrorCode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@SuppressWarnings("FutureReturnValueIgnored") // The tests check the connection's output.
class Http2HandlerTest {
    private record Frame(byte type, int streamId, ByteBuf payload) {}

    private final TestConnection connection = new TestConnection();
    private final Http2HeadersEncoder headersEncoder = new DefaultHttp2HeadersEncoder();

    Http2HandlerTest() {
        connection.channel.writeInbound(Http2CodecUtil.connectionPrefaceBuf());
        sendFrame(Http2FrameTypes.SETTINGS, 0, Unpooled.EMPTY_BUFFER);
    }

    @Test
    void writesSmallFramesOfAllStreamsInOneBufferAndBeforeLaterTrailers() throws Exception {
        Http2Exchange first = openStream(1);
        assertFalse(first.sharesConnection());
        Http2Exchange second = openStream(3);
        assertTrue(first.sharesConnection());
        assertEquals(first.getConnectionId(), second.getConnectionId());
        connection.readOutput();

        for (var exchange : List.of(first, second, first)) exchange.writeData(1, data -> data.writeByte(0));
        second.flush();
        assertEquals(1, connection.channel.outboundMessages().size());
        assertEquals(3, readFrames(Http2FrameTypes.DATA).size());

        first.writeData(1, data -> data.writeByte(0));
        first.sendTrailers(new DefaultHttp2Headers().add("grpc-status", "0"));
        ByteBuf output = connection.readOutput();
        int typeOffset = 3;
        assertEquals(Http2FrameTypes.DATA, output.getByte(typeOffset));
        assertEquals(Http2FrameTypes.HEADERS, output.getByte(Http2CodecUtil.FRAME_HEADER_LENGTH + 1 + typeOffset));
    }

    /** Small writes skip the flow controller's queue and others do not, so this mixes both on two streams. */
    @Test
    void writesDataInOrderAndExactlyAsFarAsWindowsAllow() throws Exception {
        List<Http2Exchange> exchanges = List.of(openStream(1), openStream(3));
        var random = new SplittableRandom(1);
        int[] writtenBytes = new int[2];
        int[] receivedBytes = new int[2];
        int[] streamWindows = {Http2CodecUtil.DEFAULT_WINDOW_SIZE, Http2CodecUtil.DEFAULT_WINDOW_SIZE};
        int connectionWindow = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
        int blockedStepCount = 0;
        for (int step = 0; step < 2_000; step++) {
            int index = random.nextInt(2);
            int byteCount = 1 + random.nextInt(20_000);
            switch (random.nextInt(5)) {
                case 0, 1 -> {
                    if (connectionWindow > byteCount) continue;
                    connectionWindow += byteCount;
                    sendFrame(Http2FrameTypes.WINDOW_UPDATE, 0, Unpooled.copyInt(byteCount));
                }
                case 2, 3 -> {
                    if (streamWindows[index] > byteCount) continue;
                    streamWindows[index] += byteCount;
                    sendFrame(Http2FrameTypes.WINDOW_UPDATE, 1 + 2 * index, Unpooled.copyInt(byteCount));
                }
                default -> {
                    exchanges.get(index).writeData(byteCount, data -> {
                        for (int count = 0; count < byteCount; count++) data.writeByte(writtenBytes[index]++);
                    });
                    exchanges.get(index).flush();
                }
            }
            for (Frame frame : readFrames(Http2FrameTypes.DATA)) {
                int receiver = frame.streamId / 2;
                assertTrue(frame.payload.readableBytes() <= Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE);
                connectionWindow -= frame.payload.readableBytes();
                streamWindows[receiver] -= frame.payload.readableBytes();
                while (frame.payload.isReadable())
                    assertEquals((byte) receivedBytes[receiver]++, frame.payload.readByte());
            }
            for (int stream = 0; stream < 2; stream++) {
                int pendingBytes = writtenBytes[stream] - receivedBytes[stream];
                assertEquals(0, Ints.min(pendingBytes, streamWindows[stream], connectionWindow), "step=" + step);
            }
            if (!Arrays.equals(writtenBytes, receivedBytes)) blockedStepCount++;
        }
        assertTrue(blockedStepCount > 20 && blockedStepCount < 1_980, "blockedStepCount=" + blockedStepCount);
    }

    /** A response of 100,000 bytes exceeds the client's window. */
    @ParameterizedTest
    @CsvSource({"100, false, 1", "100000, false, 0", "100, true, 0"})
    void reportsSuccessOnlyForCompletelyWrittenResponse(int byteCount, boolean hasProblem, int expectedSuccessCount)
            throws Exception {
        sendRequestHeaders(1, "/wait");
        var exchange = connection.exchanges.get(0);
        var successCount = new AtomicInteger();
        exchange.addSuccessListener(successCount::incrementAndGet);

        if (hasProblem) exchange.sendProblem(Problems.create(ErrorCode.OUTCOME_UNKNOWN, ""));
        exchange.sendResponse(HttpResponses.createJsonResponse(new byte[byteCount]));
        connection.readOutput();
        cancelStream(1);

        assertTrue(exchange.isEnded());
        assertEquals(expectedSuccessCount, successCount.get());
    }

    @Test
    void limitsInputWindowOfOneStreamButNotOfItsConnection() throws Exception {
        acknowledgeSettings();
        Http2Exchange exchange = openStream(1);
        exchange.setDataListener((data, isLast) -> exchange.acknowledgeInput(data.readableBytes()));
        connection.readOutput();
        exchange.limitInputWindow(0);
        for (int count = 0; count < 64; count++)
            sendFrame(Http2FrameTypes.DATA, 1, Unpooled.wrappedBuffer(new byte[16 << 10]));
        assertEquals(Map.of(0, 1 << 20), readWindowUpdates());

        exchange.limitInputWindow(1_000);
        assertEquals(Map.of(1, 1_000), readWindowUpdates());
        exchange.limitInputWindow(Integer.MAX_VALUE);
        assertEquals(Map.of(1, (1 << 20) - 1_000), readWindowUpdates());
    }

    @Test
    void takesBackTheWindowOfASuspendedStreamUntilAnotherStreamOpens() throws Exception {
        Http2Exchange exchange = openStream(1);
        connection.readOutput();

        exchange.setInputSuspended(true);
        assertEquals(List.of(0), readInitialWindows());
        openStream(3);
        assertEquals(List.of(1 << 20), readInitialWindows());
        exchange.setInputSuspended(true);
        assertEquals(List.of(), readInitialWindows());
    }

    @Test
    void renewsAUsedWindowAfterASuspension() throws Exception {
        acknowledgeSettings();
        Http2Exchange exchange = openStream(1);
        exchange.setDataListener((data, isLast) -> exchange.acknowledgeInput(data.readableBytes()));
        exchange.limitInputWindow(0);
        for (int count = 0; count < 64; count++)
            sendFrame(Http2FrameTypes.DATA, 1, Unpooled.wrappedBuffer(new byte[16 << 10]));
        exchange.setInputSuspended(true);
        acknowledgeSettings();
        connection.readOutput();

        exchange.setInputSuspended(false);
        exchange.limitInputWindow(1_000);
        acknowledgeSettings();

        assertEquals(Map.of(1, 1_000), readWindowUpdates());
    }

    @Test
    void opensAFloodOfAuthenticatedStreamsInTurnsOfOneSlice() throws Exception {
        connection.publicServicesByPath.put("/costly", exchange -> {
            exchange.setCallerClass(CallerClass.AUTHENTICATED);
            exchange.connection.countStream();
            connection.channel.advanceTimeBy(1, TimeUnit.MILLISECONDS);
        });
        int streamId = 1;
        for (int streamCount : new int[] {20, 900}) {
            ByteBuf input = Unpooled.buffer();
            for (int count = 0; count < streamCount; count++, streamId += 2)
                input.writeBytes(encodeRequestHeaders(streamId, "/costly"));
            connection.channel.writeInbound(input);
        }
        assertEquals(20, connection.exchanges.size());

        for (int millis = 0; millis < 1_000; millis++) {
            int previousCount = connection.exchanges.size();
            connection.channel.advanceTimeBy(1, TimeUnit.MILLISECONDS);
            connection.channel.runPendingTasks();
            int startedCount = connection.exchanges.size() - previousCount;
            assertTrue(
                    startedCount <= ReadThrottle.SLICE_BYTES / Http2CodecUtil.FRAME_HEADER_LENGTH,
                    "startedCount=" + startedCount);
        }
        assertEquals(920, connection.exchanges.size());
        assertTrue(connection.channel.config().isAutoRead());
    }

    @Test
    void keepsStreamingCallWithoutTimeoutUntilItsClientCancels() throws Exception {
        Http2Exchange exchange = openStream(1);
        connection.advanceTime(ClientLimits.CALL_TIMEOUT.multipliedBy(3));
        assertFalse(exchange.isEnded());

        cancelStream(1);

        assertTrue(exchange.isEnded());
        assertTrue(connection.channel.isOpen());
    }

    @Test
    void resetsCallWhoseResponseIsUnreadAtItsTimeout() throws Exception {
        sendRequestHeaders(1, "/wait");
        Exchange exchange = connection.exchanges.get(0);
        exchange.sendResponse(HttpResponses.createJsonResponse(new byte[Http2CodecUtil.DEFAULT_WINDOW_SIZE + 1]));
        connection.advanceTime(ClientLimits.CALL_TIMEOUT.minusSeconds(1));
        assertFalse(exchange.isEnded());

        connection.advanceTime(Duration.ofSeconds(1));

        assertEquals(1, readFrames(Http2FrameTypes.RST_STREAM).size());
        assertTrue(exchange.isEnded());
    }

    @Test
    void servesCallThatCrossesGoAway() throws Exception {
        openStream(1).drainConnection();
        assertEquals(1, readFrames(Http2FrameTypes.GO_AWAY).size());

        sendRequestHeaders(3, "/refuse");

        assertEquals(3, readFrames(Http2FrameTypes.DATA).get(0).streamId);
    }

    @Test
    void limitsConcurrentCallsBeforeSettingsAreAcknowledged() throws Exception {
        for (int index = 0; index <= ClientLimits.MAX_CALLS_PER_CONNECTION; index++)
            sendRequestHeaders(1 + 2 * index, "/wait");

        assertEquals(ClientLimits.MAX_CALLS_PER_CONNECTION, connection.exchanges.size());
    }

    @Test
    void closesConnectionAfterTooManyCancellations() throws Exception {
        for (int index = 0; index <= ClientLimits.MAX_CANCELLATIONS_PER_MINUTE; index++) {
            assertTrue(connection.channel.isOpen());
            sendRequestHeaders(1 + 2 * index, "/wait");
            cancelStream(1 + 2 * index);
        }
        assertFalse(connection.channel.isOpen());
    }

    @Test
    void evictsOldestUnauthenticatedCallsAndKeepsAuthenticatedOnes() throws Exception {
        var page = new byte[100 << 10];
        connection.publicServicesByPath.put(
                "/page", exchange -> exchange.sendResponse(HttpResponses.createJsonResponse(page)));
        Http2Exchange authenticated = openStream(1);
        for (int index = 1; index <= 150; index++) sendRequestHeaders(1 + 2 * index, "/page");

        long openCount = connection.exchanges.stream()
                .filter(exchange -> !exchange.isEnded())
                .count();
        assertEquals(TestConnection.BUFFER_BUDGET_BYTES / 2.0 / page.length, (double) openCount, 2);
        assertEquals(3, readFrames(Http2FrameTypes.RST_STREAM).get(0).streamId);
        assertFalse(Iterables.getLast(connection.exchanges).isEnded());
        assertFalse(authenticated.isEnded());
        connection.channel.close();
        for (CallerClass callerClass : CallerClass.values()) assertEquals(0, connection.getHeldBytes(callerClass));
    }

    /** The event loop reads all other ready connections before it runs the task that fires channelInactive. */
    @Test
    void dropsStreamsOfAbortedConnectionBeforeAnyQueuedTask() throws Exception {
        Http2Exchange exchange = openStream(1);
        var streams = connection.channel.pipeline().get(Http2Handler.class).connection();
        var retainedCount = new AtomicInteger(-1);
        connection.channel.closeFuture().addListener(closed -> retainedCount.set(streams.numActiveStreams()));
        exchange.connection.abort();

        assertEquals(0, retainedCount.get(), "retained streams");
    }

    @Test
    void resetsAnsweredCallWhoseRequestNeverEnds() throws Exception {
        openStream(1);
        long initialBytes = connection.getHeldBytes(CallerClass.AUTHENTICATED);
        sendRequestHeaders(3, "/refuse");
        assertTrue(connection.getHeldBytes(CallerClass.AUTHENTICATED) > initialBytes);
        connection.advanceTime(ClientLimits.CALL_TIMEOUT);
        assertEquals(3, Iterables.getOnlyElement(readFrames(Http2FrameTypes.RST_STREAM)).streamId);
        assertEquals(initialBytes, connection.getHeldBytes(CallerClass.AUTHENTICATED));
    }

    @ParameterizedTest
    @CsvSource({
        "/grpc.health.v1.Health/Check, 0, 90",
        "/grpc.health.v1.Health/Check, 3, 31",
        "/grpc.health.v1.Health/Check, 5, 90",
        "/grpc.health.v1.Health/Watch, 0, 90",
        "/grpc.health.v1.Health/Watch, 3, 31",
        "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo, 0, 90",
        "/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo, 3, 31"
    })
    void endsIncompleteHealthAndReflectionCalls(String path, int byteCount, int timeoutSeconds) throws Exception {
        ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
        try (var services = new GrpcMetaServices(CompletableFuture::new, executor)) {
            connection.publicServicesByPath.putAll(services.createServices());
            sendRequestHeaders(1, path);
            sendFrame(Http2FrameTypes.DATA, 1, Unpooled.wrappedBuffer(new byte[byteCount]));
            connection.advanceTime(Duration.ofSeconds(timeoutSeconds - 1));
            assertFalse(connection.exchanges.get(0).isEnded());
            connection.advanceTime(Duration.ofSeconds(1));
            connection.channel.runPendingTasks();
            assertTrue(connection.exchanges.get(0).isEnded());
        } finally {
            executor.shutdownNow();
        }
    }

    private Http2Exchange openStream(int streamId) throws Http2Exception {
        sendRequestHeaders(streamId, "/stream");
        var exchange = (Http2Exchange) Iterables.getLast(connection.exchanges);
        exchange.writeHeaders(new DefaultHttp2Headers().status("200"));
        exchange.flush();
        return exchange;
    }

    private void cancelStream(int streamId) {
        sendFrame(Http2FrameTypes.RST_STREAM, streamId, Unpooled.copyInt((int) Http2Error.CANCEL.code()));
    }

    private void sendRequestHeaders(int streamId, String path) throws Http2Exception {
        connection.channel.writeInbound(encodeRequestHeaders(streamId, path));
    }

    private ByteBuf encodeRequestHeaders(int streamId, String path) throws Http2Exception {
        ByteBuf block = Unpooled.buffer();
        headersEncoder.encodeHeaders(
                streamId,
                new DefaultHttp2Headers()
                        .method("POST")
                        .scheme("http")
                        .path(path)
                        .add("content-type", "application/grpc"),
                block);
        return encodeFrame(Http2FrameTypes.HEADERS, streamId, block);
    }

    private void sendFrame(byte type, int streamId, ByteBuf payload) {
        connection.channel.writeInbound(encodeFrame(type, streamId, payload));
    }

    private void acknowledgeSettings() {
        ByteBuf acknowledgement = Unpooled.buffer();
        Http2CodecUtil.writeFrameHeader(acknowledgement, 0, Http2FrameTypes.SETTINGS, new Http2Flags().ack(true), 0);
        connection.channel.writeInbound(acknowledgement);
    }

    /** Each of these frames has only that setting. */
    private List<Integer> readInitialWindows() {
        return readFrames(Http2FrameTypes.SETTINGS).stream()
                .map(frame -> frame.payload.getInt(Short.BYTES))
                .toList();
    }

    private Map<Integer, Integer> readWindowUpdates() {
        return readFrames(Http2FrameTypes.WINDOW_UPDATE).stream()
                .collect(Collectors.toMap(Frame::streamId, frame -> frame.payload.readInt(), Integer::sum));
    }

    private static ByteBuf encodeFrame(byte type, int streamId, ByteBuf payload) {
        ByteBuf frame = Unpooled.buffer();
        Http2Flags flags = new Http2Flags().endOfHeaders(type == Http2FrameTypes.HEADERS);
        Http2CodecUtil.writeFrameHeader(frame, payload.readableBytes(), type, flags, streamId);
        return frame.writeBytes(payload);
    }

    /** Consumes all output, and returns its frames of {@code expectedType}. */
    private List<Frame> readFrames(byte expectedType) {
        List<Frame> frames = new ArrayList<>();
        for (ByteBuf output = connection.readOutput(); output.isReadable(); ) {
            int length = output.readUnsignedMedium();
            var frame = new Frame(output.readByte(), output.skipBytes(1).readInt(), output.readSlice(length));
            if (frame.type == expectedType) frames.add(frame);
        }
        return frames;
    }
}
