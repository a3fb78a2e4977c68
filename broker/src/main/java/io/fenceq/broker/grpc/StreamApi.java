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

/** Serves the gRPC method OpenStream, and keeps the open streams. */
public final class StreamApi {
    public static final String PATH = "/" + FenceqGrpc.getOpenStreamMethod().getFullMethodName();

    /** An estimate for the state of a stream here and in its gateway. */
    private static final int STREAM_BYTES = 4 << 10;

    private final Set<GrpcStream> streams = ConcurrentHashMap.newKeySet();
    private final GatewayAccess gatewayAccess;
    private final MemoryBudget outputBudget;

    public StreamApi(GatewayAccess gatewayAccess, MemoryBudget outputBudget) {
        this.gatewayAccess = gatewayAccess;
        this.outputBudget = outputBudget;
    }

    public void serveStream(Exchange exchange) {
        // Eviction alone is too late for a burst, because a gateway drops an ended stream only in a later task.
        long maxStreamCount = outputBudget.getLimitBytes() / STREAM_BYTES;
        if (streams.size() >= maxStreamCount) {
            throw new ApiException(Problems.create(
                    ErrorCode.OVERLOADED, "the broker has its limit of " + maxStreamCount + " streams"));
        }
        var call = new GrpcCall(
                GrpcResponses.requireGrpcExchange(exchange), exchange.connection.inputBudget, outputBudget);
        var stream = new GrpcStream(exchange, call, gatewayAccess);
        streams.add(stream);
        exchange.addEndListener(() -> streams.remove(stream));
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
