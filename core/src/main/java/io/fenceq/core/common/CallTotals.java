package io.fenceq.core.common;

/** The sums over some calls, by which the limits that they count against are released. */
public final class CallTotals {
    public int enqueueCallCount;
    public int enqueuedTaskCount;
    public long enqueueBytes;
    /** The part of the admission window that the enqueues hold. */
    public int admissionCost;

    public int receiptCount;
    /** Calls with neither tasks nor a receipt. */
    public int otherCount;
    /** Of all calls but enqueues. */
    public long otherBytes;
}
