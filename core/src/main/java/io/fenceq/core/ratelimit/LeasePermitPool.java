package io.fenceq.core.ratelimit;

import static io.fenceq.core.common.Context.MILLISECOND;

import io.fenceq.core.proto.PermitRequest;
import io.fenceq.core.proto.PermitResponse;
import java.util.Optional;

/** The permits that one shard holds from one {@link LeaseLedger}. Each request also reports the shard's leases. The regular pool also has the {@link FreedPermits}. */
final class LeasePermitPool extends PermitPool {
    /** Lets the credits that the end of a lease attracts arrive, so that one request reports that end and asks for a permit. */
    private static final long REPORT_DELAY_NANOS = MILLISECOND;

    private final LimitedLeases leases;
    private long reportNanos = NO_REPORT;

    /** Whether the ledger counts permits of this pool, which may have become leases since. */
    private boolean isHolder;

    /** Whether a permit may have become free since the latest request was sent. */
    private boolean isWoken;

    LeasePermitPool(LimitedLeases leases, boolean isForSkipped) {
        super(leases.shard.pools, isForSkipped);
        this.leases = leases;
    }

    void setReadyCount(long readyCount) {
        leases.readyCount = readyCount;
    }

    void requestReport() {
        scheduleReport(REPORT_DELAY_NANOS);
    }

    /** The ledger would count a permit twice if the shard's other pool reported its lease. */
    void reportUsedPermits() {
        if (isHolder) requestReport();
    }

    void wake() {
        isWoken = true;
        endRetryDelay();
    }

    boolean isIdle() {
        return !isRequestInFlight() && !hasPendingPermits() && getReportNanos() == NO_REPORT;
    }

    @Override
    boolean hasPermit() {
        return hasGrantedPermit() || (!isForSkipped && leases.freedPermits.hasPermit());
    }

    @Override
    boolean hasPermitDuringStall() {
        return hasPermit();
    }

    @Override
    HeldPermit takePermit() {
        if (hasGrantedPermit()) return super.takePermit();
        if (leases.freedPermits.needsRenewal() && !isRequestInFlight()) requestReport();
        return leases.freedPermits.takePermit();
    }

    @Override
    void release() {
        limiterCount--;
    }

    @Override
    long getReportNanos() {
        if (!leases.shard.isOpen()) return NO_REPORT;
        return leases.isCounted && hasUnusedPermits() ? 0 : reportNanos;
    }

    @Override
    void completeRequest(PermitRequest.Builder request) {
        reportNanos = NO_REPORT;
        isWoken = false;
        leases.completeRequest(this, request);
    }

    @Override
    int getLimitShard() {
        return leases.getLedgerShard();
    }

    @Override
    void onResponse(PermitRequest request, Optional<PermitResponse> response) {
        isHolder = request.getPendingCount() > 0 || hasUnusedPermits();
        if (response.isEmpty()) scheduleReport(FAILURE_RETRY_DELAY_NANOS);
        else leases.isCounted = !response.get().getIsUnlimited();
        if (!leases.isCurrent(request.getLimit())) discardUnusedPermits();
        if (!isForSkipped && response.isPresent()) leases.allowReuse(request, response.get(), getLastRequestNanos());
        if (isWoken) endRetryDelay();
    }

    private void scheduleReport(long delayNanos) {
        reportNanos = Math.min(reportNanos, context.getNanos() + delayNanos);
        scheduleCheck();
    }
}
