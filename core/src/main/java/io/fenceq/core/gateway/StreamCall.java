package io.fenceq.core.gateway;

import io.fenceq.core.access.Permissions;
import io.fenceq.core.access.Principal;
import io.fenceq.core.common.Context;
import io.fenceq.core.common.Receipt;
import io.fenceq.core.gateway.request.EncodedRequest;
import io.fenceq.core.gateway.routing.Call;
import io.fenceq.core.gateway.routing.CallerStatus;
import io.fenceq.core.gateway.routing.EncodedCall;
import io.fenceq.core.gateway.routing.QueueRoute;
import io.fenceq.core.gateway.routing.Router;
import io.fenceq.core.metrics.CoreMetrics.Latency;
import io.fenceq.protocol.v1.EnqueueTaskResponse;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.wire.FieldReader;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A stream's request that passes the gateway without being parsed. See journal/flat-gateway.md. */
final class StreamCall extends EncodedCall {
    private final ClientStream stream;
    private final long clientRequestId;
    private final int heapBytes;
    private final int shareBucket;
    private final boolean hasTimeout;

    private StreamCall(ClientStream stream, EncodedRequest request, @Nullable QueueRoute route, int shard) {
        super(
                Arrays.copyOfRange(request.bytes, request.offset, request.offset + request.length),
                route,
                request.getCallOrder(),
                shard,
                stream.gateway.nextCallId,
                stream.gateway.context.getNanos(),
                route == null ? 0 : stream.gateway.getTransitMillis(stream.callerStatus));
        this.stream = stream;
        clientRequestId = request.getId();
        heapBytes = request.estimateHeapBytes();
        hasTimeout = request.hasTimeout();
        shareBucket = request.getQueue() == null ? 0 : QueueShares.getBucket(request.getQueue());
    }

    /** Returns false, and changes nothing, unless {@code request} is small, permitted, admitted and can be sent now. */
    static boolean tryStart(ClientStream stream, EncodedRequest request) {
        if (request.length >= Call.BYTES_PER_EXTENSION_SECOND) return false;
        Gateway gateway = stream.gateway;
        if (request.hasTimeout() && gateway.router.pauses.getPauseMillis() > 0) return false;
        String queue = request.getQueue();
        if (!gateway.admission.hasCapacity(queue == null ? 0 : 1, queue == null, request.estimateHeapBytes()))
            return false;
        StreamCall call = queue == null ? createCompletion(stream, request) : createEnqueue(stream, request, queue);
        if (call == null || !gateway.router.trySend(call)) return false;
        gateway.nextCallId++;
        call.updateAdmission(1);
        return true;
    }

    private static @Nullable StreamCall createEnqueue(ClientStream stream, EncodedRequest request, String queue) {
        if (!Permissions.mayProduce(stream.principal, queue)) return null;
        QueueRoute route = stream.gateway.directory.findCachedRoute(queue);
        if (route == null || !stream.gateway.queueShares.hasCapacity(QueueShares.getBucket(queue))) return null;
        return new StreamCall(stream, request, route, route.getShard(request.getPartition(route.partitionCount())));
    }

    private static @Nullable StreamCall createCompletion(ClientStream stream, EncodedRequest request) {
        Receipt receipt = request.getReceipt();
        return receipt != null
                        && Permissions.mayConsume(stream.principal)
                        && stream.gateway.validator.hasValidShard(receipt)
                ? new StreamCall(stream, request, null, receipt.shard())
                : null;
    }

    @Override
    protected Principal getPrincipal() {
        return stream.principal;
    }

    @Override
    protected CallerStatus getCaller() {
        return stream.callerStatus;
    }

    @Override
    protected void finishCall(byte[] bytes, int resultOffset, int resultLength) {
        Context context = stream.gateway.context;
        context.metrics.recordLatency(
                route == null ? Latency.COMPLETION : Latency.ENQUEUE, context.getNanos() - startNanos);
        updateAdmission(-1);
        if (route != null) recordEnqueue(route, new FieldReader(bytes, resultOffset, resultLength));
        stream.sendResult(
                clientRequestId,
                route == null ? Response.COMPLETE_TASK_FIELD_NUMBER : Response.ENQUEUE_TASK_FIELD_NUMBER,
                bytes,
                resultOffset,
                resultLength);
        stream.recordSuccess();
    }

    @Override
    protected Router.Subrequest convertToSubrequest(long requestId) {
        Gateway gateway = stream.gateway;
        Request parsed = EncodedRequest.parseRequest(request, 0, request.length);
        updateAdmission(-1);
        Consumer<Response> callback =
                gateway.addPendingRequest(parsed, startNanos, stream.createCallback(parsed, false));
        var call = new Call(stream.principal, startNanos + Call.TIMEOUT_NANOS, callId, callback);
        call.caller = stream.callerStatus;
        call.transitMillis = transitMillis;
        call.callOrder = callOrder;
        return gateway.taskRequests.createSentSubrequest(call, parsed, route, requestId);
    }

    private void recordEnqueue(QueueRoute queueRoute, FieldReader result) {
        int partition = 0;
        boolean isDuplicate = false;
        while (result.hasRemaining()) {
            switch (result.readFieldNumber()) {
                case EnqueueTaskResponse.PARTITION_FIELD_NUMBER -> partition = (int) result.readVarint();
                case EnqueueTaskResponse.DUPLICATE_FIELD_NUMBER -> isDuplicate = result.readVarint() != 0;
                default -> result.skipValue();
            }
        }
        stream.recordEnqueue(queueRoute, partition, isDuplicate, hasTimeout);
    }

    private void updateAdmission(int sign) {
        stream.gateway.admission.update(route == null ? 0 : 1, route == null, heapBytes, sign);
        if (route != null) stream.gateway.queueShares.update(shareBucket, sign, (long) sign * request.length);
    }
}
