package io.fenceq.core.monitoring;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import io.fenceq.core.common.Timers;
import io.fenceq.core.proto.BacklogQuery;
import io.fenceq.core.proto.PartitionTotals;
import io.fenceq.core.shard.partition.EvictedBacklog;
import io.fenceq.core.shard.partition.EvictedPartitions;
import io.fenceq.core.shard.partition.EvictedQueue;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.protocol.v1.Backlog;
import io.fenceq.protocol.v1.BacklogOrder;
import io.fenceq.protocol.v1.PartitionCoverage;
import io.fenceq.protocol.v1.QueueBacklog;
import io.fenceq.protocol.v1.TaskCounts;
import io.fenceq.protocol.v1.TaskState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Adds up the backlog of partitions or of brokers, and selects a bounded number of queues that need attention. */
public final class BacklogSum {
    public static final BacklogQuery TOP_QUEUES =
            BacklogQuery.newBuilder().setQueuesPerRanking(20).build();

    /** A ranking is exact if no owner has more partitioned queues in it than this. Its counts are always exact. */
    private static final int EXTRA_PARTITIONED_QUEUES = 200;

    private static final int QUEUES_PER_STEP = 250;
    private static final ImmutableMap<BacklogOrder, ToLongFunction<Tally>> SCORES_BY_ORDER = ImmutableMap.of(
            BacklogOrder.UNFINISHED_TASKS, Tally::countUnfinished,
            BacklogOrder.OLDEST_READY, tally -> tally.oldestReadyMillis,
            BacklogOrder.OLDEST_HELD, tally -> tally.oldestHeldMillis,
            BacklogOrder.BLOCKED_TASKS, tally -> tally.blocked,
            BacklogOrder.DEAD_LETTERED_TASKS, tally -> tally.deadLettered,
            BacklogOrder.RECENT_FAILURES, tally -> tally.recentFailureCount);

    private final Tally total = new Tally("");
    // Without the queues that are whole and would enter no ranking.
    private final Map<String, Tally> talliesByQueue = new HashMap<>();
    private long partitionCount;
    private long pausedReadyCount;
    private int shardCount;
    /** Whether the rankings and the age of the oldest task lack a partition that has yet to be read. */
    private boolean isPartial;

    public static BacklogSum sumBacklogs(List<Backlog> backlogs) {
        BacklogSum sum = new BacklogSum();
        for (Backlog backlog : backlogs) {
            sum.partitionCount += backlog.getPartitionCount();
            sum.isPartial |= backlog.getPartial();
            sum.pausedReadyCount += backlog.getPausedReadyCount();
            sum.total.addCounts(backlog.getCounts(), backlog.getOldestReadyMillis());
            sum.total.addHeldTask(backlog.getOldestHeldMillis());
            for (QueueBacklog queue : backlog.getTopQueuesList()) {
                Tally tally = sum.talliesByQueue.computeIfAbsent(queue.getQueue(), Tally::new);
                tally.addCounts(queue.getCounts(), queue.getOldestReadyMillis());
                tally.addHeldTask(queue.getOldestHeldMillis());
                tally.isPaused = queue.getPaused();
                if (queue.hasCoverage()) tally.addCoverage(queue.getCoverage());
                tally.recentFailureCount = Math.max(tally.recentFailureCount, queue.getRecentFailureCount());
            }
        }
        return sum;
    }

    void countShard() {
        shardCount++;
    }

    int getShardCount() {
        return shardCount;
    }

    void addPartition(QueuePartition partition, long oldestReadyMillis) {
        partitionCount++;
        Tally tally = getTally(
                partition.getQueueName(),
                partition.getQueueId(),
                partition.getDescriptor().getGroup().getFirstShard(),
                partition.getPartitionCount());
        tally.countedPartitionCount++;
        tally.isPaused = partition.isPaused();
        tally.recentFailureCount = Math.max(tally.recentFailureCount, partition.getReportedFailureCount());
        tally.addPartition(partition, oldestReadyMillis);
        total.addPartition(partition, tally.isPaused ? 0 : oldestReadyMillis);
        if (tally.isPaused) {
            pausedReadyCount += partition.countTasks(TaskState.READY);
            addHeldTask(tally, oldestReadyMillis);
        }
        keepTallyIfRanked(tally);
    }

    /** The totals get the counts of these partitions from {@link #addEvictedPartitions}. */
    void addEvictedBacklog(EvictedBacklog backlog, long nowNanos) {
        EvictedQueue queue = backlog.queue;
        Tally tally = getTally(queue.name, queue.queueId, queue.firstShard, queue.partitionCount);
        if (tally.countedPartitionCount == 0) tally.isPaused = queue.isPaused();
        tally.countedPartitionCount += backlog.partitionCount;
        tally.recentFailureCount = Math.max(tally.recentFailureCount, queue.getReportedFailureCount(nowNanos));
        tally.addTasks(backlog::countTasks, backlog.continuedCount);
        tally.oldestReadyMillis = Math.max(tally.oldestReadyMillis, backlog.getOldestReadyMillis(nowNanos));
        if (tally.isPaused) addHeldTask(tally, tally.oldestReadyMillis);
        else total.oldestReadyMillis = Math.max(total.oldestReadyMillis, tally.oldestReadyMillis);
        keepTallyIfRanked(tally);
    }

