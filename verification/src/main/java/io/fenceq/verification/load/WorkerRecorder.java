package io.fenceq.verification.load;

import com.google.common.collect.Iterators;
import io.fenceq.client.AttemptId;
import io.fenceq.client.WorkerListener;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.verification.history.AttemptHistory;
import io.fenceq.verification.history.HandOut;
import io.fenceq.verification.history.ViolationType;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** Records everything that one SDK worker sends and receives. Runs on that worker's event loop. */
final class WorkerRecorder implements WorkerListener {
    /** Attempts that the SDK drops without a request never end here; beyond this many, the oldest is forgotten. */
    private static final int MAX_ATTEMPT_COUNT = 100_000;

    private final Map<AttemptId, HeldAttempt> attemptsById = new LinkedHashMap<>();

    /** Attempts that were released on a notice alone. The checker never sees their leases, which may have ended. */
    private final Set<AttemptId> releasedUnseenIds = new HashSet<>();

    private final RunContext context;
    private final ReceiptRecorder receipts;
    private final int workerIndex;
    private int usedSlotCount;

    WorkerRecorder(RunContext context, int workerIndex) {
        this.context = context;
        this.receipts = new ReceiptRecorder(context);
        this.workerIndex = workerIndex;
    }

    @Override
    public void onHandOut(LeasedTask task, boolean isClaimed) {
        // onTryEnded has recorded a claim already.
        if (!isClaimed) {
            recordHandOut(task, true, HandOut.UNKNOWN_NANOS);
        }
    }

    private void recordHandOut(LeasedTask task, boolean isPushed, long requestSentNanos) {
        var id = AttemptId.of(task);
        if (!releasedUnseenIds.isEmpty() && releasedUnseenIds.contains(id)) {
            return;
        }
        AttemptHistory attempt = context.recordHandOut(task, workerIndex, isPushed, requestSentNanos);
        if (attempt == null) {
            return;
        }
        HeldAttempt previous = attemptsById.get(id);
        attemptsById.put(id, new HeldAttempt(attempt, previous == null ? isPushed : previous.needsSlot));
        int slotCount = context.workload().workers().slotCount();
        if (isPushed && previous == null && ++usedSlotCount > slotCount) {
            context.checker()
                    .getViolations()
                    .addViolation(
                            ViolationType.EXCESS_HAND_OUT,
                            "worker " + workerIndex + " has only " + slotCount + " slots",
                            id);
        }
        if (attemptsById.size() > MAX_ATTEMPT_COUNT) {
            Iterator<HeldAttempt> oldestFirst = attemptsById.values().iterator();
            if (Iterators.tryFind(oldestFirst, held -> !held.needsSlot).isPresent()) oldestFirst.remove();
        }
    }

    @Override
    public void onTrySent(AttemptId id, Request request) {
        HeldAttempt attempt = attemptsById.get(id);
        if (attempt != null) {
            if (!request.hasExtendLease()) releaseSlot(attempt);
            receipts.recordRequest(attempt.history, request);
        } else if (request.hasReleaseTask()) {
            releasedUnseenIds.add(id); // Only a stopping worker does this, so the set stays small.
        }
    }

    @Override
    public void onTryEnded(AttemptId id, Request request, Response response, long sentNanos) {
        if (response.getExtendLease().hasTask()) {
            recordHandOut(response.getExtendLease().getTask(), false, sentNanos);
        }
        HeldAttempt attempt = attemptsById.get(id);
        if (attempt == null) return;
        if (response.getProblem().getCode() == ErrorCode.STALE_ATTEMPT) releaseSlot(attempt);
        if (receipts.recordResponse(attempt.history, request, response, sentNanos)) attemptsById.remove(id);
    }

    private void releaseSlot(HeldAttempt attempt) {
        if (attempt.needsSlot) usedSlotCount--;
        attempt.needsSlot = false;
    }

    private static final class HeldAttempt {
        final AttemptHistory history;

        /** It was pushed, no outcome was sent, and it is not known to be stale. */
        boolean needsSlot;

        HeldAttempt(AttemptHistory history, boolean needsSlot) {
            this.history = history;
            this.needsSlot = needsSlot;
        }
    }
}
