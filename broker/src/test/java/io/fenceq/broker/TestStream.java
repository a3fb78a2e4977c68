package io.fenceq.broker;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertNotNull;

import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.FenceqGrpc;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.ServerFrame;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Predicate;

/** An OpenStream call that can send any bytes as a message, and reads only after {@link #startReading}. */
final class TestStream {
    static final MethodDescriptor.Marshaller<byte[]> RAW_MARSHALLER = new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(byte[] message) {
            return new ByteArrayInputStream(message);
        }

        @Override
        public byte[] parse(InputStream input) {
            throw new UnsupportedOperationException("for requests only");
        }
    };

    final ClientCall<byte[], ServerFrame> call;
    private final BlockingQueue<ServerFrame> frames = new LinkedBlockingQueue<>();
    private final CompletableFuture<Status> status = new CompletableFuture<>();
    private volatile Problem problem;

    TestStream(Channel channel) {
        call = channel.newCall(acceptRawRequests(FenceqGrpc.getOpenStreamMethod()), CallOptions.DEFAULT);
        call.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onMessage(ServerFrame frame) {
                        frames.add(frame);
                    }

                    @Override
                    public void onClose(Status finalStatus, Metadata trailers) {
                        problem = trailers.get(Problems.TRAILER);
                        status.complete(finalStatus);
                    }
                },
                new Metadata());
    }

    static <R> MethodDescriptor<byte[], R> acceptRawRequests(MethodDescriptor<?, R> method) {
        return method.toBuilder(RAW_MARSHALLER, method.getResponseMarshaller()).build();
    }

    TestStream startReading() {
        call.request(Integer.MAX_VALUE);
        return this;
    }

    void sendFrame(ClientFrame.Builder frame) {
        call.sendMessage(frame.build().toByteArray());
    }

    void sendRequests(List<Request> requests) {
        sendFrame(ClientFrame.newBuilder().addAllRequests(requests));
    }

    /** Skips frames until one satisfies {@code condition}. */
    ServerFrame waitForFrame(Predicate<ServerFrame> condition) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + TestBroker.TIMEOUT.toNanos();
        while (true) {
            ServerFrame frame =
                    System.nanoTime() - deadlineNanos > 0 ? null : frames.poll(TestBroker.TIMEOUT.toSeconds(), SECONDS);
            assertNotNull(frame, "no matching frame within " + TestBroker.TIMEOUT);
            if (condition.test(frame)) return frame;
        }
    }

    Status waitForStatus() throws Exception {
        return status.get(TestBroker.TIMEOUT.toSeconds(), SECONDS);
    }

    Problem waitForProblem() throws Exception {
        assertNotNull(waitForStatus().getDescription());
        assertNotNull(problem, () -> "no problem in the trailers of " + status.join());
        return problem;
    }

    /** Waits for the end of the stream and counts the responses that were not taken before. */
    int countResponses() throws Exception {
        waitForStatus();
        return frames.stream().mapToInt(ServerFrame::getResponsesCount).sum();
    }
}
