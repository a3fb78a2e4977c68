package io.fenceq.core.shard.request;

import static io.fenceq.core.common.Context.CALL_TIMEOUT_MILLIS;
import static io.fenceq.core.common.Context.MILLISECOND;
import static io.fenceq.core.common.Context.TASK_KEY_GRACE_MILLIS;

import io.fenceq.core.call.NewTask;
import io.fenceq.core.call.ShardCall;
import io.fenceq.core.common.QueueDefaults;
import io.fenceq.core.common.TaskKeyGrace;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.shard.Shard;
import io.fenceq.protocol.Enqueues;
import org.jspecify.annotations.Nullable;

/** Decides what the time since an enqueue was sent still allows. See journal/request-age.md. */
final class EnqueueAge {
    /** A delay up to this counts as exact. Every retry of a call from just before a retention's end would otherwise be refused. */
    private static final long DELAY_TOLERANCE_MILLIS = 250;

    private EnqueueAge() {}

    /** Returns a shard time that is no later than the first try of {@code task}, because shard time never runs fast. */
    static long getFirstTryMillis(Shard shard, ShardCall call, NewTask task) {
        if (task.options.hasAgeMillis()) return subtractAge(shard, call, task.options.getAgeMillis());
        return subtractAge(shard, call, call.callOrder == null ? 0 : Enqueues.getOldestAgeMillis(call.callOrder));
    }

    /**
     * Returns a shard time that is no earlier than the first try of {@code task}, within {@link #DELAY_TOLERANCE_MILLIS}. The age
     * behind {@code firstTryMillis} may be another task's, and the delay that the brokers add is only an upper bound.
     */
    static long getLatestFirstTryMillis(Shard shard, ShardCall call, NewTask task, long firstTryMillis) {
        boolean hasOwnAge = !call.isBatch
                || task.options.hasAgeMillis()
                || call.callOrder == null
                || Enqueues.getOldestAgeMillis(call.callOrder) <= 0;
        long earliestMillis = hasOwnAge ? firstTryMillis : subtractAge(shard, call, 0);
        long delayMillis = call.getDelayMillis(getNowMillis(shard));
        return delayMillis <= DELAY_TOLERANCE_MILLIS
                ? earliestMillis
                : Math.min(shard.tenure.getShardTimeMillis(), earliestMillis + delayMillis);
    }

    /**
     * Returns whether a first try that is within a retention by shard time may still have followed it. Shard time stops while a shard
     * has no owner, so an age can reach back too far across the start of a tenure. Only the wall clock can show that.
     */
    static boolean mayFollowRetention(Shard shard, long firstTryMillis, long shardEndMillis, long wallEndMillis) {
        long ageMillis = shard.tenure.getShardTimeMillis() - firstTryMillis;
        return shardEndMillis <= shard.tenure.getStartShardTimeMillis()
                && wallEndMillis <= shard.context.getWallMillis() - ageMillis;
    }

    private static long subtractAge(Shard shard, ShardCall call, long statedAgeMillis) {
        return Math.max(
                0, shard.tenure.getShardTimeMillis() - call.addDelayMillis(statedAgeMillis, getNowMillis(shard)));
    }

    /** Returns why this try must not start any more, or null if it may. A later try can succeed. */
    static @Nullable String findTimeout(Shard shard, ShardCall call, long retentionMillis) {
        long nowMillis = getNowMillis(shard);
        long timeoutMillis = Integer.toUnsignedLong(call.timeoutMillis);
        // The clocks of the gateway and the owner are each rounded down to a millisecond.
        if (timeoutMillis != 0 && call.getElapsedMillis(nowMillis) > timeoutMillis + 1)
            return "the request did not start within timeoutMillis=" + timeoutMillis;
        // A call's normal time at the brokers is subtracted from the limit instead.
        long delayMillis = Math.max(call.transitMillis, call.getDelayMillis(nowMillis) - CALL_TIMEOUT_MILLIS);
        long maxDelayMillis = Math.min(retentionMillis, TASK_KEY_GRACE_MILLIS) - CALL_TIMEOUT_MILLIS;
        if (retentionMillis == QueueDefaults.RETAIN_FOREVER || delayMillis <= maxDelayMillis) return null;
        return "the request may have been delayed by " + delayMillis
                + " ms, which is too long for taskKeyRetentionMillis=" + retentionMillis;
    }

    /** Returns why the call must not create a task, or null if it may: a row that existed at or after its first try may be gone. */
    static @Nullable String findExpiry(Shard shard, long firstTryMillis, QueueDescriptor queue) {
        long ageMillis = shard.tenure.getShardTimeMillis() - firstTryMillis;
        long graceMillis = TaskKeyGrace.getShortestMillis(queue);
        if (ageMillis <= graceMillis) return null;
        return "the call was first made " + ageMillis + " ms ago, and queue=" + queue.getName()
                + " keeps an expired task key for " + graceMillis + " ms, so its task may have run and been forgotten"
                + "; if it has not run, resume its ordering key and make a new call";
    }

    private static long getNowMillis(Shard shard) {
        return shard.context.getNanos() / MILLISECOND;
    }
}
