package io.fenceq.core.ratelimit;

import static io.fenceq.core.common.Context.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.fenceq.core.common.Timers;
import io.fenceq.core.proto.LeaseLimitNotice;
import io.fenceq.core.proto.LimitReference;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the shards that use each shared limit, so that a new {@link LeaseLedger} needs reports from only those. One request to each
 * shard serves all limits that were set before it, and one round of them runs at a time.
 *
 * <p>Invariant: a shard that a round does not list for a limit had no lease under it, and reports each one that it starts later.
 */
public final class SharedLimitSurvey {
    /** Far less than the time for which an unused ledger is stored, so no ledger is counted twice at one version with one result. */
    private static final long RESULT_RETENTION_NANOS = 5 * SECOND;

    /** A holder whose credits still wait repeats its request sooner, and needs no notice. */
    private static final long NOTICE_DELAY_NANOS = SECOND;

    private final ShardLeaseLimits catalog;
    private final Timers.Timer noticeTimer;
    private final Timers.Timer expiryTimer;
    private final Map<String, LeaseLimitNotice> pendingNoticesByName = new LinkedHashMap<>();
    private @Nullable Round finishedRound;
    private boolean isRoundRunning;

    SharedLimitSurvey(ShardLeaseLimits catalog) {
        this.catalog = catalog;
        expiryTimer = catalog.pools.context.timers.create(() -> finishedRound = null);
        noticeTimer = catalog.pools.context.timers.create(this::sendPendingNotices);
    }

    /** A collision only causes a needless report. */
    static long hashName(String sharedName) {
        return Hashing.farmHashFingerprint64().hashString(sharedName, UTF_8).asLong();
    }

    /**
     * Returns the shards that must report to the ledger of {@code limit}, or null until a round has found them. Only a request applies
     * the result, which expires, so {@code holderId} is asked for a report unless a request follows the round.
     */
    public @Nullable BitSet findShards(LimitReference limit, long holderId) {
        String sharedName = limit.getSharedName();
        long version = limit.getRate().getVersion();
        if (finishedRound != null && version < finishedRound.versionLimit) {
            pendingNoticesByName.remove(sharedName);
            return finishedRound.shardsByNameHash.getOrDefault(hashName(sharedName), new BitSet());
        }
        pendingNoticesByName.put(
                sharedName,
                LeaseLimitNotice.newBuilder()
                        .setHolderId(holderId)
                        .setLimit(limit)
                        .build());
        if (!isRoundRunning) new Round().start();
        return null;
    }

    private void sendPendingNotices() {
        List<LeaseLimitNotice> notices = List.copyOf(pendingNoticesByName.values());
        pendingNoticesByName.clear();
        if (!catalog.isOpen()) return;
        for (LeaseLimitNotice notice : notices)
            catalog.pools.getSource().sendNotice(LeaseLedger.getShard(notice.getHolderId()), notice);
    }

    private final class Round {
        /** The version of a shared limit is a task ID of the catalog's shard. */
        final long versionLimit = catalog.tenure.getTaskIdLimit();

        final Long2ObjectMap<BitSet> shardsByNameHash = new Long2ObjectOpenHashMap<>();
        private int pendingShardCount;

        void start() {
            isRoundRunning = true;
            int shardCount = catalog.pools.context.layout.getShardCount();
            pendingShardCount = shardCount;
            for (int shard = 0; shard < shardCount; shard++) requestLimits(shard);
        }

        private void requestLimits(int shard) {
            if (!catalog.isOpen()) return;
            catalog.pools.getSource().listSharedLimits(shard, nameHashes -> {
                if (nameHashes.isEmpty()) {
                    catalog.pools
                            .context
                            .timers
                            .create(() -> requestLimits(shard))
                            .scheduleWithin(PermitPool.FAILURE_RETRY_DELAY_NANOS);
                    return;
                }
                for (long nameHash : nameHashes.get())
                    shardsByNameHash
                            .computeIfAbsent(nameHash, unused -> new BitSet())
                            .set(shard);
                if (--pendingShardCount == 0) finish();
            });
        }

        private void finish() {
            isRoundRunning = false;
            finishedRound = this;
            expiryTimer.cancel();
            expiryTimer.scheduleWithin(RESULT_RETENTION_NANOS);
            noticeTimer.scheduleWithin(NOTICE_DELAY_NANOS);
        }
    }
}