    /** A partition of {@code queue} has been added with a waiting task. */
    void addWaitingAge(String queue, long ageMillis) {
        addHeldTask(requireNonNull(talliesByQueue.get(queue), queue), ageMillis);
    }

    private void addHeldTask(Tally tally, long ageMillis) {
        tally.addHeldTask(ageMillis);
        total.addHeldTask(ageMillis);
    }

    void markPartial() {
        isPartial = true;
    }

    private Tally getTally(String queue, long queueId, int firstShard, int queuePartitionCount) {
        if (queuePartitionCount <= 1) return new Tally(queue);
        Tally tally = talliesByQueue.computeIfAbsent(queue, Tally::new);
        tally.isPartitioned = true;
        if (tally.coverage == null) {
            tally.coverage = PartitionCoverage.newBuilder()
                    .setQueueId(queueId)
                    .setFirstShard(firstShard)
                    .setPartitionCount(queuePartitionCount)
                    .build();
        }
        return tally;
    }

    private void keepTallyIfRanked(Tally tally) {
        if (tally.countUnfinished() + tally.deadLettered + tally.recentFailureCount > 0)
            talliesByQueue.put(tally.queue, tally);
    }

    void addEvictedPartitions(EvictedPartitions evicted) {
        pausedReadyCount += evicted.getPausedReadyCount();
        total.addTasks(evicted::countTasks, evicted.getContinuedCount());
    }

    void addIdlePartitions(PartitionTotals totals) {
        partitionCount += totals.getPartitionCount();
        total.completed += totals.getCompletedCount();
        total.cancelled += totals.getCancelledCount();
    }

    /** Returns the totals, and the queues that lead the rankings of {@code query}, in name order. */
    public Backlog selectTopQueues(BacklogQuery query) {
        var selection = new Selection(query);
        talliesByQueue.values().forEach(selection::offerQueue);
        return createBacklog(selection.getRanksByQueue());
    }

    /** Passes on one owner's candidates for the cluster's rankings, after short steps between which other work runs. */
    void selectCandidates(BacklogQuery query, Timers timers, Consumer<Backlog> callback) {
        Iterator<Tally> tallies = query.getQueuesPerRanking() == 0
                ? Collections.emptyIterator()
                : talliesByQueue.values().iterator();
        offerQueues(tallies, new Selection(query), timers, callback);
    }

    private void offerQueues(Iterator<Tally> tallies, Selection selection, Timers timers, Consumer<Backlog> callback) {
        Iterators.limit(tallies, QUEUES_PER_STEP).forEachRemaining(selection::offerQueue);
        if (tallies.hasNext())
            timers.create(() -> offerQueues(tallies, selection, timers, callback))
                    .scheduleWithin(0);
        else callback.accept(createBacklog(selection.getRanksByQueue()));
    }

    private Backlog createBacklog(Map<String, Integer> ranksByQueue) {
        Backlog.Builder backlog = Backlog.newBuilder()
                .setPartitionCount(partitionCount)
                .setPartial(isPartial)
                .setCounts(total.createCounts())
                .setPausedReadyCount(pausedReadyCount)
                .setOldestHeldMillis(total.oldestHeldMillis)
                .setOldestReadyMillis(total.oldestReadyMillis);
        ranksByQueue.forEach((queue, rank) -> {
            Tally tally = requireNonNull(talliesByQueue.get(queue));
            QueueBacklog.Builder entry = backlog.addTopQueuesBuilder()
                    .setQueue(queue)
                    .setRank(rank)
                    .setCounts(tally.createCounts())
                    .setOldestReadyMillis(tally.oldestReadyMillis)
                    .setOldestHeldMillis(tally.oldestHeldMillis)
                    .setPaused(tally.isPaused)
                    .setRecentFailureCount(tally.recentFailureCount);
            if (tally.coverage != null)
                entry.setCoverage(tally.coverage.toBuilder().setCountedPartitionCount(tally.countedPartitionCount));
        });
        return backlog.build();
    }

    /** The queues that a query selects. Parts of partitioned queues compete only with each other. */
    private final class Selection {
        private final BacklogQuery query;
        private final List<Ranking> wholeRankings = new ArrayList<>();
        private final List<Ranking> partRankings = new ArrayList<>();

        Selection(BacklogQuery query) {
            this.query = query;
            SCORES_BY_ORDER.forEach((order, getScore) -> {
                boolean isOverview = query.getOrder() == BacklogOrder.BACKLOG_ORDER_UNSPECIFIED;
                if (!isOverview && order != query.getOrder()) return;
                // The age of a paused queue is expected, and would displace the queues that lack workers.
                ToLongFunction<Tally> getRankedScore = isOverview && order == BacklogOrder.OLDEST_READY
                        ? tally -> tally.isPaused ? 0 : tally.oldestReadyMillis
                        : getScore;
                wholeRankings.add(new Ranking(getRankedScore, query.getQueuesPerRanking()));
                partRankings.add(new Ranking(getRankedScore, query.getQueuesPerRanking() + EXTRA_PARTITIONED_QUEUES));
            });
        }

