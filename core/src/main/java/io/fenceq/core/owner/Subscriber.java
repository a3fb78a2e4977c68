package io.fenceq.core.owner;

/** One gateway's pool of sessions, as an owner sees it. */
final class Subscriber {
    final GatewayConnection connection;
    final long poolId;
    final Subscription subscription;

    /** The time of the last announcement that reported ready tasks. */
    long announcedNanos;

    /** Whether no pull has followed that announcement. */
    boolean isUnmeasured;
    /** Whether that announcement answered a probe. */
    boolean isProbeAnswered;

    /** From the last credit offer. */
    int spareCredits;

    // The unanswered credit request.
    boolean isAnswerPending;
    int requestedCredits;
    long requestNanos;

    // Maintained by PollTurns.
    int waitingPollCount;
    long lastPollRequestNumber;

    boolean isRemoved;

    Subscriber(GatewayConnection connection, long poolId, Subscription subscription) {
        this.connection = connection;
        this.poolId = poolId;
        this.subscription = subscription;
    }

    boolean isLocal() {
        return connection.isLocal();
    }
}
