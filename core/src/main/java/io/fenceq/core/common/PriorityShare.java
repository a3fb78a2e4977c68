package io.fenceq.core.common;

/** Divides turns between the highest priority and the regular order, which includes all lower ones. */
public final class PriorityShare {
    /** The regular order has one of this many turns. */
    public static final int TURNS_PER_ROUND = 8;

    private int priorityTurnCount;

    public boolean isPriorityTurn() {
        return priorityTurnCount < TURNS_PER_ROUND - 1;
    }

    /** The regular order has had a turn without knowing of a higher priority, which therefore starts with an additional round. */
    public void recordUncontestedTurn() {
        priorityTurnCount = 1 - TURNS_PER_ROUND;
    }

    public void recordTurn(boolean isPriorityTurn) {
        priorityTurnCount = isPriorityTurn ? Math.min(priorityTurnCount + 1, TURNS_PER_ROUND) : 0;
    }
}
