package io.fenceq.broker;

import static io.fenceq.broker.TestBroker.parseJson;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.net.http.HttpResponse;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No malformed SQS or native request stops the broker, or fails as the broker's error. */
class MalformedRequestTest {
    private static final int CASE_COUNT = Integer.getInteger("caseCount", 12_000);

    /** Each text gets unpaired surrogates, also as an escape of nested JSON and as pairs that a truncation can split. */
    private static final List<String> FRAGMENTS = List.of(
            "\ud83d",
            "\udc00",
            "\\ud83d",
            "💶".repeat(400),
            "\0",
            "\uffff",
            "\r\n",
            "%",
            "\\",
            " ",
            "",
            "-",
            "9".repeat(30));

    /** Pairs of an action and its input, beside those of {@link SqsInputPropertyTest}. */
    private static final String CALLS = """
            [['CreateQueue', {'QueueName': 'new.fifo', 'Attributes': {'FifoQueue': 'true', 'RedrivePolicy': POLICY}, 'tags': {'a': 'b'}}],
             ['GetQueueUrl', {'QueueName': 'source.fifo', 'QueueOwnerAWSAccountId': '0'}],
             ['GetQueueAttributes', {'QueueUrl': 'labelled.fifo', 'AttributeNames': ['All']}],
             ['ListDeadLetterSourceQueues', {'QueueUrl': 'target.fifo', 'MaxResults': 1, 'NextToken': 'a'}],
             ['UntagQueue', {'QueueUrl': 'source.fifo', 'TagKeys': ['a']}],
             ['ListQueueTags', {'QueueUrl': 'labelled.fifo'}],
             ['PurgeQueue', {'QueueUrl': '/new.fifo'}],
             ['DeleteQueue', {'QueueUrl': '/new.fifo'}],
             ['ReceiveMessage', {'QueueUrl': 'source.fifo', 'VisibilityTimeout': 0, 'ReceiveRequestAttemptId': 'a', 'MessageAttributeNames': ['All']}],
             ['PUT /v1/queues/native', {'orderingGroup': 'native', 'partitionCount': 2, 'leaseMillis': 100, 'labels': {'a': 'b'}}],
             ['PATCH /v1/queues/labelled.fifo', {'labels': {'sqs:attribute:RedrivePolicy': POLICY, 'sqs:tag:a': 'b'}, 'removedLabels': ['a']}],
             ['POST /v1/queues/source.fifo/tasks', {'taskKey': 't', 'orderingKey': 'k', 'payload': 'p', 'headers': {'a': 'AA==', 'sqs:type:a': 'Binary'}}],
             ['POST /v1/tasks', {'tasks': [{'queue': 'source.fifo', 'taskKey': 'u', 'orderingKey': 'k', 'payloadBase64': 'AA=='},
                 {'queue': 'target.fifo', 'taskKey': 'v', 'orderingKey': 'k', 'payload': 'p', 'deduplication': {'id': 'x', 'alternateId': 'y', 'windowMillis': 9}}]}],
             ['POST /v1/leases', {'queues': ['source.fifo', 't*'], 'maxTasks': 2, 'leaseMillis': 100, 'workerId': 'w', 'requestId': 'r'}],
             ['POST /v1/leases/extend', {'receipt': 'RECEIPT', 'leaseMillis': 100, 'allowShortening': true, 'requestId': 'r'}],
             ['POST /v1/leases/fail', {'receipt': 'RECEIPT', 'error': 'e', 'retryDelayMillis': 1}],
             ['POST /v1/leases/complete', {'receipt': 'RECEIPT', 'nextStep': {'queue': 'source.fifo', 'payload': 'p', 'headers': {'a': 'b'}}}]]
            """.replace("POLICY", formatPolicy("arn:aws:sqs:r:0"));

    private TestBroker broker;

    @BeforeEach
    void startBroker() throws Exception {
        broker = TestBroker.start();
        for (String queue : List.of("source.fifo", "target.fifo", "labelled.fifo")) broker.createQueue(queue);
    }

    @AfterEach
    void stopBroker() {
        broker.close();
    }

    @Test
    void refusesAnUnpairedSurrogateInARedrivePolicy() throws Exception {
        for (String escape : List.of("\\ud83d", "\\\\ud83d")) {
            String body = sendCall(
                            "SetQueueAttributes",
                            parseJson("{'QueueUrl': 'source.fifo', 'Attributes': {'RedrivePolicy': "
                                    + formatPolicy(escape) + "}}"))
                    .body();
            assertTrue(body.contains("InvalidAttributeValue"), body);
        }
    }

    @Test
    void listsSourceQueuesBesideAQueueWithAMalformedLabel() throws Exception {
        broker.call("PATCH", "/v1/queues/labelled.fifo", "{'labels': {'sqs:attribute:RedrivePolicy': '{'}}");
        assertEquals(
                "{\"queueUrls\":[]}",
                sendCall("ListDeadLetterSourceQueues", parseJson("{'QueueUrl': 'target.fifo'}"))
                        .body());
    }

    @Test
    void answersEverySeededMutationWithASuccessOrAClientError() throws Exception {
        broker.call("POST", "/v1/queues/source.fifo/tasks", "{'taskKey': 'first', 'payload': ''}");
        String receipt = broker.call("POST", "/v1/leases", "{'queues': ['source.fifo'], 'waitMillis': 20000}")
                .at("/tasks/0/receipt")
                .asText();
        var calls = (ArrayNode) parseJson(CALLS.replace("RECEIPT", receipt));
        calls.addAll((ArrayNode) parseJson(SqsInputPropertyTest.CALLS.replace("HANDLE", "source.fifo:" + receipt)));
        var mutator = new JsonMutator(Long.getLong("seed", 1), FRAGMENTS);
        int successCount = 0;
        for (int index = 0; index < CASE_COUNT; index++) {
            JsonNode call = mutator.selectElement(calls);
            JsonNode input = mutator.mutateValue(call.get(1).deepCopy());
            HttpResponse<String> response = sendCall(call.get(0).asText(), input);
            assertTrue(response.statusCode() < 500, () -> call.get(0) + " " + input + " got " + response.body());
            if (response.statusCode() == 200) successCount++;
        }
        assertTrue(successCount > 0 && successCount < CASE_COUNT, "successCount=" + successCount);
    }

    /** {@code action} is that of SQS, or an HTTP method and a path. */
    private HttpResponse<String> sendCall(String action, JsonNode input) throws Exception {
        String body =
                TestBroker.JSON.writer().with(JsonWriteFeature.ESCAPE_NON_ASCII).writeValueAsString(input);
        int separatorIndex = action.indexOf(' ');
        return separatorIndex < 0
                ? broker.sendSqsAction(action, body)
                : broker.send(
                        action.substring(0, separatorIndex),
                        action.substring(separatorIndex + 1),
                        body.getBytes(UTF_8));
    }

    private static String formatPolicy(String arnPrefix) {
        return "'{\\'deadLetterTargetArn\\': \\'" + arnPrefix + ":target.fifo\\'}'";
    }
}
