package io.fenceq.core.shard.split;

import io.fenceq.core.common.GroupSplits;
import io.fenceq.core.environment.Preloadable;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.GroupRecord;
import io.fenceq.core.proto.SplitRecord;
import io.fenceq.core.shard.filter.AncestorFilter;
import io.fenceq.core.shard.filter.AncestorFilters;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.core.shard.storage.ShardStorage;
import io.fenceq.store.Mutations;
import io.fenceq.store.ReadResult;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The splits of the groups that have a partition in one shard. All are in memory, and most shards have none. */
public final class Splits implements Preloadable {
    final SummaryWriter summaries;

    private final ShardStorage storage;
    private final AncestorFilters ancestorFilters;
    private final Long2ObjectMap<Split> splitsByGroupId = new Long2ObjectLinkedOpenHashMap<>();
    private final Long2ObjectMap<List<AncestorFilter>> filtersByGroupId = new Long2ObjectOpenHashMap<>();
    private final Set<Split> changedSplits = new LinkedHashSet<>();

    // The groups for which this tenure has written, or is about to write, a row of RowKeys.GROUP_DEDUPLICATION.
    private final LongSet deduplicatingGroupIds = new LongOpenHashSet();
    private final LongArrayList unwrittenGroupIds = new LongArrayList();

    public Splits(ShardStorage storage, AncestorFilters ancestorFilters) {
        this.storage = storage;
        this.ancestorFilters = ancestorFilters;
        summaries = new SummaryWriter(storage, ancestorFilters.writePacer);
    }

    @Override
    public int preloadMemory() {
        return splitsByGroupId.size() + unwrittenGroupIds.size() + changedSplits.size() + summaries.preloadMemory();
    }

    public void loadRow(ReadResult.Row row) {
        var split = new Split(this, storage, RowValues.parseValue(SplitRecord.parser(), row.value()));
        splitsByGroupId.put(split.group.getGroupId(), split);
    }

    public List<Split> listSplits() {
        return splitsByGroupId.isEmpty() ? List.of() : List.copyOf(splitsByGroupId.values());
    }

    /** Returns null unless the shard knows that its partition of the group is an ancestor. */
    public @Nullable Split findSplit(long groupId) {
        return splitsByGroupId.isEmpty() ? null : splitsByGroupId.get(groupId);
    }

    /** Returns whether the shard knows a split that {@code group} lacks. */
    public boolean isOutdated(GroupRecord group) {
        Split split = findSplit(group.getGroupId());
        return split != null && GroupSplits.countSplits(split.group) > GroupSplits.countSplits(group);
    }

    /** Returns the new row, or null unless {@code group} has a split that this shard must record. */
    public @Nullable Split addSplit(GroupRecord group) {
        if (GroupSplits.countSplits(group) == 0 || getPartitionIndex(group) >= GroupSplits.countAncestors(group))
            return null;
        Split previous = findSplit(group.getGroupId());
        if (previous != null && GroupSplits.countSplits(previous.group) >= GroupSplits.countSplits(group)) return null;
        Split split = previous != null
                ? previous.createSuccessor(group)
                : new Split(
                        this, storage, SplitRecord.newBuilder().setGroup(group).build());
        splitsByGroupId.put(group.getGroupId(), split);
        changedSplits.remove(previous);
        markChanged(split);
        return split;
    }

    /** Returns one filter for each ancestor of this shard's partition of {@code group}. */
    public List<AncestorFilter> getAncestorFilters(GroupRecord group) {
        List<AncestorFilter> filters = filtersByGroupId.get(group.getGroupId());
        if (filters == null) {
            filters = listAncestorShards(group).stream()
                    .map(shard -> ancestorFilters.getFilter(shard, storage.historyId))
                    .toList();
            filtersByGroupId.put(group.getGroupId(), filters);
        }
        return filters;
    }

    public List<Integer> listAncestorShards(GroupRecord group) {
        return GroupSplits.listAncestorShards(group, getPartitionIndex(group), storage.context.layout.getShardCount());
    }

    /** Call after a change of the state of a task of {@code group}. */
    public void recordStateChange(GroupRecord group, TaskRow task) {
        Split split = findSplit(group.getGroupId());
        if (split == null) return;
        split.updateReservation(task);
        if (task.isRetired() && split.isLeaving(task)) split.recordRetiredRow();
    }

    /** The open commit opens a deduplication window in {@code group}. */
    public void recordDeduplication(GroupRecord group) {
        if (group.getPartitionCount() == 1 && deduplicatingGroupIds.add(group.getGroupId()))
            unwrittenGroupIds.add(group.getGroupId());
    }

    /** Call after the rows and the filters of the same commit have been encoded. */
    public void encodeChanges(Mutations.Builder mutations) {
        while (!unwrittenGroupIds.isEmpty())
            mutations.put(
                    RowKeys.forGroup(RowKeys.GROUP_DEDUPLICATION, unwrittenGroupIds.popLong()),
                    new byte[0],
                    Mutations.NEVER_EXPIRES);
        summaries.encodeChanges(mutations, splitsByGroupId.values(), changedSplits);
        if (changedSplits.isEmpty()) return;
        for (Split split : changedSplits) split.encodeChanges(mutations);
        changedSplits.clear();
    }

    void markChanged(Split split) {
        if (changedSplits.add(split)) storage.tenure.requestCommit(split.group.getSerializedSize());
    }

    private int getPartitionIndex(GroupRecord group) {
        return GroupSplits.getPartitionIndex(group, storage.getShardId(), storage.context.layout.getShardCount());
    }
}
