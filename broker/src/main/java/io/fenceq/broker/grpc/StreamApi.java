package io.fenceq.broker.grpc;

import io.fenceq.broker.call.GatewayAccess;
import io.fenceq.broker.http.Exchange;
import io.fenceq.broker.problem.ApiException;
import io.fenceq.core.common.MemoryBudget;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.FenceqGrpc;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Serves the gRPC method OpenStream, and keeps the open streams. */
public final class StreamApi {
    public static final String PATH = "/" + FenceqGrpc.getOpenStreamMethod().getFullMethodName();

    /** An estimate for the state of a stream here and in its gateway. */
    private static final int STREAM_BYTES = 4 << 10;

    private final Set<GrpcStream> streams = ConcurrentHashMap.newKeySet();

    /** Includes the ended streams, which a gateway drops only in a later task. */
    private final AtomicInteger retainedStreamCount = new AtomicInteger();

    private final GatewayAccess gatewayAccess;
    private final MemoryBudget outputBudget;

    public StreamApi(GatewayAccess gatewayAccess, MemoryBudget outputBudget) {
        this.gatewayAccess = gatewayAccess;
        this.outputBudget = outputBudget;
    }

    public void serveStream(Exchange exchange) {
        exchange.connection.countStream();
        long maxStreamCount = outputBudget.getLimitBytes() / STREAM_BYTES;
        if (retainedStreamCount.get() >= maxStreamCount) {
            throw new ApiException(Problems.create(
                    ErrorCode.OVERLOADED, "the broker has its limit of " + maxStreamCount + " streams"));
        }
        var call = new GrpcCall(
                GrpcResponses.requireGrpcExchange(exchange), exchange.connection.inputBudget, outputBudget);
        var stream = new GrpcStream(exchange, call, gatewayAccess);
        streams.add(stream);
        retainedStreamCount.incrementAndGet();
        exchange.addEndListener(() -> {
            streams.remove(stream);
            gatewayAccess.getGatewayLoop(exchange).execute(retainedStreamCount::decrementAndGet);
        });
        exchange.addHeldBytes(STREAM_BYTES);
        exchange.disableTimeout();
        stream.start();
    }

    public int getStreamCount() {
        return streams.size();
    }

    /** Ends each stream once the requests that it has passed to the core are answered. */
    public void endStreams() {
        streams.forEach(GrpcStream::endForShutdown);
    }
}
