package io.fenceq.core.ratelimit;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.core.proto.LimitReference;
import io.fenceq.core.proto.PermitRequest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaseLedgerTest {
    private static final int MAX_LEASED = 5;
    private static final int SHARD_COUNT = 2;

    private final LeaseLedger ledger = new LeaseLedger();
    private long sequence;

    @ParameterizedTest
    @ValueSource(strings = {"", "shared"})
    void delayedReportFromBeforeTheRemovalOfALimitDoesNotCountForItsNextVersion(String sharedName) {
        LimitReference first = createLimit(sharedName, 1);
        exchangePermits(first, createReport(first, 0, 0));
        PermitRequest delayedReport = createReport(first, 1, 0);
        // Version 2 has no limit, and shard 1 leases 4 tasks under it.
        LimitReference third = createLimit(sharedName, 3);
        exchangePermits(third, createReport(third, 0, 0));

        exchangePermits(third, delayedReport);

        assertEquals(0, requestAllPermits(third));
        exchangePermits(third, createReport(third, 1, 4));
        assertEquals(1, requestAllPermits(third));
    }

    private int requestAllPermits(LimitReference limit) {
        return exchangePermits(
                limit,
                createReport(limit, 0, 0).toBuilder()
                        .setRequestedCount(MAX_LEASED)
                        .build());
    }

    private int exchangePermits(LimitReference currentLimit, PermitRequest request) {
        ledger.updateLimit(currentLimit, SHARD_COUNT, /* currentHistoryId= */ 0, /* shardNanos= */ 0);
        return ledger.exchangePermits(request, /* shardNanos= */ 0).getGrantedCount();
    }

    private PermitRequest createReport(LimitReference limit, int shard, int leasedCount) {
        var report = PermitRequest.newBuilder()
                .setLimit(limit)
                .setHolderId(LeaseLedger.toHolderId(shard, /* isForSkipped= */ false))
                .setSequence(++sequence);
        report.getLeasesBuilder().setTenureEpoch(1).setLeasedCount(leasedCount);
        return report.build();
    }

    private static LimitReference createLimit(String sharedName, long version) {
        var limit = LimitReference.newBuilder().setSharedName(sharedName).setPartitionCount(SHARD_COUNT);
        limit.getRateBuilder().setVersion(version).setMaxLeased(MAX_LEASED);
        return limit.build();
    }
}
