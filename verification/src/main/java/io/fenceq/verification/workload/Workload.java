package io.fenceq.verification.workload;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;
import java.util.Objects;

/** The load of one generator process. docs/testing.md describes each field. */
public record Workload(
        int version,
        String name,
        double ratePerSecond,
        int payloadBytes,
        int largePayloadBytes,
        double largePayloadFraction,
        int warmupSeconds,
        double rampFraction,
        int measuredSeconds,
        int drainTimeoutSeconds,
        int producerCount,
        double duplicateFraction,
        double delayedFraction,
        int watermarkSamplesPerSecond,
        boolean requiresStoreTimeouts,
        boolean hasOperator,
        boolean usesSqs,
        Api api,
        Feeds feeds,
        Queues queues,
        Keys keys,
        Workers workers,
        Scheduling scheduling) {
    private static final int VERSION = 1;
    private static final int MAX_SECONDS = 7 * 24 * 3600;

    public Workload {
        api = Objects.requireNonNullElse(api, Api.SDK); // Reports of release 0.1.0 lack the field.
        feeds = Objects.requireNonNullElse(feeds, new Feeds(0, 0, 0));
        scheduling = Objects.requireNonNullElse(scheduling, Scheduling.NONE); // So do those before 0.5.0.
        checkArgument(version == VERSION, "version is %s, but this build reads only version %s", version, VERSION);
        checkArgument(
                name.matches("[A-Za-z0-9_-]{1,64}"), "name must be 1 to 64 of A-Z a-z 0-9 _ -, but is '%s'", name);
        checkRange("ratePerSecond", ratePerSecond, 0.1, 10_000_000);
        checkRange("payloadBytes", payloadBytes, 0, 1 << 20);
        checkRange("largePayloadFraction", largePayloadFraction, 0, 1);
        checkRange("largePayloadBytes", largePayloadBytes, largePayloadFraction > 0 ? payloadBytes : 0, 1 << 20);
        checkRange("warmupSeconds", warmupSeconds, 0, MAX_SECONDS);
        checkRange("rampFraction", rampFraction, 0, 1);
        checkRange("measuredSeconds", measuredSeconds, 1, MAX_SECONDS);
        checkRange("drainTimeoutSeconds", drainTimeoutSeconds, 1, MAX_SECONDS);
        checkRange("producerCount", producerCount, 1, 1000);
        checkRange("duplicateFraction", duplicateFraction, 0, 1);
        checkRange("delayedFraction", delayedFraction, 0, 1);
        checkRange("watermarkSamplesPerSecond", watermarkSamplesPerSecond, 1, 10_000);
        checkArgument(
                !hasOperator || workers.unreliableCount() > 0,
                "hasOperator needs workers.unreliableCount above 0, because those workers supply its tasks");
        // SQS clients see no partitions, ordering groups, unkeyed tasks or delays per task.
        checkArgument(
                !usesSqs
                        || (queues.partitionCount() == 1
                                && queues.countPerGroup() == 1
                                && keys.unkeyedFraction() == 0
                                && delayedFraction == 0
                                && workers.unreliableCount() == 0
                                && workers.count() >= queues.count()
                                && payloadBytes > 0),
                "usesSqs needs queues.partitionCount and queues.countPerGroup of 1; keys.unkeyedFraction,"
                        + " delayedFraction and workers.unreliableCount of 0; a payload; and a worker for each queue");
        checkArgument(
                api == Api.SDK || (!usesSqs && workers.unreliableCount() == 0 && workers.failureFraction() == 0),
                "api %s needs usesSqs of false, and workers.unreliableCount and workers.failureFraction of 0",
                api);
        checkArgument(!usesSqs || scheduling.equals(Scheduling.NONE), "usesSqs needs the defaults of scheduling");
        checkRange("workers.poolCount", workers.poolCount(), 1, Math.min(workers.count(), queues.count()));
    }

    /** How producers and workers call the brokers, unless {@code usesSqs} is set. */
    public enum Api {
        SDK,
        GRPC,
        HTTP;

        @JsonValue
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** Queue {@code i} belongs to ordering group {@code i / countPerGroup}; the skew applies to the groups. */
    public record Queues(
            int count,
            int countPerGroup,
            double zipfExponent,
            int partitionCount,
            int maxPartitionCount,
            int splitAfterSeconds,
            long leaseMillis,
            long taskKeyRetentionMillis) {
        public Queues {
            checkRange("queues.count", count, 1, 1_000_000);
            checkArgument(
                    countPerGroup >= 1 && count % countPerGroup == 0,
                    "queues.countPerGroup must divide queues.count (%s), but is %s",
                    count,
                    countPerGroup);
            checkRange("queues.zipfExponent", zipfExponent, 0, 10);
            checkRange("queues.partitionCount", partitionCount, 1, Math.min(8192, 10_000_000 / count));
            checkArgument(
                    maxPartitionCount % partitionCount == 0,
                    "queues.maxPartitionCount must be a multiple of queues.partitionCount (%s), but is %s",
                    partitionCount,
                    maxPartitionCount);
            checkRange("queues.maxPartitionCount", maxPartitionCount, 0, Math.min(8192, 10_000_000 / count));
            checkRange("queues.splitAfterSeconds", splitAfterSeconds, 0, maxPartitionCount == 0 ? 0 : MAX_SECONDS);
            checkRange("queues.leaseMillis", (double) leaseMillis, 100, 12 * 3600 * 1000);
            checkRange("queues.taskKeyRetentionMillis", (double) taskKeyRetentionMillis, 0, MAX_SECONDS * 1000.0);
        }
    }

    /** The busiest {@code groupCount} ordering groups have a change feed, and the busiest {@code readerCount} of them a reader. */
    public record Feeds(int groupCount, int readerCount, long retentionMillis) {
        public Feeds {
            checkRange("feeds.groupCount", groupCount, 0, 1_000_000);
            checkRange("feeds.readerCount", readerCount, 0, Math.min(groupCount, 5_000));
            checkRange(
                    "feeds.retentionMillis",
                    (double) retentionMillis,
                    groupCount == 0 ? 0 : 1000,
                    MAX_SECONDS * 1000.0);
        }
    }

    /** The tasks that are neither hot nor unkeyed have a uniformly drawn cold key. */
    public record Keys(
            int hotCount,
            double hotFraction,
            double hottestRatePerSecond,
            boolean isHotCountScaledWithRate,
            int coldCount,
            double unkeyedFraction) {
        public Keys {
            checkRange("keys.hotCount", hotCount, 1, 10_000_000);
            checkRange("keys.hotFraction", hotFraction, 0, 1);
            checkRange("keys.hottestRatePerSecond", hottestRatePerSecond, 0, 10_000_000);
            checkRange("keys.coldCount", coldCount, 1, 1_000_000_000);
            checkRange("keys.unkeyedFraction", unkeyedFraction, 0, 1);
            checkRange("keys.hotFraction + keys.unkeyedFraction", hotFraction + unkeyedFraction, 0, 1);
        }

        Keys withCounts(int newHotCount, int newColdCount) {
            return new Keys(
                    newHotCount,
                    hotFraction,
                    hottestRatePerSecond,
                    isHotCountScaledWithRate,
                    newColdCount,
                    unkeyedFraction);
        }
    }

    /** Worker {@code i} serves the queues whose index is congruent to {@code i} modulo {@code poolCount}. */
    public record Workers(
            int count,
            int slotCount,
            int countPerConnection,
            int poolCount,
            double handlerMeanMillis,
            double handlerSigma,
            double slowFraction,
            double failureFraction,
            int unreliableCount) {
        public Workers {
            checkRange("workers.count", count, 1, 100_000);
            checkRange("workers.slotCount", slotCount, 1, 10_000);
            checkRange("workers.countPerConnection", countPerConnection, 1, 100);
            checkRange("workers.handlerMeanMillis", handlerMeanMillis, 0, 600_000);
            checkRange("workers.handlerSigma", handlerSigma, 0, 3);
            checkRange("workers.slowFraction", slowFraction, 0, 1);
            checkRange("workers.failureFraction", failureFraction, 0, 0.9);
            checkRange("workers.unreliableCount", unreliableCount, 0, 1000);
        }
    }

    /** Half of the tasks have the first fairness key. Queue {@code i} has the priority {@code i % priorityCount}, and the limit {@code maxLeased} if {@code i < limitedQueueCount}. */
    public record Scheduling(int fairnessKeyCount, int priorityCount, int limitedQueueCount, int maxLeased) {
        static final Scheduling NONE = new Scheduling(0, 1, 0, 1_000);

        public Scheduling {
            checkRange("scheduling.maxLeased", maxLeased, 1, 1_000_000);
            checkRange("scheduling.limitedQueueCount", limitedQueueCount, 0, 1_000_000);
            checkRange("scheduling.priorityCount", priorityCount, 1, 101);
            checkRange("scheduling.fairnessKeyCount", fairnessKeyCount, 0, 1_000_000_000);
        }
    }

    /** Returns this workload at another rate, with hot keys in proportion if it asks for that. */
    public Workload withRate(double newRate) {
        checkRange("ratePerSecond", newRate, 0.1, 10_000_000);
        double keyFactor = keys.isHotCountScaledWithRate() ? newRate / ratePerSecond : 1;
        int hotCount = (int) Math.max(1, Math.round(keys.hotCount() * keyFactor));
        return withSizes(
                newRate, watermarkSamplesPerSecond, queues, keys.withCounts(hotCount, keys.coldCount()), workers);
    }

    /** Returns the share of one of {@code generatorCount} processes that run this workload together. */
    public Workload divideAmong(int generatorCount) {
        // Generators get whole groups, unless there is only one, which they then share.
        int queuesPerUnit = queues.countPerGroup() == queues.count() ? 1 : queues.countPerGroup();
        int unitCount = queues.count() / queuesPerUnit;
        checkRange("the generator count", generatorCount, 1, Math.min(unitCount, workers.count()));
        int queueCount = unitCount / generatorCount * queuesPerUnit;
        int workerCount = workers.count() / generatorCount;
        // Pools keep their size: a small pool runs out of slots at a utilization at which a large one does not.
        int poolCount = (workers.poolCount() + generatorCount - 1) / generatorCount;
        return withSizes(
                ratePerSecond / generatorCount,
                (watermarkSamplesPerSecond + generatorCount - 1) / generatorCount,
                new Queues(
                        queueCount,
                        Math.min(queues.countPerGroup(), queueCount),
                        queues.zipfExponent(),
                        queues.partitionCount(),
                        queues.maxPartitionCount(),
                        queues.splitAfterSeconds(),
                        queues.leaseMillis(),
                        queues.taskKeyRetentionMillis()),
                keys.withCounts(
                        Math.max(1, keys.hotCount() / generatorCount), Math.max(1, keys.coldCount() / generatorCount)),
                new Workers(
                        workerCount,
                        workers.slotCount(),
                        workers.countPerConnection(),
                        Math.min(poolCount, Math.min(workerCount, queueCount)),
                        workers.handlerMeanMillis(),
                        workers.handlerSigma(),
                        workers.slowFraction(),
                        workers.failureFraction(),
                        workers.unreliableCount()));
    }

    private Workload withSizes(double newRate, int newSampleRate, Queues newQueues, Keys newKeys, Workers newWorkers) {
        return new Workload(
                version,
                name,
                newRate,
                payloadBytes,
                largePayloadBytes,
                largePayloadFraction,
                warmupSeconds,
                rampFraction,
                measuredSeconds,
                drainTimeoutSeconds,
                producerCount,
                duplicateFraction,
                delayedFraction,
                newSampleRate,
                requiresStoreTimeouts,
                hasOperator,
                usesSqs,
                api,
                feeds,
                newQueues,
                newKeys,
                newWorkers,
                scheduling);
    }

    private static void checkRange(String field, double value, double min, double max) {
        if (!(value >= min && value <= max)) {
            throw new IllegalArgumentException(field + " must be between " + formatNumber(min) + " and "
                    + formatNumber(max) + ", but is " + formatNumber(value));
        }
    }

    private static String formatNumber(double value) {
        return value == Math.rint(value) ? Long.toString((long) value) : Double.toString(value);
    }
}
