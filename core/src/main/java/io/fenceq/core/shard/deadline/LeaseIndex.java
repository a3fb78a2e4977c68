package io.fenceq.core.shard.deadline;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.fenceq.core.environment.Preloadable;
import io.fenceq.core.shard.row.TaskRow;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A shard's leased tasks by deadline. Tasks share a bucket, so adding or removing a task reads no other
 * task's row, which would usually be a cache miss. Nearly all leases end long before their deadline, so a bucket spans many
 * deadlines until it is the first. That keeps the tree small.
 */
final class LeaseIndex implements Preloadable {
    private static final long WIDE_BUCKET_MILLIS = 256;

    /** A bucket is compacted once it has this many elements per task. */
    private static final int MAX_ELEMENTS_PER_TASK = 8;

    private static final int MIN_COMPACTED_ELEMENTS = 64;

    /** A removed task leaves a null element. */
    private static final class Bucket {
        final long startMillis;
        List<@Nullable TaskRow> tasks = new ArrayList<>(1);
        int taskCount;
        int firstIndex;

        Bucket(long startMillis) {
            this.startMillis = startMillis;
        }

        void addTask(TaskRow task) {
            task.leaseIndex = tasks.size();
            tasks.add(task);
            taskCount++;
        }

        /** Empties the bucket, and passes its tasks to {@code action}. */
        void moveTasks(Consumer<TaskRow> action) {
            List<@Nullable TaskRow> oldTasks = tasks;
            tasks = new ArrayList<>(taskCount);
            taskCount = 0;
            firstIndex = 0;
            for (TaskRow task : oldTasks) {
                if (task != null) action.accept(task);
            }
        }
    }

    private final Long2ObjectSortedMap<Bucket> bucketsByStart = new Long2ObjectRBTreeMap<>();

    /** Each deadline below this has a bucket of its own. It is a multiple of WIDE_BUCKET_MILLIS. */
    private long narrowEndMillis;

    /** Consecutive tasks mostly have one bucket. It is in the map unless it is empty. */
    private Bucket lastBucket = new Bucket(0);

    boolean isEmpty() {
        return bucketsByStart.isEmpty();
    }

    @Override
    public int preloadMemory() {
        return lastBucket.tasks.size() + bucketsByStart.size();
    }

    /** Returns false if {@code task} is present. Its deadline must not change until it is removed. */
    boolean add(TaskRow task) {
        if (task.leaseIndex >= 0) return false;
        addToBucket(task);
        return true;
    }

    /** Reads the memory that {@link #remove} changes. */
    int preloadSlot(TaskRow task) {
        if (task.leaseIndex < 0) return 0;
        return bucketsByStart
                                .get(getBucketStartMillis(task.record.deadlineMillis))
                                .tasks
                                .get(task.leaseIndex)
                        == null
                ? 0
                : 1;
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
        if (--bucket.taskCount == 0) bucketsByStart.remove(bucket.startMillis);
        else if (bucket.tasks.size() > Math.max(MIN_COMPACTED_ELEMENTS, MAX_ELEMENTS_PER_TASK * bucket.taskCount))
            bucket.moveTasks(bucket::addTask);
        if (isEmpty()) narrowEndMillis = 0;
        return true;
    }

    /** Returns a task with the earliest deadline, of an index that is not empty. */
    TaskRow getFirst() {
        long startMillis = bucketsByStart.firstLongKey();
        if (startMillis >= narrowEndMillis) {
            narrowEndMillis = startMillis + WIDE_BUCKET_MILLIS;
            bucketsByStart.remove(startMillis).moveTasks(this::addToBucket);
        }
        Bucket bucket = requireNonNull(bucketsByStart.get(bucketsByStart.firstLongKey()));
        while (bucket.tasks.get(bucket.firstIndex) == null) bucket.firstIndex++;
        return requireNonNull(bucket.tasks.get(bucket.firstIndex));
    }

    void clear() {
        forEach(task -> task.leaseIndex = -1);
        bucketsByStart.clear();
        lastBucket = new Bucket(0);
    }

    void forEach(Consumer<TaskRow> action) {
        for (Bucket bucket : bucketsByStart.values()) {
            for (TaskRow task : bucket.tasks) {
                if (task != null) action.accept(task);
            }
        }
    }

    private void addToBucket(TaskRow task) {
        getOrCreateBucket(task.record.deadlineMillis).addTask(task);
    }

    private long getBucketStartMillis(long deadlineMillis) {
        return deadlineMillis < narrowEndMillis ? deadlineMillis : deadlineMillis & -WIDE_BUCKET_MILLIS;
    }

    private Bucket getOrCreateBucket(long deadlineMillis) {
        long startMillis = getBucketStartMillis(deadlineMillis);
        if (lastBucket.taskCount == 0 || lastBucket.startMillis != startMillis)
            lastBucket = bucketsByStart.computeIfAbsent(startMillis, Bucket::new);
        return lastBucket;
    }
}
