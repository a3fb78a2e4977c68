package io.fenceq.client.producer;

/**
 * A resume that has found a position failed, while the group of its queue or of the position's was unknown. The position blocks
 * its successors until a lookup shows whether the resume applies. See journal/resume-scope.md.
 */
final class PendingResume {
    final String queue;

    /** Whether a position to which the resume applies has preceded this one. That decides if a lookup is refused. */
    final boolean followsResumedPosition;

    /** The index of the task's first call after the resume, or 0. If the resume applies, that call fixes the position. */
    long repeatIndex;

    long repeatMillis;

    PendingResume(String queue, boolean followsResumedPosition) {
        this.queue = queue;
        this.followsResumedPosition = followsResumedPosition;
    }
}
