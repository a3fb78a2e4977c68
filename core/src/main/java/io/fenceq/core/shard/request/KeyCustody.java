package io.fenceq.core.shard.request;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.fenceq.core.common.GroupSplits;
import io.fenceq.core.metrics.CoreMetrics.Counter;
import io.fenceq.core.proto.GroupRecord;
import io.fenceq.core.proto.Passage;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.core.proto.ShardResponse.Rejection;
import io.fenceq.core.shard.RequestOperation;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.filter.AncestorFilter;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.core.shard.row.KeyRow;
import io.fenceq.core.shard.split.Split;
import io.fenceq.protocol.Partitioning;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a partition of a split group serves a request that can create rows for one key. The request visits the key's
 * partitions oldest first, and the first one that has the key serves it, or else the last. See docs/splits.md.
 *
 * <p>The operation has opened its partition, so the request, the partition and the shard agree on the splits.
 */
final class KeyCustody {
    private final RequestOperation operation;
    private final Shard shard;
    private final GroupRecord group;
    private final int partition;
    private final byte[] routingKey;
    /** Null unless the key belongs to a later partition. */
    private final @Nullable Split departure;

    private final boolean isReleased;

    /** {@code key} is an ordering key, or the task key of a task without one. */
    KeyCustody(RequestOperation operation, QueuePartition queuePartition, byte[] key) {
        this.operation = operation;
        shard = operation.shard;
        group = queuePartition.getDescriptor().getGroup();
        partition = queuePartition.getIndex();
        routingKey = key;
        int latestPartition = Partitioning.getPartition(key, 0, key.length, group.getPartitionCount());
        if (latestPartition == partition) {
            departure = null;
            isReleased = false;
            return;
        }
        checkState(
                operation.request.hasPassage()
                        && GroupSplits.listLineage(latestPartition, group.getEarlierPartitionCountsList())
                                .contains(partition),
                "partition=%s of groupId=%s got a key of partition=%s",
                partition,
                group.getGroupId(),
                latestPartition);
        departure = requireNonNull(shard.splits.findSplit(group.getGroupId()));
        isReleased = departure.isReleased(key);
    }

    /**
     * Raises the shard's task IDs above those of the ancestors. Answers, and returns false, if the request must visit them first. {@code mayHaveRows} tells
     * whether an ancestor may have a row on which the request depends. See Passage.has_moved for {@code hasMoved}.
     */
    boolean checkAncestors(Predicate<AncestorFilter> mayHaveRows, boolean hasMoved) {
        if (operation.request.hasPassage()) {
            shard.tenure.skipTaskIds(operation.request.getPassage().getTaskIdFloor());

            return true;
        }
        List<AncestorFilter> filters = shard.splits.getAncestorFilters(group);
        for (int index = 0; index < filters.size(); index++) {
            AncestorFilter filter = filters.get(index);
            if (!filter.coversPartition(group.getGroupId(), partition) || mayHaveRows.test(filter)) {
                shard.context.metrics.increment(Counter.ANCESTOR_REFERRALS);
                if (group.getHasFilteredKeys())
                    filters.forEach(ancestor -> ancestor.loadIfDue(group.getGroupId(), group.getPartitionCount()));
                operation.replyNow(ShardResponse.newBuilder()
                        .setRejection(Rejection.ANCESTORS_FIRST)
                        .setPassage(Passage.newBuilder().setHasMoved(hasMoved))
                        .addAllAncestorShards(shard.splits.listAncestorShards(group)));
                return false;
            }
            shard.tenure.skipTaskIds(filter.getTaskIdFloor());
        }
        return true;
    }

    /**
     * Answers, and returns false, if this partition can neither serve the key nor pass it on yet. A shard that has lost commits may
     * have passed the key on before. So it serves no idle key while it repeats its reservations, and no key with an unchecked pause.
     */
    boolean checkDecidable(@Nullable KeyRow key) {
        if (departure == null) return true;
        if (key != null && key.hasLegacyPause() && shard.dataLoss.getEpoch() > 0)
            LegacyPauseCheck.startCheck(shard, departure, key.digest, routingKey);
        else if (isReleased || (key != null && key.exists()) || group.getSplitEpoch() > shard.dataLoss.getEpoch())
            return true;
        operation.reject(Rejection.TOO_EARLY);
        return false;
    }

    /** {@code key} is null for a task without an ordering key. */
    boolean hasLeft(@Nullable KeyRow key) {
        return departure != null
                && (operation.request.getPassage().getHasMoved() || (isReleased && (key == null || !key.exists())));
    }

    /** The request may write the rows of deduplication IDs here. */
    void recordDeduplication() {
        if (departure != null) departure.recordRetiredRow();
    }

    /** The answer awaits a commit, because a takeover could undo the change that has made the key idle. */
    void passOn(Passage.Builder passage) {
        requireNonNull(departure).requestSummaryIfDue();
        operation.replyAfterCommit(ShardResponse.newBuilder()
                .setRejection(Rejection.PASSED_ON)
                .setPassage(passage.setTaskIdFloor(shard.tenure.getTaskIdLimit())));
    }
}
