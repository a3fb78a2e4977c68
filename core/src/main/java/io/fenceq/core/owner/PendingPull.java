package io.fenceq.core.owner;

import io.fenceq.core.common.FrameWriter;
import io.fenceq.core.proto.CreditReturn;
import io.fenceq.core.proto.HandOut;
import io.fenceq.core.proto.Pull;
import io.fenceq.core.shard.LeaseGrant;

/** A pull at its owner. Each credit is unused, reserved for a lease that is not committed yet, or answered. */
final class PendingPull implements LeaseGrant {
    final Subscriber subscriber;

    private final Dispatcher dispatcher;
    private final Pull pull;
    private final long arrivalNanos;
    private int unusedCredits;
    private int reservedCredits;
    private long leasedBytes;
    private boolean isWithdrawn;

    PendingPull(Dispatcher dispatcher, Subscriber subscriber, Pull pull) {
        this.dispatcher = dispatcher;
        this.subscriber = subscriber;
        this.pull = pull;
        arrivalNanos = dispatcher.context.getNanos();
        unusedCredits = pull.getCredits();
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
    public void onReserved(int bodyBytes) {
        unusedCredits--;
        reservedCredits++;
        leasedBytes += bodyBytes;
        dispatcher.reserveHandOut(bodyBytes);
        if (unusedCredits == 0) dispatcher.removePull(this);
        else if (pull.getMaxBytes() > 0 && leasedBytes >= pull.getMaxBytes()) returnUnusedCredits();
        else dispatcher.rotatePull(this);
    }

    @Override
    public void onHandOut(HandOut handOut, int bodyBytes) {
        subscriber
                .connection
                .append(FrameWriter.SMALL_MESSAGE_BYTES + bodyBytes)
                .addHandOuts(handOut);
        endReservation(bodyBytes);
    }

    @Override
    public void onRefund(int bodyBytes, boolean isInDoubt) {
        returnCredits(1, isInDoubt);
        endReservation(bodyBytes);
    }

    /** Returns the unused credits, and keeps the reserved ones from starting a lease. */
    void withdraw() {
        isWithdrawn = true;
        returnUnusedCredits();
    }

    void returnUnusedCredits() {
        if (unusedCredits == 0) return;
        returnCredits(unusedCredits, false);
        unusedCredits = 0;
        dispatcher.removePull(this);
        forgetIfAnswered();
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
        reservedCredits--;
        dispatcher.releaseHandOut(bodyBytes);
        forgetIfAnswered();
    }

    private void forgetIfAnswered() {
        if (unusedCredits == 0 && reservedCredits == 0) subscriber.connection.removePull(pull.getPullId());
    }
}
