package io.fenceq.verification.load;

import io.fenceq.client.AttemptId;
import io.fenceq.client.WorkerListener;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.verification.history.AttemptHistory;
import io.fenceq.verification.history.HandOut;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** Records everything that one SDK worker sends and receives. Runs on that worker's event loop. */
final class WorkerRecorder implements WorkerListener {
    /** Attempts that the SDK drops without a request never end here; beyond this many, the oldest is forgotten. */
    private static final int MAX_ATTEMPT_COUNT = 100_000;

    private final Map<AttemptId, AttemptHistory> attemptsById = new LinkedHashMap<>();

    /** Attempts that were released on a notice alone. The checker never sees their leases, which may have ended. */
    private final Set<AttemptId> releasedUnseenIds = new HashSet<>();

    private final RunContext context;
    private final ReceiptRecorder receipts;
    private final int workerIndex;

    WorkerRecorder(RunContext context, int workerIndex) {
        this.context = context;
        this.receipts = new ReceiptRecorder(context);
        this.workerIndex = workerIndex;
    }

    @Override
    public void onHandOut(LeasedTask task, boolean isClaimed) {
        // onTryEnded has recorded a claim already.
        if (!isClaimed) {
            recordHandOut(task, true, HandOut.UNKNOWN_TIME);
        }
    }

    private void recordHandOut(LeasedTask task, boolean isPushed, long requestSentNanos) {
        var id = new AttemptId(task.getQueue(), task.getPartition(), task.getTaskId(), task.getAttempt());
        if (!releasedUnseenIds.isEmpty() && releasedUnseenIds.contains(id)) {
            return;
        }
        AttemptHistory attempt = context.recordHandOut(task, workerIndex, isPushed, requestSentNanos);
        if (attempt == null) {
            return;
        }
        attemptsById.put(id, attempt);
        if (attemptsById.size() > MAX_ATTEMPT_COUNT) {
            attemptsById.remove(attemptsById.keySet().iterator().next());
        }
    }

    @Override
    public void onTrySent(AttemptId id, Request request) {
        AttemptHistory attempt = attemptsById.get(id);
        if (attempt != null) {
            receipts.recordRequest(attempt, request);
        } else if (request.hasReleaseTask()) {
            releasedUnseenIds.add(id); // Only a stopping worker does this, so the set stays small.
        }
    }

    @Override
    public void onTryEnded(AttemptId id, Request request, Response response, long sentNanos) {
        if (response.getExtendLease().hasTask()) {
            recordHandOut(response.getExtendLease().getTask(), false, sentNanos);
        }
        AttemptHistory attempt = attemptsById.get(id);
        if (attempt != null && receipts.recordResponse(attempt, request, response, sentNanos)) {
            attemptsById.remove(id);
        }
    }
}
