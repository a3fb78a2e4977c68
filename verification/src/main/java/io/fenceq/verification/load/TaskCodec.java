package io.fenceq.verification.load;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.fenceq.client.TaskRequest;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.GetTaskRequest;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Request;
import io.fenceq.verification.history.TaskDescription;
import io.fenceq.verification.workload.Workload;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Objects;
import java.util.SplittableRandom;

/**
 * Maps the indexes of a run to names and payloads, and back. Queue names repeat between runs of one workload, so that
 * runs reuse queues; task keys and ordering keys are new in each run.
 */
final class TaskCodec {
    /** The result of parsing a name that this run did not create. */
    static final int FOREIGN = -2;

    private static final String FIFO_SUFFIX = ".fifo";

    /** Map each byte of a long to one of the 32 characters from "`" to DEL, which SQS allows in a body. */
    private static final long TEXT_MASK = 0x1f1f1f1f1f1f1f1fL;

    private static final long TEXT_OFFSET = 0x6060606060606060L;

    private final long runId = new SecureRandom().nextLong();
    private final String keyPrefix = Long.toString(runId >>> 16, Character.MAX_RADIX) + "-";
    private final Workload workload;
    private final String queuePrefix;
    private final String groupPrefix;
    private final String[] queueNames;

    TaskCodec(Workload workload, int generatorIndex) {
        this.workload = workload;
        Workload.Queues queues = workload.queues();
        // Queues with other settings get other names, so that creating them never conflicts.
        int settingsHash = Objects.hash(
                queues.countPerGroup(),
                queues.partitionCount(),
                queues.leaseMillis(),
                workload.hasOperator(),
                workload.scheduling(),
                workload.workers().poolCount());
        // A run that splits its groups needs new ones.
        if (queues.maxPartitionCount() > 0) settingsHash = (int) runId;
        String workloadPrefix = workload.name() + "-" + Integer.toHexString(settingsHash) + ".";
        queuePrefix = workloadPrefix + "g" + generatorIndex + ".";
        // Generators can share a group, because each has its own ordering keys.
        boolean isGroupShared = queues.countPerGroup() > 1 && queues.countPerGroup() == queues.count();
        groupPrefix = isGroupShared ? workloadPrefix : queuePrefix;
        queueNames = new String[queues.count()];
        Arrays.setAll(queueNames, index -> {
            String name = getPoolPrefix(index % workload.workers().poolCount()) + index;
            return workload.usesSqs() ? name.replace('.', '-') + FIFO_SUFFIX : name;
        });
    }

    String getQueueName(int queueIndex) {
        return queueNames[queueIndex];
    }

    String getGroupName(int queueIndex) {
        return groupPrefix + "group." + queueIndex / workload.queues().countPerGroup();
    }

    /** Returns a name that no worker subscribes to, and that is no prefix of another. */
    String getScenarioQueueName(int scenarioIndex, int round) {
        return queuePrefix + "scenario" + scenarioIndex + "." + keyPrefix + round + ".queue";
    }

    /** Returns the selector of the pool of the worker at {@code workerIndex}. */
    String getSubscription(int workerIndex) {
        return getPoolPrefix(workerIndex % workload.workers().poolCount()) + "*";
    }

    private String getPoolPrefix(int poolIndex) {
        return queuePrefix + "p" + poolIndex + ".";
    }

    String getTaskKey(long taskIndex) {
        return keyPrefix + taskIndex;
    }

    String getOrderingKey(int keyIndex) {
        return keyPrefix + keyIndex;
    }

    private String getFairnessKey(TaskDescription task) {
        return "merchant-"
                + (task.index() % 2 == 0
                        ? 0
                        : task.index() / 2 % workload.scheduling().fairnessKeyCount());
    }

    TaskRequest createRequest(TaskDescription task) {
        return createRequest(task, createPayload(task.index()));
    }

    TaskRequest createRequest(TaskDescription task, ByteString payload) {
        TaskRequest request = TaskRequest.of(getTaskKey(task.index()), payload);
        if (workload.scheduling().fairnessKeyCount() > 0) request = request.withFairnessKey(getFairnessKey(task));
        if (task.delayMillis() > 0 && workload.hasOperator() && task.index() % 2 == 0) {
            // The extra millisecond covers the truncation of the time.
            request = request.withRunAt(Instant.now().plusMillis(task.delayMillis() + 1));
        } else if (task.delayMillis() > 0) {
            request = request.withDelay(Duration.ofMillis(task.delayMillis()));
        }
        return task.keyIndex() == TaskDescription.NO_KEY
                ? request
                : request.withOrderingKey(getOrderingKey(task.keyIndex()));
    }

    /** Returns the task of {@link #createRequest} for a call without the SDK. */
    Request createEnqueueRequest(TaskDescription task) {
        var request = EnqueueTaskRequest.newBuilder()
                .setQueue(getQueueName(task.queueIndex()))
                .setTaskKey(getTaskKey(task.index()))
                .setPayload(createPayload(task.index()))
                .setDelayMillis(task.delayMillis());
        if (task.keyIndex() != TaskDescription.NO_KEY) {
            request.setOrderingKey(getOrderingKey(task.keyIndex()));
        }
        if (workload.scheduling().fairnessKeyCount() > 0) request.setFairnessKey(getFairnessKey(task));
        return Request.newBuilder().setEnqueueTask(request).build();
    }

    Request.Builder createStatusRequest(TaskDescription task) {
        var request = GetTaskRequest.newBuilder()
                .setQueue(getQueueName(task.queueIndex()))
                .setTaskKey(getTaskKey(task.index()));
        if (task.keyIndex() != TaskDescription.NO_KEY) {
            request.setOrderingKey(getOrderingKey(task.keyIndex()));
        }
        return Request.newBuilder().setGetTask(request);
    }

    /** Returns random bytes that depend on the run and the task. */
    ByteString createPayload(long taskIndex) {
        var random = new SplittableRandom(runId ^ taskIndex);
        int byteCount = random.nextDouble() < workload.largePayloadFraction()
                ? workload.largePayloadBytes()
                : workload.payloadBytes();
        var buffer = ByteBuffer.allocate(byteCount + Long.BYTES);
        while (buffer.position() < byteCount) {
            buffer.putLong(workload.usesSqs() ? (random.nextLong() & TEXT_MASK) | TEXT_OFFSET : random.nextLong());
        }
        return UnsafeByteOperations.unsafeWrap(buffer.array(), 0, byteCount);
    }

    long parseTaskIndex(String taskKey) {
        return taskKey.startsWith(keyPrefix) ? parseIndex(taskKey, keyPrefix.length()) : FOREIGN;
    }

    int parseKeyIndex(LeasedTask task) {
        return task.hasOrderingKey() ? (int) parseTaskIndex(task.getOrderingKey()) : TaskDescription.NO_KEY;
    }

    int parseQueueIndex(String queue) {
        String name = workload.usesSqs() ? queue.replace(FIFO_SUFFIX, "").replace('-', '.') : queue;
        long index = parseIndex(name, name.lastIndexOf('.') + 1);
        return index >= 0 && index < queueNames.length && queueNames[(int) index].equals(queue) ? (int) index : FOREIGN;
    }

    private static long parseIndex(String text, int offset) {
        try {
            long index = Long.parseLong(text, offset, text.length(), 10);
            return index >= 0 ? index : FOREIGN;
        } catch (NumberFormatException e) {
            return FOREIGN;
        }
    }
}
