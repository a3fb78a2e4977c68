package io.fenceq.core.ratelimit;

import io.fenceq.core.proto.LeaseLedgerRecord.Holder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Divides a limit on leased tasks among its holders and waiters: one permit for each, and the rest in proportion to their demands. So
 * the partitions of a queue get equal waiting times, and the waiters and backlogs of a shared limit get equal shares.
 */
final class PermitShares {
    private final int maxLeased;
    private final Map<Long, Long> demandsByHolderId = new HashMap<>();
    private final long totalDemand;
    private final boolean hasWaiterBelowShare;

    PermitShares(int maxLeased, boolean isShared, Map<Long, Holder> holdersById, List<Long> waiterIds) {
        this.maxLeased = maxLeased;
        // A holder with a backlog demands as much as a waiter. Otherwise each would lose its share as soon as it has
        // it.
        holdersById.forEach((id, holder) -> demandsByHolderId.put(
                id,
                isShared && holder.getReadyCount() > 1
                        ? maxLeased
                        : LeaseLedger.countPermits(holder) + holder.getReadyCount()));
        for (long waiterId : waiterIds) {
            if (isShared) demandsByHolderId.put(waiterId, (long) maxLeased);
            else demandsByHolderId.putIfAbsent(waiterId, 1L);
        }
        totalDemand =
                demandsByHolderId.values().stream().mapToLong(demand -> demand).sum();
        hasWaiterBelowShare = waiterIds.stream()
                .anyMatch(id -> LeaseLedger.countPermits(holdersById.getOrDefault(id, Holder.getDefaultInstance()))
                        < computeShare(id));
    }

    /** Once every waiter has its share, the holders may also keep the permits that rounding has left. */
    int computeReusableCount(long holderId) {
        if (demandsByHolderId.size() > maxLeased) return 0;
        return computeShare(holderId) + (hasWaiterBelowShare ? 0 : 1);
    }

    private int computeShare(long holderId) {
        long remainingCount = (long) maxLeased - demandsByHolderId.size();
        return (int) (1 + remainingCount * demandsByHolderId.getOrDefault(holderId, 0L) / totalDemand);
    }
}
