package io.fenceq.core.call;

import io.fenceq.core.common.CallTotals;
import io.fenceq.core.lease.CommitOutput;
import io.fenceq.core.lease.Tenure;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.core.proto.ShardResponse.Rejection;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive responses of one commit that share their gateway and listeners. It replaces their calls, so that the
 * commit releases them with one copy, and reads no object per call. See journal/commit-release.md.
 */
public final class AnswerRun extends CommitOutput {
    private final ShardCall.Responder responder;
    private final long tenureEpoch;
    private final long historyId;
    private final ShardCall.@Nullable Listener shardListener;
    private final CallTotals totals = new CallTotals();
    private final long firstCallId;
    private @Nullable LongArrayList furtherCallIds;
    /** That of every enqueue in this run. */
    private ShardCall.@Nullable Listener admissionListener;

    private AnswerRun(ShardCall call) {
        responder = call.responder;
        tenureEpoch = call.tenureEpoch;
        historyId = call.historyId;
        shardListener = call.shardListener;
        firstCallId = call.id;
        addCall(call);
    }

    /** Answers {@code call} with what has been written since {@link Tenure#beginOutput}, once that is committed. */
    public static void answerAfterCommit(Tenure tenure, ShardCall call) {
        if (tenure.findLastCallback() instanceof AnswerRun run && run.accepts(call)) {
            if (run.furtherCallIds == null) run.furtherCallIds = new LongArrayList();
            run.furtherCallIds.add(call.id);
            run.addCall(call);
            tenure.extendOutput(run);
        } else {
            tenure.sendAfterCommit(new AnswerRun(call));
        }
    }

    @SuppressWarnings("ReferenceEquality") // Each is one connection, shard or start time.
    private boolean accepts(ShardCall call) {
        return call.responder == responder
                && call.historyId == historyId
                && call.shardListener == shardListener
                && (!call.isEnqueue() || totals.enqueueCallCount == 0 || call.admissionListener == admissionListener);
    }

    private void addCall(ShardCall call) {
        call.markAnswered();
        if (call.isEnqueue()) admissionListener = call.admissionListener;
        call.addToTotals(totals);
    }

    @Override
    public int preloadMemory() {
        return super.preloadMemory()
                + totals.receiptCount
                + (shardListener == null ? 0 : shardListener.preloadMemory());
    }

    @Override
    protected void sendMessage(byte[] bytes, int length) {
        notifyListeners(true);
        responder.sendEncodedResponses(bytes, 0, length);
    }

    @Override
    public void onAbandoned(boolean wasSent) {
        notifyListeners(false);
        rejectCall(firstCallId, wasSent);
        if (furtherCallIds != null) furtherCallIds.forEach(callId -> rejectCall(callId, wasSent));
    }

    private void rejectCall(long callId, boolean wasSent) {
        responder.sendResponse(ShardResponse.newBuilder()
                .setRejection(wasSent ? Rejection.IN_DOUBT : Rejection.NOT_OWNER)
                .setId(callId)
                .setTenureEpoch(tenureEpoch)
                .setHistoryId(historyId)
                .build());
    }

    private void notifyListeners(boolean isSuccessful) {
        if (shardListener != null) shardListener.onAnswered(totals, isSuccessful);
        if (admissionListener != null) admissionListener.onAnswered(totals, isSuccessful);
    }
}
