package io.fenceq.verification.history;

/** The ways in which a history can contradict a guarantee. */
public enum ViolationType {
    /** An acknowledged task was never completed, and its queue no longer holds it. */
    LOST_TASK("G1"),
    /** One task key yielded two task IDs, or a known task key was accepted as new. */
    DUPLICATED_TASK("G1"),
    /** A hand-out differs from what was enqueued, or nothing was enqueued under its task key. */
    CORRUPTED_TASK("G1"),
    /** A task was handed out before its predecessor was finished, or committed out of call order. */
    REORDERED_TASK("G2"),
    /** Two leases of one task overlapped, or one attempt was handed out twice. */
    CONCURRENT_LEASE("G2"),
    /** A task was handed out before its delay had passed, or while it was blocked or its queue was paused. */
    EARLY_HAND_OUT("G2"),
    /** An ack watermark passed an unfinished task, or a read watermark passed an ID that was committed later. */
    SKIPPED_TASK("G3"),
    /** A watermark was below an earlier sample or a committed task ID, or the ack watermark exceeded the other. */
    REGRESSED_WATERMARK("G3"),
    /** An attempt was handed out after a higher one. */
    DECREASED_ATTEMPT("G4"),
    /** A finished task was leased again. */
    REDELIVERED_FINISHED_TASK("G4"),
    /** A request with a stale attempt succeeded, or an outcome with a stale epoch was applied. */
    ACCEPTED_STALE_RECEIPT("G4"),
    /** A request that was answered with "not applied" took effect. */
    APPLIED_REFUSED_REQUEST("G5"),
    /** A task's state or attempt, or a queue's counts, contradict the history. */
    WRONG_STATUS("G5"),
    /** A worker was pushed more tasks than it had free slots. */
    EXCESS_HAND_OUT("dispatch"),
    /** More leases started within some period than a rate limit allows. */
    EXCEEDED_RATE_LIMIT("dispatch"),
    /** More tasks were leased at one time than maxLeased allows. */
    EXCEEDED_LEASE_LIMIT("dispatch"),
    /** A task waited although its fairness key or its priority gave it the turn. */
    MISSED_TURN("dispatch"),
    /** A change feed skipped, repeated or reordered an event, or lacks a task. */
    WRONG_FEED("feed"),
    /** A valid request got an error that is neither retryable nor explained by the history. */
    UNEXPECTED_ERROR("G5");

    private final String guarantee;

    ViolationType(String guarantee) {
        this.guarantee = guarantee;
    }

    public String getGuarantee() {
        return guarantee;
    }
}