        void offerQueue(Tally tally) {
            if (!tally.queue.startsWith(query.getPrefix())) return;
            for (Ranking ranking : tally.isPartitioned ? partRankings : wholeRankings) ranking.offerQueue(tally);
        }

        /** A queue that is only named by the query has the rank 0. */
        Map<String, Integer> getRanksByQueue() {
            Map<String, Integer> ranksByQueue = new TreeMap<>();
            for (Ranking ranking : Iterables.concat(wholeRankings, partRankings)) {
                int rank = 0;
                for (Tally tally : ImmutableList.sortedCopyOf(ranking.lowestFirst.reversed(), ranking.tallies))
                    ranksByQueue.merge(tally.queue, ++rank, Math::min);
            }
            for (String queue : query.getQueuesList()) {
                if (talliesByQueue.containsKey(queue)) ranksByQueue.putIfAbsent(queue, 0);
            }
            return ranksByQueue;
        }
    }

    /** The queues with the highest positive scores; among equal ones, those with the first names. */
    private static final class Ranking {
        final ToLongFunction<Tally> getScore;
        final int maxSize;
        final Comparator<Tally> lowestFirst;
        final PriorityQueue<Tally> tallies;

        Ranking(ToLongFunction<Tally> getScore, int maxSize) {
            this.getScore = getScore;
            this.maxSize = maxSize;
            lowestFirst =
                    Comparator.comparingLong(getScore).thenComparing(tally -> tally.queue, Comparator.reverseOrder());
            tallies = new PriorityQueue<>(lowestFirst);
        }

        void offerQueue(Tally tally) {
            boolean isFull = tallies.size() == maxSize;
            if (getScore.applyAsLong(tally) <= 0 || (isFull && lowestFirst.compare(tally, tallies.element()) < 0))
                return;
            if (isFull) tallies.remove();
            tallies.add(tally);
        }
    }

    private static final class Tally {
        final String queue;
        long waiting;
        long ready;
        long leased;
        long delayed;
        long blocked;
        long completed;
        long cancelled;
        long deadLettered;
        long scheduled;
        long continued;
        long oldestReadyMillis;
        long oldestHeldMillis;
        int recentFailureCount;
        boolean isPaused;
        boolean isPartitioned;
        int countedPartitionCount;

        /** Of a partitioned queue. Its count of counted partitions is in {@link #countedPartitionCount}. */
        @Nullable
        PartitionCoverage coverage;

        Tally(String queue) {
            this.queue = queue;
        }

        long countUnfinished() {
            return waiting + ready + leased + delayed + blocked;
        }

        void addHeldTask(long ageMillis) {
            oldestHeldMillis = Math.max(oldestHeldMillis, ageMillis);
        }

        void addCoverage(PartitionCoverage addedCoverage) {
            countedPartitionCount += addedCoverage.getCountedPartitionCount();
            coverage = addedCoverage;
        }

        void addPartition(QueuePartition partition, long readyMillis) {
            addTasks(partition::countTasks, partition.counters.getContinuedCount());
            oldestReadyMillis = Math.max(oldestReadyMillis, readyMillis);
        }

        void addTasks(ToLongFunction<TaskState> countTasks, long continuedCount) {
            waiting += countTasks.applyAsLong(TaskState.WAITING);
            ready += countTasks.applyAsLong(TaskState.READY);
            leased += countTasks.applyAsLong(TaskState.LEASED);
            delayed += countTasks.applyAsLong(TaskState.DELAYED);
            blocked += countTasks.applyAsLong(TaskState.BLOCKED);
            completed += countTasks.applyAsLong(TaskState.COMPLETED);
            cancelled += countTasks.applyAsLong(TaskState.CANCELLED);
            deadLettered += countTasks.applyAsLong(TaskState.DEAD_LETTERED);
            scheduled += countTasks.applyAsLong(TaskState.SCHEDULED);
            continued += continuedCount;
        }

        void addCounts(TaskCounts counts, long readyMillis) {
            waiting += counts.getWaiting();
            ready += counts.getReady();
            leased += counts.getLeased();
            delayed += counts.getDelayed();
            blocked += counts.getBlocked();
            completed += counts.getCompleted();
            cancelled += counts.getCancelled();
            deadLettered += counts.getDeadLettered();
            scheduled += counts.getScheduled();
            continued += counts.getContinued();
            oldestReadyMillis = Math.max(oldestReadyMillis, readyMillis);
        }

        TaskCounts.Builder createCounts() {
            return TaskCounts.newBuilder()
                    .setWaiting(waiting)
                    .setReady(ready)
                    .setLeased(leased)
                    .setDelayed(delayed)
                    .setBlocked(blocked)
                    .setCompleted(completed)
                    .setCancelled(cancelled)
                    .setDeadLettered(deadLettered)
                    .setScheduled(scheduled)
                    .setContinued(continued);
        }
    }
}
