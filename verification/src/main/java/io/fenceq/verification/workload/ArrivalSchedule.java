package io.fenceq.verification.workload;

import io.fenceq.verification.history.TaskDescription;
import java.util.SplittableRandom;

/**
 * The Poisson arrivals of a workload, as a function of a seed. Several threads can each read a {@link Cursor} over the
 * same sequence and send only their own keys.
 */
public final class ArrivalSchedule {
    private static final long MAX_DELAY_MILLIS = 1000;

    private final Workload workload;
    private final long seed;
    private final ZipfDistribution hotKeys;
    private final ZipfDistribution groups;

    public ArrivalSchedule(Workload workload, long seed) {
        this.workload = workload;
        this.seed = seed;
        Workload.Keys keys = workload.keys();
        double hotRate = workload.ratePerSecond() * keys.hotFraction();
        hotKeys = ZipfDistribution.createWithTopProbability(
                keys.hotCount(), hotRate == 0 ? 0 : keys.hottestRatePerSecond() / hotRate);
        Workload.Queues queues = workload.queues();
        groups = new ZipfDistribution(queues.count() / queues.countPerGroup(), queues.zipfExponent());
    }

    public Cursor createCursor(long startNanos) {
        return new Cursor(startNanos);
    }

    /** Returns the producer of a task. All tasks of one key have the same one. */
    public int getProducerIndex(long taskIndex, int keyIndex) {
        return (int) ((keyIndex == TaskDescription.NO_KEY ? taskIndex : keyIndex) % workload.producerCount());
    }

    /** A position in the schedule. Not thread-safe. */
    public final class Cursor {
        private final SplittableRandom random = new SplittableRandom(seed);
        private final long startNanos;
        private double offsetNanos;
        private long taskIndex = -1;
        private int keyIndex;

        private Cursor(long startNanos) {
            this.startNanos = startNanos;
        }

        /** Moves to the next arrival and returns the index of its producer. */
        public int moveToNextArrival() {
            taskIndex++;
            offsetNanos += random.nextExponential() * 1e9 / workload.ratePerSecond();
            Workload.Keys keys = workload.keys();
            double kind = random.nextDouble();
            if (kind < keys.hotFraction()) {
                keyIndex = hotKeys.getIndex(random.nextDouble());
            } else if (kind < keys.hotFraction() + keys.unkeyedFraction()) {
                keyIndex = TaskDescription.NO_KEY;
            } else {
                keyIndex = keys.hotCount() + random.nextInt(keys.coldCount());
            }
            return getProducerIndex(taskIndex, keyIndex);
        }

        /** A ramp from 0 to the full rate has the arrivals of half of its duration. */
        public long getScheduledNanos() {
            double rampNanos = 1e9 * workload.warmupSeconds() * workload.rampFraction();
            return startNanos
                    + (long)
                            (offsetNanos < rampNanos / 2
                                    ? Math.sqrt(2 * rampNanos * offsetNanos)
                                    : offsetNanos + rampNanos / 2);
        }

        public TaskDescription createTask() {
            var taskRandom = new SplittableRandom(seed ^ ~taskIndex);
            // A generator seeded by the key draws the same group for each of its tasks.
            var keyRandom = keyIndex == TaskDescription.NO_KEY ? taskRandom : new SplittableRandom(seed ^ keyIndex);
            int countPerGroup = workload.queues().countPerGroup();
            int queueIndex =
                    groups.getIndex(keyRandom.nextDouble()) * countPerGroup + taskRandom.nextInt(countPerGroup);
            long delayMillis =
                    taskRandom.nextDouble() < workload.delayedFraction() ? taskRandom.nextLong(1, MAX_DELAY_MILLIS) : 0;
            return new TaskDescription(taskIndex, queueIndex, keyIndex, getScheduledNanos(), delayMillis);
        }
    }
}
