package io.fenceq.core.owner;

import io.fenceq.core.admission.WorkScheduler;
import io.fenceq.core.proto.Pull;
import io.fenceq.core.shard.partition.LeaseGrant;
import io.fenceq.protocol.wire.FieldWriter;

/** One credit of a pull, for a hand-out that admission control has admitted and must be told about. */
record ScheduledGrant(LeaseGrant pull, WorkScheduler scheduler, long startNanos) implements LeaseGrant {
    @Override
    public Pull getPull() {
        return pull.getPull();
    }

    @Override
    public long getGatewayId() {
        return pull.getGatewayId();
    }

    @Override
    public long getArrivalNanos() {
        return pull.getArrivalNanos();
    }

    @Override
    public boolean isWithdrawn() {
        return pull.isWithdrawn();
    }

    @Override
    public void onReserved(int bodyBytes, int metadataBytes) {
        scheduler.startHandOut(bodyBytes);
        pull.onReserved(bodyBytes, metadataBytes);
    }

    @Override
    public FieldWriter beginHandOut() {
        return pull.beginHandOut();
    }

    @Override
    public void onHandOut(int bodyBytes) {
        scheduler.finishHandOut(bodyBytes, startNanos, true);
        pull.onHandOut(bodyBytes);
    }

    @Override
    public void onCreditReturned(int bodyBytes, boolean isInDoubt) {
        scheduler.finishHandOut(bodyBytes, startNanos, false);
        pull.onCreditReturned(bodyBytes, isInDoubt);
    }
}
