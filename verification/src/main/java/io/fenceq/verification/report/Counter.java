package io.fenceq.verification.report;

import com.google.common.base.CaseFormat;

/** The counters of a run. Those without the prefix MEASURED include the warm-up and the drain. */
public enum Counter {
    SENT,
    ACKNOWLEDGED,
    FAILED_ENQUEUE,
    HAND_OUT,
    /** Hand-outs of a second or later attempt. */
    LATER_ATTEMPT,
    COMPLETED,
    MEASURED_COMPLETED,
    MEASURED_WAITED,
    /** Tasks that were cancelled with a predecessor, and so have no dispatch latency. */
    MEASURED_CANCELLED,
    /** Milliseconds of CPU that the host of the generator's virtual machine gave to others. */
    MEASURED_STEAL_MILLIS,
    /** Deliberate repeats of a task key that got the expected answer. */
    CHECKED_DUPLICATE,
    WATERMARK_SAMPLE,
    /** Hand-outs to the workers that abandon tasks or answer late. */
    UNRELIABLE_HAND_OUT,
    /** Events that readers of change feeds received. */
    FEED_EVENT,
    /** Retries, cancellations and redrives by the operator. */
    REPAIR,
    PAUSE,
    /** The operator's scenarios that met all their expectations. */
    SCENARIO,
    /** Repairs, pauses and scenarios that were still running at the end of the drain. */
    UNFINISHED_OPERATION,
    STALE_ATTEMPT,
    STALE_EPOCH,
    /** Hand-outs of tasks that an earlier run left in the queues. */
    FOREIGN_HAND_OUT,
    UNVERIFIED_HAND_OUT,
    /** Tasks that were unfinished at the end of the drain. */
    BACKLOG,
    UNDRAINED_QUEUE,
    /** Write requests that the store answered with an unknown outcome. */
    STORE_TIMEOUT,
    /** Lease renewals after an uncertain write. */
    UNCERTAIN_WRITE;

    /** True if several generators can see the same events. */
    boolean isClusterWide() {
        return this == STORE_TIMEOUT || this == UNCERTAIN_WRITE || this == MEASURED_STEAL_MILLIS;
    }

    String getFieldName() {
        return CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.LOWER_CAMEL, name()) + "Count";
    }
}
