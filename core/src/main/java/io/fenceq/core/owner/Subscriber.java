package io.fenceq.core.owner;

/** One gateway's pool of sessions, as an owner sees it. */
final class Subscriber {
    final GatewayConnection connection;
    final long poolId;
    final Subscription subscription;

    /** Whether the last announcement reported ready tasks. The gateway then pulls as soon as it has a credit. */
    boolean isAnnounced;

    Subscriber(GatewayConnection connection, long poolId, Subscription subscription) {
        this.connection = connection;
        this.poolId = poolId;
        this.subscription = subscription;
    }
}
