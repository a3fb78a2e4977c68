package io.fenceq.core.owner;

import static com.google.common.base.Preconditions.checkState;

import io.fenceq.core.proto.CreditReturn;
import io.fenceq.core.proto.Pull;
import io.fenceq.core.shard.partition.LeaseGrant;
import io.fenceq.protocol.wire.FieldWriter;

/** A pull at its owner. Each credit is unused, reserved for a lease that is not committed yet, or answered. */
final class PendingPull implements LeaseGrant {
    /** Tasks that are leased together and go to one worker share their frames and system calls. */
    private static final int MAX_TASKS_PER_TURN = 4;

    final Subscriber subscriber;

    private final Dispatcher dispatcher;
    private final Prefetcher prefetcher;
    private final Pull pull;
    private final long arrivalNanos;
    private int unusedCredits;
    private int reservedCredits;
    private int turnTaskCount;
    private long leasedBytes;
    private boolean isWithdrawn;
    private boolean isImmediate;

    PendingPull(Dispatcher dispatcher, Subscriber subscriber, Pull pull) {
        this.dispatcher = dispatcher;
        this.subscriber = subscriber;
        this.pull = pull;
        arrivalNanos = dispatcher.context.getNanos();
        prefetcher = subscriber.subscription.prefetcher;
        isImmediate = !pull.getIsPrefetch();
        addUnusedCredits(pull.getCredits());
    }

    /** Returns whether the pull ends as soon as no task is ready. */
    boolean isImmediate() {
        return isImmediate;
    }

    boolean allowsSlowGroups() {
        return !pull.getExcludesSlowGroups() && !(pull.getDefersSlowGroups() && leasedBytes > 0);
    }

    /** A pull that only falls back on slow store groups is not held for one. */
    boolean acceptsMissedSlowTurn() {
        return !pull.getExcludesSlowGroups() && !pull.getDefersSlowGroups();
    }

    /** Returns whether at most {@code maxCredits} are unused, and no more than one or half of the pull. */
    boolean hasFewCredits(int maxCredits) {
        return unusedCredits <= Math.min(maxCredits, Math.max(1, pull.getCredits() / 2));
    }

    boolean hasReservedCredits() {
        return reservedCredits > 0;
    }

    boolean hasTasks() {
        return leasedBytes > 0;
    }

    private boolean isAtSizeLimit() {
        return pull.getMaxBytes() > 0 && leasedBytes >= pull.getMaxBytes();
    }

    boolean isWaitingPoll() {
        return !isImmediate && !pull.getAllowsPrefetch();
    }

    /** A poll ends with its first tasks, so each poll that shares an announcement's tasks costs its worker a further call. */
    private boolean isAnnouncedPoll() {
        return !pull.getIsPrefetch() && !pull.getAllowsPrefetch();
    }

    @Override
    public Pull getPull() {
        return pull;
    }

    @Override
    public long getGatewayId() {
        return subscriber.connection.getGatewayId();
    }

    @Override
    public long getArrivalNanos() {
        return arrivalNanos;
    }

    @Override
    public boolean isWithdrawn() {
        return isWithdrawn;
    }

    @Override
    public void onReserved(int bodyBytes, int metadataBytes) {
        addUnusedCredits(-1);
        if (pull.getConnectionId() != 0)
            dispatcher.recentConnections.addConnection(pull.getConnectionId(), dispatcher.context.getNanos());
        if (pull.getAllowsPrefetch()) prefetcher.recordLease(subscriber);
        if (isWaitingPoll()) {
            isImmediate = true;
            dispatcher.endPollWait(this);
        }
        reservedCredits++;
        leasedBytes += bodyBytes + metadataBytes;
        dispatcher.reserveHandOut(bodyBytes);
        if (unusedCredits == 0) dispatcher.removePull(this);
        else if (isAtSizeLimit()) returnUnusedCredits();
        else if (++turnTaskCount == MAX_TASKS_PER_TURN) endTurn();
    }

    /** Lets the other pulls go first, if this one has taken a task since it last did so. */
    void endTurn() {
        if (turnTaskCount > 0 && !isAnnouncedPoll()) subscriber.subscription.rotatePull(this);
        turnTaskCount = 0;
    }

    @Override
    public FieldWriter beginHandOut() {
        return subscriber.connection.appendEncoded(GatewayConnection.HAND_OUTS);
    }

    @Override
    public void onHandOut(int bodyBytes) {
        if (pull.getAllowsPrefetch()) {
            prefetcher.recordHandOut(subscriber);
            dispatcher.markChanged(subscriber.subscription);
        }
        endReservation(bodyBytes);
    }

    @Override
    public void onCreditReturned(int bodyBytes, boolean isInDoubt) {
        returnCredits(1, isInDoubt);
        endReservation(bodyBytes);
    }

    /** Returns the unused credits, and keeps the reserved ones from starting a lease. */
    void withdraw() {
        isWithdrawn = true;
        returnUnusedCredits();
    }

    /** Returns false, and the unused credits, while the gateway does not read. It pulls again once it has read that answer. */
    boolean checkWritable() {
        if (subscriber.connection.isWritable()) return true;
        returnUnusedCredits();
        return false;
    }

    /** The gateway needs the unused credits elsewhere. */
    void recall() {
        if (unusedCredits > 0) prefetcher.allowReplacement();
        returnUnusedCredits();
    }

    void returnUnusedCredits() {
        if (unusedCredits == 0) return;
        if (isAtSizeLimit() || (hasTasks() && !pull.getAllowsPrefetch()))
            subscriber.subscription.missedTurns.recordEarlyPullEnd();
        returnCredits(unusedCredits, false);
        addUnusedCredits(-unusedCredits);
        dispatcher.removePull(this);
        forgetIfAnswered();
    }

    private void addUnusedCredits(int delta) {
        unusedCredits += delta;
        checkState(unusedCredits >= 0, "unusedCredits=%s is negative", unusedCredits);
        if (pull.getIsPrefetch() && pull.getAllowsPrefetch()) prefetcher.addPrefetchedCredits(subscriber, delta);
    }

    private void returnCredits(int credits, boolean isInDoubt) {
        subscriber
                .connection
                .append()
                .addCreditReturns(CreditReturn.newBuilder()
                        .setPullId(pull.getPullId())
                        .setCredits(credits)
                        .setIsInDoubt(isInDoubt));
    }

    private void endReservation(int bodyBytes) {
        checkState(reservedCredits > 0, "pullId=%s has no reserved credit", pull.getPullId());
        reservedCredits--;
        dispatcher.releaseHandOut(bodyBytes);
        forgetIfAnswered();
    }

    private void forgetIfAnswered() {
        if (unusedCredits == 0 && reservedCredits == 0) subscriber.connection.removePull(pull.getPullId());
    }
}
