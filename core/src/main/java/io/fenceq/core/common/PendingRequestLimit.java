package io.fenceq.core.common;

import static com.google.common.base.Preconditions.checkState;

import io.fenceq.core.environment.Preloadable;
import io.fenceq.core.metrics.CoreMetrics;
import io.fenceq.protocol.Enqueues;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;

/** Limits the number and size of unanswered requests. Enqueues are refused first, so that workers can drain. */
public final class PendingRequestLimit implements Preloadable {
    private static final int OTHER_REQUEST_FACTOR = 4;

    /** Completions, extensions and typical tasks are smaller, and so are limited only by their number. */
    private static final int SMALL_REQUEST_BYTES = 512;

    private final Context context;
    private final Response refusal;
    private final int maxEnqueues;
    private final long maxEnqueueBytes;

    /** Requests with a receipt are counted apart from polls and queries, and one per lease fits. */
    private final int maxReceiptCount;

    private int receiptCount;
    private int enqueueCount;
    private long enqueueBytes;
    private int otherCount;
    private long otherBytes;

    public PendingRequestLimit(Context context, String scope, int maxEnqueues, long maxEnqueueBytes) {
        this.context = context;
        refusal = Problems.createResponse(
                ErrorCode.OVERLOADED,
                scope + " of broker " + context.nodeName + " has too many pending requests: maxEnqueues=" + maxEnqueues
                        + ", maxEnqueueBytes=" + maxEnqueueBytes);
        this.maxEnqueues = Math.max(1, maxEnqueues);
        this.maxEnqueueBytes = maxEnqueueBytes;
        // A shard has a smaller maxEnqueues than its owner, so one stalled shard cannot fill the owner's limit.
        maxReceiptCount =
                this.maxEnqueues + Math.max(OTHER_REQUEST_FACTOR * this.maxEnqueues, context.options.maxLeases());
    }

    /** Returns whether {@code request} fits. One enqueue of any valid size always does. */
    public boolean hasCapacity(Request request) {
        return hasCapacity(Enqueues.countTasks(request), hasReceipt(request), HeapSizes.estimateRequest(request));
    }

    /** {@code taskCount} is 0 unless the request is an enqueue. */
    public boolean hasCapacity(int taskCount, boolean hasReceipt, long heapBytes) {
        return taskCount == 0
                ? (hasReceipt ? receiptCount < maxReceiptCount : otherCount < OTHER_REQUEST_FACTOR * maxEnqueues)
                        && (otherBytes <= OTHER_REQUEST_FACTOR * maxEnqueueBytes || heapBytes <= SMALL_REQUEST_BYTES)
                : enqueueCount < maxEnqueues && (enqueueBytes <= maxEnqueueBytes || heapBytes <= SMALL_REQUEST_BYTES);
    }

    @Override
    public int preloadMemory() {
        return enqueueCount + (int) otherBytes;
    }

    public void add(Request request) {
        update(request, 1);
    }

    public void remove(Request request) {
        update(request, -1);
    }

    public void removeCalls(CallTotals calls) {
        enqueueCount -= calls.enqueuedTaskCount;
        enqueueBytes -= calls.enqueueBytes;
        receiptCount -= calls.receiptCount;
        otherCount -= calls.otherCount;
        otherBytes -= calls.otherBytes;
        checkState(
                (enqueueCount | enqueueBytes | receiptCount | otherCount | otherBytes) >= 0,
                "more calls were removed than added");
    }

    public Response createRefusal() {
        context.metrics.increment(CoreMetrics.Counter.OVERLOADED_REQUESTS);
        return refusal;
    }

    private static boolean hasReceipt(Request request) {
        return request.hasCompleteTask()
                || request.hasFailTask()
                || request.hasReleaseTask()
                || request.hasExtendLease();
    }

    private void update(Request request, int sign) {
        update(Enqueues.countTasks(request), hasReceipt(request), HeapSizes.estimateRequest(request), sign);
    }

    /** {@code sign} is 1 to add a request, and -1 to remove it. */
    public void update(int taskCount, boolean hasReceipt, long heapBytes, int sign) {
        if (taskCount == 0) {
            if (hasReceipt) receiptCount += sign;
            else otherCount += sign;
            otherBytes += sign * heapBytes;
        } else {
            enqueueCount += sign * taskCount;
            enqueueBytes += sign * heapBytes;
        }
    }
}
