package io.fenceq.core.metrics;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A broker's counters and latency histograms. Any thread can read the totals. Each thread writes through its own instance,
 * because an atomic instruction would wait for all of the processor's pending writes.
 */
public final class CoreMetrics {
    public enum Counter {
        ENQUEUED_TASKS("fenceq_enqueued_tasks_total", "Tasks created."),
        DUPLICATE_ENQUEUES("fenceq_duplicate_enqueues_total", "Enqueues of a known task key."),
        LEASED_TASKS("fenceq_leased_tasks_total", "Attempts started."),
        COMPLETED_TASKS("fenceq_completed_tasks_total", "Tasks completed."),
        CONTINUED_STEPS("fenceq_continued_steps_total", "Steps that were completed with a next step."),
        FAILED_ATTEMPTS("fenceq_failed_attempts_total", "Attempts that a worker reported as failed."),
        EXPIRED_LEASES("fenceq_expired_leases_total", "Task leases that expired."),
        STALE_RECEIPTS("fenceq_stale_receipts_total", "Requests rejected for a stale attempt or epoch."),
        OVERLOADED_REQUESTS("fenceq_overloaded_requests_total", "Requests refused with OVERLOADED."),
        DISK_DEFERRED_LEASES(
                "fenceq_disk_deferred_leases_total",
                "Checks that deferred a lease because it would add data to a nearly full disk."),
        DELAYED_ENQUEUES("fenceq_delayed_enqueues_total", "Enqueues that waited for admission at their owner."),
        SHARD_COMMITS("fenceq_shard_commits_total", "Commits that shards have started, without resends."),
        STORE_WRITES("fenceq_store_writes_total", "Write requests sent to the store."),
        ANCESTOR_REFERRALS(
                "fenceq_ancestor_referrals_total",
                "Requests for a key of a split group that had to visit the key's earlier partitions first."),
        FILTER_MISSES(
                "fenceq_filter_misses_total",
                "Rows that enqueues read because the owner's filters were not loaded, or could not exclude them."),
        STORE_READS("fenceq_store_reads_total", "Read requests sent to the store."),
        STORE_WRITE_TIMEOUTS("fenceq_store_write_timeouts_total", "Write requests with an unknown outcome."),
        STORE_READ_TIMEOUTS("fenceq_store_read_timeouts_total", "Read requests that no replica answered."),
        UNCERTAIN_WRITES("fenceq_uncertain_writes_total", "Shard lease renewals after an overdue or lost commit."),
        FENCED_COMMITS("fenceq_fenced_commits_total", "Commits rejected because another owner held the shard."),
        FENCED_COMPLETIONS("fenceq_fenced_completions_total", "Fenced commits that carried a task completion."),
        TAKEOVERS("fenceq_takeovers_total", "Shard leases acquired.");

        private final String metricName;
        private final String help;

        Counter(String metricName, String help) {
            this.metricName = metricName;
            this.help = help;
        }

        public String getMetricName() {
            return metricName;
        }

        public String getHelp() {
            return help;
        }
    }

    public enum Latency {
        DISPATCH("fenceq_dispatch_latency_seconds", "Time from a task becoming ready to its committed hand-out."),
        ENQUEUE("fenceq_enqueue_latency_seconds", "Time from the arrival of an enqueue request to its response."),
        COMPLETION("fenceq_completion_latency_seconds", "Time from the arrival of a completion to its response."),
        STORE_WRITE("fenceq_store_write_latency_seconds", "Duration of write requests that the store answered."),
        STORE_READ("fenceq_store_read_latency_seconds", "Duration of read requests that the store answered."),
        TAKEOVER("fenceq_takeover_latency_seconds", "Time from the assignment of a shard to its opening.");

        private final String metricName;
        private final String help;

        Latency(String metricName, String help) {
            this.metricName = metricName;
            this.help = help;
        }

        public String getMetricName() {
            return metricName;
        }

        public String getHelp() {
            return help;
        }
    }

    private final List<CoreMetrics> allThreads;
    private final LatencyHistogram[] histograms = Arrays.stream(Latency.values())
            .map(latency -> new LatencyHistogram())
            .toArray(LatencyHistogram[]::new);
    private final AtomicLongArray values = new AtomicLongArray(Counter.values().length);

    public CoreMetrics() {
        this(new CopyOnWriteArrayList<>());
    }

    private CoreMetrics(List<CoreMetrics> allThreads) {
        this.allThreads = allThreads;
        allThreads.add(this);
    }

    /** Returns the instance through which another thread adds to the same totals. */
    public CoreMetrics createForThread() {
        return new CoreMetrics(allThreads);
    }

    @SuppressWarnings("EnumOrdinal") // The index never leaves this class.
    public long get(Counter counter) {
        return allThreads.stream()
                .mapToLong(metrics -> metrics.values.get(counter.ordinal()))
                .sum();
    }

    /** Returns a copy of the totals. */
    @SuppressWarnings("EnumOrdinal")
    public LatencyHistogram getHistogram(Latency latency) {
        var total = new LatencyHistogram();
        for (CoreMetrics metrics : allThreads) total.addHistogram(metrics.histograms[latency.ordinal()]);
        return total;
    }

    @SuppressWarnings("EnumOrdinal")
    public void recordLatency(Latency latency, long nanos) {
        histograms[latency.ordinal()].recordNanos(nanos);
    }

    @SuppressWarnings("EnumOrdinal")
    public void increment(Counter counter) {
        values.setOpaque(counter.ordinal(), values.getPlain(counter.ordinal()) + 1);
    }
}
