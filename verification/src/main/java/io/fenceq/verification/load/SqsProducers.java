package io.fenceq.verification.load;

import static io.fenceq.verification.load.SqsConnection.MAX_BATCH_ENTRIES;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceq.protocol.v1.EnqueueTaskResponse;
import io.fenceq.verification.history.TaskDescription;
import io.fenceq.verification.history.TaskHistory;
import io.fenceq.verification.report.Counter;
import java.net.http.HttpClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Sends tasks with SendMessageBatch. Each producer has one batch per queue in flight, which keeps its keys in order. */
final class SqsProducers implements AutoCloseable {
    /** How long a batch waits to become full. */
    private static final long LINGER_NANOS = 50_000_000;

    private final RunContext context;
    private final List<BlockingQueue<TaskHistory>> backlogs = new ArrayList<>();
    private final List<Thread> threads = new ArrayList<>();

    SqsProducers(RunContext context, List<String> addresses) {
        this.context = context;
        for (int producerIndex = 0; producerIndex < context.workload().producerCount(); producerIndex++) {
            HttpClient client = SqsConnection.createHttpClient();
            for (int queueIndex = 0; queueIndex < context.workload().queues().count(); queueIndex++) {
                var connection = new SqsConnection(context, client, addresses, producerIndex + queueIndex, queueIndex);
                var backlog = new LinkedBlockingQueue<TaskHistory>(); // The length of the run limits it.
                backlogs.add(backlog);
                threads.add(SqsConnection.startLoop(context, "sqs-producer", () -> sendNextBatch(connection, backlog)));
            }
        }
    }

    void addTask(int producerIndex, TaskHistory task) {
        backlogs.get(producerIndex * context.workload().queues().count()
                        + task.getDescription().queueIndex())
                .add(task);
    }

    private void sendNextBatch(SqsConnection connection, BlockingQueue<TaskHistory> backlog)
            throws InterruptedException {
        List<TaskHistory> batch = new ArrayList<>(List.of(backlog.take()));
        long deadlineNanos = batch.get(0).getDescription().scheduledNanos() + LINGER_NANOS;
        while (batch.size() < MAX_BATCH_ENTRIES) {
            TaskHistory task = backlog.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            if (task == null) break;
            batch.add(task);
        }
        sendBatch(connection, batch, false);
        if (ThreadLocalRandom.current().nextDouble() < context.workload().duplicateFraction()) {
            sendBatch(connection, batch, true);
        }
    }

    /** A repeat has other bodies, and must return the sequence numbers of the originals. */
    private void sendBatch(SqsConnection connection, List<TaskHistory> batch, boolean isRepeat)
            throws InterruptedException {
        TaskCodec codec = context.codec();
        ObjectNode input = connection.createInput();
        ArrayNode entries = input.putArray("Entries");
        for (int index = 0; index < batch.size(); index++) {
            TaskDescription task = batch.get(index).getDescription();
            entries.addObject()
                    .put("Id", Integer.toString(index))
                    .put("MessageDeduplicationId", codec.getTaskKey(task.index()))
                    .put("MessageGroupId", codec.getOrderingKey(task.keyIndex()))
                    .put(
                            "MessageBody",
                            isRepeat
                                    ? "another body"
                                    : codec.createPayload(task.index()).toStringUtf8());
        }
        JsonNode output = connection.callAction("SendMessageBatch", input);
        output.path("Failed").forEach(failure -> connection.reportError("SendMessageBatch", failure));
        for (JsonNode result : output.path("Successful")) {
            TaskHistory task = batch.get(result.required("Id").asInt());
            var response = EnqueueTaskResponse.newBuilder()
                    .setTaskId(Long.parseLong(result.required("SequenceNumber").asText()))
                    .setDuplicate(isRepeat); // SQS does not say; the checker compares the IDs.
            context.checker().recordEnqueueAccepted(task, connection.getTrySentNanos(), response.build());
            if (isRepeat) context.statistics().incrementCounter(Counter.CHECKED_DUPLICATE);
            else context.statistics().recordAcknowledgment(task.getDescription(), System.nanoTime());
        }
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
    }
}
