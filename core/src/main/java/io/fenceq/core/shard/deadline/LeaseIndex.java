package io.fenceq.core.shard.deadline;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.fenceq.core.shard.row.TaskRow;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A shard's leased tasks by deadline. Tasks with one deadline share a bucket, so adding or removing a task reads no other
 * task's row, which would usually be a cache miss.
 */
final class LeaseIndex {
    /** A removed task leaves a null element. A bucket has about one millisecond's leases. */
    private static final class Bucket {
        final List<@Nullable TaskRow> tasks = new ArrayList<>(1);
        final long deadlineMillis;
        int taskCount;
        int firstIndex;

        Bucket(long deadlineMillis) {
            this.deadlineMillis = deadlineMillis;
        }
    }

    private final Long2ObjectSortedMap<Bucket> bucketsByDeadline = new Long2ObjectRBTreeMap<>();

    /** Consecutive tasks mostly have one deadline. It is in the map unless it is empty. */
    private Bucket lastBucket = new Bucket(0);

    boolean isEmpty() {
        return bucketsByDeadline.isEmpty();
    }

    /** Returns false if {@code task} is present. Its deadline must not change until it is removed. */
    boolean add(TaskRow task) {
        if (task.leaseIndex >= 0) return false;
        Bucket bucket = getOrCreateBucket(task.record.deadlineMillis);

        task.leaseIndex = bucket.tasks.size();
        bucket.tasks.add(task);
        bucket.taskCount++;
        return true;
    }

    /** Returns false if {@code task} is absent. */
    boolean remove(TaskRow task) {
        if (task.leaseIndex < 0) return false;
        Bucket bucket = getOrCreateBucket(task.record.deadlineMillis);
        checkState(
                task.equals(bucket.tasks.set(task.leaseIndex, null)),
                "the deadline of leased taskId=%s has changed",
                task.record.taskId);
        task.leaseIndex = -1;
        if (--bucket.taskCount == 0) bucketsByDeadline.remove(task.record.deadlineMillis);
        return true;
    }

    /** Returns a task with the earliest deadline, of an index that is not empty. */
    TaskRow getFirst() {
        Bucket bucket = requireNonNull(bucketsByDeadline.get(bucketsByDeadline.firstLongKey()));
        while (bucket.tasks.get(bucket.firstIndex) == null) bucket.firstIndex++;
        return requireNonNull(bucket.tasks.get(bucket.firstIndex));
    }

    void clear() {
        forEach(task -> task.leaseIndex = -1);
        bucketsByDeadline.clear();
        lastBucket = new Bucket(0);
    }

    void forEach(Consumer<TaskRow> action) {
        for (Bucket bucket : bucketsByDeadline.values()) {
            for (TaskRow task : bucket.tasks) {
                if (task != null) action.accept(task);
            }
        }
    }

    private Bucket getOrCreateBucket(long deadlineMillis) {
        if (lastBucket.taskCount == 0 || lastBucket.deadlineMillis != deadlineMillis)
            lastBucket = bucketsByDeadline.computeIfAbsent(deadlineMillis, Bucket::new);
        return lastBucket;
    }
}
