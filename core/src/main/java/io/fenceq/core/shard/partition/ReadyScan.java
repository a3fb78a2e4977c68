package io.fenceq.core.shard.partition;

import io.fenceq.core.format.IndexEntry;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.core.shard.storage.PagedIndex;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * The read of one page of an index of ready tasks, with their rows.
 *
 * @param filter selects the entries whose rows are read
 * @param includesKeys whether the rows of the tasks' ordering keys are read too
 * @param visitor gets the selected tasks that still have their entries, in the order of the index, and the position of the
 *     next page or {@link PagedIndex#END}. It never runs within the call that starts the scan.
 */
@SuppressWarnings("ArrayRecordComponent") // The keys are never compared or changed.
public record ReadyScan(
        byte[] fromKey,
        byte[] toKey,
        Predicate<IndexEntry> filter,
        boolean includesKeys,
        BiConsumer<List<TaskRow>, IndexEntry> visitor) {}
