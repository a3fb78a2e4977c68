package io.fenceq.core.call;

import static com.google.common.base.Preconditions.checkState;

import io.fenceq.core.common.Receipt;
import io.fenceq.core.lease.CommitOutput;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.core.proto.ShardResponse.Rejection;
import io.fenceq.protocol.v1.CallOrder;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.wire.FieldWriter;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One {@link ShardRequest} at its owner. It is answered exactly once. {@link CallDecoder} sets its fields, which that message
 * documents. An enqueue or a plain completion is decoded in place, so {@link #request} has only its rare fields.
 */
public final class ShardCall implements CommitOutput.Recipient {
    public interface Responder {
        void sendResponse(ShardResponse response);

        /** The range is a length-delimited ShardResponse. */
        void sendEncodedResponse(byte[] bytes, int offset, int length);
    }

    /** Holds capacity for a call until it is answered. */
    public interface Listener {
        /** A call that is not {@code isSuccessful} may not have reached the store. */
        void onAnswered(ShardCall call, boolean isSuccessful);
    }

    public long id;
    public int shard;
    public long deadlineMillis = Long.MAX_VALUE;
    public long extensionMillis;
    /** The first of call_ids. */
    public int callId;

    public int callIdPrefix;
    public boolean isInDoubt;
    /** Request.id, which the response repeats. */
    public long clientRequestId;
    /** The size of the client's request in memory. */
    public long heapBytes;

    public ShardRequest request = ShardRequest.getDefaultInstance();
    /** Null unless the request completes, fails, releases or extends an attempt. */
    public @Nullable Receipt receipt;

    // Of an enqueue.
    public List<NewTask> tasks = List.of();
    public boolean isBatch;
    public boolean isOverGatewayShare;
    public long groupId;
    public long transitMillis;
    /** Request.timeout_millis, or 0. */
    public int timeoutMillis;

    public @Nullable CallOrder callOrder;

    // Of the tenure that has started the call.
    private long tenureEpoch;
    private long historyId;

    private final Responder responder;
    private @Nullable Listener firstListener;
    private @Nullable Listener secondListener;
    private boolean isAnswered;

    ShardCall(Responder responder) {
        this.responder = responder;
    }

    /** Returns a call of the owner itself, whose answer is ignored. {@code request} is no client's. */
    public static ShardCall createInternal(ShardRequest request, Runnable onAnswered) {
        var call = new ShardCall(new Responder() {
            @Override
            public void sendResponse(ShardResponse response) {
                onAnswered.run();
            }

            @Override
            public void sendEncodedResponse(byte[] bytes, int offset, int length) {
                onAnswered.run();
            }
        });
        call.request = request;
        return call;
    }

    public boolean isEnqueue() {
        return !tasks.isEmpty();
    }

    /** Returns the queue of an enqueue's first task. */
    public long getFirstQueueId() {
        return tasks.get(0).queueId;
    }

    /** A call has at most two: the scheduler of enqueues, and the limit on pending requests. */
    public void addListener(Listener listener) {
        checkState(secondListener == null, "the call with id=%s has too many listeners", id);
        if (firstListener == null) firstListener = listener;
        else secondListener = listener;
    }

    /** Every further answer names this tenure. */
    public void setTenure(long tenureEpoch, long historyId) {
        this.tenureEpoch = tenureEpoch;
        this.historyId = historyId;
    }

    public void reject(Rejection rejection) {
        answer(ShardResponse.newBuilder().setRejection(rejection));
    }

    public void answer(ShardResponse.Builder response) {
        finish(response.hasResponse() && !response.getResponse().hasProblem());
        responder.sendResponse(response.setId(id)
                .setTenureEpoch(tenureEpoch)
                .setHistoryId(historyId)
                .build());
    }

    /**
     * Writes a length-delimited ShardResponse for {@link #onCommitted}. {@code resultWriter} writes the content of the
     * field {@code resultFieldNumber} of its Response.
     */
    public void writeResponse(FieldWriter output, int resultFieldNumber, Consumer<FieldWriter> resultWriter) {
        int envelopeOffset = output.beginDelimitedMessage();
        output.writeVarint(ShardResponse.ID_FIELD_NUMBER, id);
        output.writeVarint(ShardResponse.TENURE_EPOCH_FIELD_NUMBER, tenureEpoch);
        int responseOffset = output.beginMessage(ShardResponse.RESPONSE_FIELD_NUMBER);
        output.writeVarint(Response.ID_FIELD_NUMBER, clientRequestId);
        int resultOffset = output.beginMessage(resultFieldNumber);
        resultWriter.accept(output);
        output.endMessage(resultOffset);
        output.endMessage(responseOffset);
        output.writeFixed64(ShardResponse.HISTORY_ID_FIELD_NUMBER, historyId);
        output.endMessage(envelopeOffset);
    }

    @Override
    public int preloadMemory() {
        return (isAnswered ? 1 : 0) + shard + (int) heapBytes + tasks.size() + (secondListener == null ? 0 : 1);
    }

    @Override
    public void onCommitted(byte[] bytes, int offset, int length) {
        finish(true);
        responder.sendEncodedResponse(bytes, offset, length);
    }

    @Override
    public void onAbandoned(boolean wasSent) {
        reject(wasSent ? Rejection.IN_DOUBT : Rejection.NOT_OWNER);
    }

    private void finish(boolean isSuccessful) {
        checkState(!isAnswered, "the call with id=%s is answered twice", id);
        isAnswered = true;
        if (secondListener != null) secondListener.onAnswered(this, isSuccessful);
        if (firstListener != null) firstListener.onAnswered(this, isSuccessful);
    }
}
