package io.fenceq.core.call;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.math.LongMath;
import io.fenceq.core.common.CallTotals;
import io.fenceq.core.common.Context;
import io.fenceq.core.common.Receipt;
import io.fenceq.core.environment.Preloadable;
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
public final class ShardCall {
    public interface Responder {
        void sendResponse(ShardResponse response);

        /** The range has length-delimited ShardResponses. */
        void sendEncodedResponses(byte[] bytes, int offset, int length);

        /** Runs {@code action} if the caller of the waiting {@code call} disconnects. Null removes it. */
        default void setAbandonAction(ShardCall call, @Nullable Runnable action) {}
    }

    /** Holds capacity for calls until they are answered. */
    public interface Listener extends Preloadable {
        /** Calls that are not {@code isSuccessful} may not have reached the store. */
        void onAnswered(CallTotals calls, boolean isSuccessful);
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
    public int splitCount;
    public long transitMillis;
    /** Request.timeout_millis, or 0. */
    public int timeoutMillis;

    public @Nullable CallOrder callOrder;

    /** The part of the admission window that an enqueue holds, from its start on. */
    public int admissionCost;

    /** Of an enqueue that admission control has started. */
    public @Nullable Listener admissionListener;

    /** Of a call that counts against the limits on pending requests. */
    public @Nullable Listener shardListener;

    // Of the tenure that has started the call.
    long tenureEpoch;
    long historyId;

    public final Responder responder;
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
            public void sendEncodedResponses(byte[] bytes, int offset, int length) {
                onAnswered.run();
            }
        });
        call.request = request;
        return call;
    }

    public boolean isEnqueue() {
        return !tasks.isEmpty();
    }

    /** Returns an upper bound of the time since the gateway began the call of an enqueue. */
    public long getElapsedMillis(long nowMillis) {
        long gatewayArrivalMillis = deadlineMillis - extensionMillis - Context.CALL_TIMEOUT_MILLIS;
        return Math.max(0, nowMillis - gatewayArrivalMillis);
    }

    /** Returns an upper bound of the time since the client sent this try. It is far too high if the client's clock is slow. */
    public long getDelayMillis(long nowMillis) {
        return transitMillis + getElapsedMillis(nowMillis);
    }

    /** Returns {@code statedAgeMillis} plus the upload and {@link #getDelayMillis}, which all tasks of the request share. */
    public long addDelayMillis(long statedAgeMillis, long nowMillis) {
        long uploadMillis = callOrder == null ? 0 : Math.max(0, callOrder.getUploadMillis());
        return LongMath.saturatedAdd(
                LongMath.saturatedAdd(Math.max(0, statedAgeMillis), uploadMillis), getDelayMillis(nowMillis));
    }

    /** Returns the queue of an enqueue's first task. */
    public long getFirstQueueId() {
        return tasks.get(0).queueId;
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
        markAnswered();
        boolean isSuccessful = response.hasResponse() && !response.getResponse().hasProblem();
        var totals = new CallTotals();
        addToTotals(totals);
        if (shardListener != null) shardListener.onAnswered(totals, isSuccessful);
        if (admissionListener != null) admissionListener.onAnswered(totals, isSuccessful);
        responder.sendResponse(response.setId(id)
                .setTenureEpoch(tenureEpoch)
                .setHistoryId(historyId)
                .build());
    }

    /**
     * Writes a length-delimited ShardResponse for an {@link AnswerRun}. {@code resultWriter} writes the content of the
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

    public int preloadMemory() {
        return shard + tasks.size();
    }

    /** The tenure has ended. If {@code wasSent}, the call may have been committed. */
    public void onAbandoned(boolean wasSent) {
        reject(wasSent ? Rejection.IN_DOUBT : Rejection.NOT_OWNER);
    }

    void markAnswered() {
        checkState(!isAnswered, "the call with id=%s is answered twice", id);
        isAnswered = true;
    }

    void addToTotals(CallTotals totals) {
        if (isEnqueue()) {
            totals.enqueueCallCount++;
            totals.enqueuedTaskCount += tasks.size();
            totals.enqueueBytes += heapBytes;
            totals.admissionCost += admissionCost;
            return;
        }
        if (receipt != null) totals.receiptCount++;
        else totals.otherCount++;
        totals.otherBytes += heapBytes;
    }
}
