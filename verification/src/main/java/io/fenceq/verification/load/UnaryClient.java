package io.fenceq.verification.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.net.HostAndPort;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.verification.workload.Workload;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/**
 * Makes unary calls with limited concurrency, and repeats each until its response is final. It changes its broker after
 * a failure. Except for {@link #execute} and {@link #close}, its methods and callbacks run on its event loop.
 */
final class UnaryClient implements AutoCloseable {
    private static final int MAX_CONCURRENT_CALLS = 256;
    private static final long RETRY_DELAY_MILLIS = 50;

    interface Callback {
        /** {@code sentNanos} is when the last try was sent. */
        void onResponse(Response response, long sentNanos);
    }

    /** One per broker. Each connects at its first call. */
    private final List<UnaryTransport> transports;

    private final EventLoop eventLoop;
    /** The length of the run limits it. */
    private final ArrayDeque<Runnable> waitingCalls = new ArrayDeque<>();

    private int addressIndex;
    private int callCount;
    private volatile boolean isClosed;

    UnaryClient(Workload.Api api, List<String> addresses, int addressIndex, EventLoop eventLoop) {
        this.addressIndex = addressIndex;
        this.eventLoop = eventLoop;
        transports = addresses.stream()
                .map(HostAndPort::fromString)
                .<UnaryTransport>map(address -> api == Workload.Api.GRPC
                        ? new GrpcTransport(address, eventLoop)
                        : new HttpTransport(address, eventLoop))
                .toList();
    }

    void execute(Runnable action) {
        eventLoop.execute(action);
    }

    Future<?> scheduleAction(long delayNanos, Runnable action) {
        return eventLoop.schedule(action, delayNanos, NANOSECONDS);
    }

    /** {@code requestFactory} runs when the call starts, so that waiting calls hold no payloads. */
    void startCall(Supplier<Request> requestFactory, Callback callback) {
        if (callCount == MAX_CONCURRENT_CALLS) {
            waitingCalls.add(() -> startCall(requestFactory, callback));
            return;
        }
        callCount++;
        sendTry(requestFactory.get(), callback);
    }

    private void sendTry(Request request, Callback callback) {
        if (isClosed) return;
        long sentNanos = System.nanoTime();
        int usedIndex = addressIndex;
        transports.get(usedIndex % transports.size()).sendRequest(request, response -> {
            if (isClosed) return;
            if (!response.getProblem().getRetryable()) {
                callCount--;
                if (!waitingCalls.isEmpty()) waitingCalls.remove().run();
                callback.onResponse(response, sentNanos);
                return;
            }
            if (response.getProblem().getCode() != ErrorCode.OVERLOADED && usedIndex == addressIndex) addressIndex++;
            var unused = scheduleAction(MILLISECONDS.toNanos(RETRY_DELAY_MILLIS), () -> sendTry(request, callback));
        });
    }

    /** Abandons the calls in progress. */
    @Override
    public void close() {
        isClosed = true;
        execute(() -> transports.forEach(UnaryTransport::close));
    }
}
