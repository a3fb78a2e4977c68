package io.fenceq.core.call;

/** The sums over some calls, by which the limits that they count against are released. */
public final class CallTotals {
    public int enqueueCallCount;
    public int enqueuedTaskCount;
    public long enqueueBytes;
    /** See {@link ShardCall#admissionCost}. */
    public int admissionCost;

    public int receiptCount;
    /** Calls with neither tasks nor a receipt. */
    public int otherCount;
    /** Of all calls but enqueues. */
    public long otherBytes;

    void addCall(ShardCall call) {
        if (call.isEnqueue()) {
            enqueueCallCount++;
            enqueuedTaskCount += call.tasks.size();
            enqueueBytes += call.heapBytes;
            admissionCost += call.admissionCost;
            return;
        }
        if (call.receipt != null) receiptCount++;
        else otherCount++;
        otherBytes += call.heapBytes;
    }
}
