package io.fenceq.broker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.reflect.Reflection;
import io.fenceq.store.Store;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.memory.InMemoryCluster;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An SQS receive whose dead-letter move waits for the shard of the target queue. */
@Timeout(120)
class SqsSlowMoveTest {
    private static final String SOURCE = "source.fifo";
    private static final String POISON_BODY = "poison";
    private static final int NO_SHARD = -1;

    private final CompletableFuture<Void> moveStarted = new CompletableFuture<>();
    private volatile int lastPoisonShard = NO_SHARD;
    private volatile int blockedShard = NO_SHARD;
    private TestBroker broker;

    @BeforeEach
    void startBroker() throws Exception {
        var cluster = new InMemoryCluster(TestBroker.SHARD_COUNT);
        broker = new TestBroker(
                "broker-0",
                TestBroker.BUFFER_BUDGET_BYTES,
                eventLoop -> CompletableFuture.completedFuture(interceptWrites(cluster.connect(eventLoop))));
        TestBroker.waitUntil(() -> broker.send("GET", "/readyz", "").statusCode() == 200);
    }

    @AfterEach
    void stopBroker() {
        broker.close();
    }

    @Test
    void omitsMessageThatFinishedDuringTheMove() throws Exception {
        int sourceShard = createQueueWithPoison(SOURCE);
        int targetIndex = 0;
        while (createQueueWithPoison(targetIndex + ".fifo") == sourceShard) targetIndex++;
        int targetShard = lastPoisonShard;
        String policy = TestBroker.JSON.writeValueAsString(Map.of(
                "deadLetterTargetArn", "arn:aws:sqs:r:000000000000:" + targetIndex + ".fifo", "maxReceiveCount", 1));
        callSqs("SetQueueAttributes", SOURCE, Map.of("Attributes", Map.of("RedrivePolicy", policy)));
        String handle = receiveMessages().at("/Messages/0/ReceiptHandle").asText();
        callSqs("ChangeMessageVisibility", SOURCE, Map.of("ReceiptHandle", handle, "VisibilityTimeout", 0));
        for (String key : List.of("charge", "payout")) {
            broker.call(
                    "POST",
                    "/v1/queues/" + SOURCE + "/tasks",
                    "{'taskKey': 'KEY', 'orderingKey': 'KEY', 'payload': 'KEY'}".replace("KEY", key));
        }

        blockedShard = targetShard;
        var receive = new FutureTask<>(this::receiveMessages);
        new Thread(receive).start();
        moveStarted.get();
        broker.call(
                "POST",
                "/v1/queues/" + SOURCE + "/tasks/charge/repair",
                "{'action': 'cancel', 'successors': 'releaseSuccessors', 'expectedState': 'leased', 'allowLeased': true}");
        blockedShard = NO_SHARD;

        assertEquals(List.of("payout"), receive.get().findValuesAsText("Body"));
    }

    /** Returns the shard of the queue's only partition. */
    private int createQueueWithPoison(String queue) throws Exception {
        broker.createQueue(queue);
        callSqs(
                "SendMessage",
                queue,
                Map.of("MessageBody", POISON_BODY, "MessageGroupId", "a", "MessageDeduplicationId", "1"));
        return lastPoisonShard;
    }

    private JsonNode receiveMessages() throws Exception {
        return callSqs(
                "ReceiveMessage",
                SOURCE,
                Map.of("MaxNumberOfMessages", 10, "WaitTimeSeconds", 20, "VisibilityTimeout", 600));
    }

    private JsonNode callSqs(String action, String queue, Map<String, Object> fields) throws Exception {
        var input = new HashMap<>(fields);
        input.put("QueueUrl", "http://localhost/000000000000/" + queue);
        HttpResponse<String> response = broker.sendSqsAction(action, TestBroker.JSON.writeValueAsString(input));
        assertEquals(200, response.statusCode(), response.body());
        return TestBroker.JSON.readTree(response.body());
    }

    @SuppressWarnings("unchecked")
    private Store interceptWrites(Store store) {
        return Reflection.newProxy(Store.class, (proxy, method, arguments) -> {
            if (method.getName().equals("write")) {
                var writes = List.copyOf((List<WriteOperation>) arguments[1]);
                var callback = (Consumer<List<WriteResult>>) arguments[2];
                arguments[2] = (Consumer<List<WriteResult>>)
                        results -> callback.accept(replaceBlockedResults(writes, results));
            }
            return method.invoke(store, arguments);
        });
    }

    /** Returns {@code results} with an unknown outcome for each commit of {@link #blockedShard}. */
    private List<WriteResult> replaceBlockedResults(List<WriteOperation> writes, List<WriteResult> results) {
        var replacedResults = new ArrayList<>(results);
        for (int index = 0; index < writes.size(); index++) {
            if (!(writes.get(index) instanceof WriteOperation.Commit commit)) continue;
            if (new String(commit.mutations().getEncoded(), ISO_8859_1).contains(POISON_BODY)) {
                lastPoisonShard = commit.shard();
                if (commit.shard() == blockedShard) moveStarted.complete(null);
            }
            if (commit.shard() == blockedShard && moveStarted.isDone()) replacedResults.set(index, WriteResult.UNKNOWN);
        }
        return replacedResults;
    }
}
