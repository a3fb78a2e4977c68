package io.fenceq.compatibility;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.fenceq.broker.config.BrokerSecurity;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.function.Executable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.client.builder.AwsClientBuilder;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.sqs.SqsClient;
import software.amazon.awssdk.services.sqs.model.Message;
import software.amazon.awssdk.services.sqs.model.MessageSystemAttributeName;
import software.amazon.awssdk.services.sqs.model.SendMessageResponse;
import software.amazon.awssdk.services.sqs.model.SqsException;

/** A broker and a client of the AWS SDK for Java, which verifies every MD5 digest, for all tests of a class. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class SqsTestBase {
    TestCluster cluster;
    SqsClient sqs;

    @BeforeAll
    void startCluster() throws Exception {
        cluster = new TestCluster(BrokerSecurity.NONE);
        sqs = createClient();
    }

    @AfterAll
    void stopCluster() {
        sqs.close();
        cluster.close();
    }

    SqsClient createClient() {
        return configureClient(SqsClient.builder(), cluster, "test", "test").build();
    }

    /** Everything is explicit, so that the SDK reads no profile and contacts nothing but the broker. */
    static <B extends AwsClientBuilder<B, ?>> B configureClient(
            B builder, TestCluster cluster, String accessKeyId, String secret) {
        return builder.endpointOverride(cluster.getUri(""))
                .region(Region.EU_WEST_1)
                .defaultsMode(DefaultsMode.LEGACY)
                .overrideConfiguration(configuration -> configuration.defaultProfileFile(
                        ProfileFile.aggregator().build()))
                .credentialsProvider(StaticCredentialsProvider.create(AwsBasicCredentials.create(accessKeyId, secret)));
    }

    /** {@code attributes} are names and values in turn. Returns the queue's URL. */
    String createQueue(String stem, String... attributes) {
        Map<String, String> values = new HashMap<>(Map.of("FifoQueue", "true"));
        for (int index = 0; index < attributes.length; index += 2) values.put(attributes[index], attributes[index + 1]);
        return sqs.createQueue(request -> request.queueName(stem + ".fifo").attributesWithStrings(values))
                .queueUrl();
    }

    Map<String, String> getAttributes(String url) {
        return sqs.getQueueAttributes(request -> request.queueUrl(url).attributeNamesWithStrings("All"))
                .attributesAsStrings();
    }

    void setAttributes(String url, Map<String, String> attributes) {
        sqs.setQueueAttributes(request -> request.queueUrl(url).attributesWithStrings(attributes));
    }

    /** {@code body} is JSON that is written with single quotes. */
    void callNativeApi(String method, String target, String body) throws Exception {
        var response = cluster.sendRequest(method, target, body.replace('\'', '"'));
        assertEquals(200, response.statusCode(), response.body());
    }

    SendMessageResponse sendMessage(String url, String groupId, String deduplicationId, String body) {
        return sqs.sendMessage(request -> request.queueUrl(url)
                .messageGroupId(groupId)
                .messageDeduplicationId(deduplicationId)
                .messageBody(body));
    }

    List<Message> receiveMessages(String url, int waitSeconds) {
        return sqs.receiveMessage(request -> request.queueUrl(url)
                        .maxNumberOfMessages(10)
                        .waitTimeSeconds(waitSeconds)
                        .messageAttributeNames("All")
                        .messageSystemAttributeNames(MessageSystemAttributeName.ALL))
                .messages();
    }

    Message receiveMessage(String url, String expectedBody) {
        List<Message> messages = receiveMessages(url, 20);
        assertEquals(List.of(expectedBody), messages.stream().map(Message::body).toList());
        return messages.get(0);
    }

    void deleteMessage(String url, Message message) {
        sqs.deleteMessage(request -> request.queueUrl(url).receiptHandle(message.receiptHandle()));
    }

    void changeVisibility(String url, Message message, int seconds) {
        sqs.changeMessageVisibility(request ->
                request.queueUrl(url).receiptHandle(message.receiptHandle()).visibilityTimeout(seconds));
    }

    /** Deletes messages until the queue is empty, and returns their bodies in the order of receipt. */
    List<String> drainBodies(String url) {
        List<String> bodies = new ArrayList<>();
        while (!getAttributes(url).get("ApproximateNumberOfMessages").equals("0")) {
            for (Message message : receiveMessages(url, 20)) {
                bodies.add(message.body());
                deleteMessage(url, message);
            }
        }
        return bodies;
    }

    static SqsException assertError(String expectedCode, Executable call) {
        SqsException error = assertThrows(SqsException.class, call);
        assertEquals(expectedCode, error.awsErrorDetails().errorCode(), error.getMessage());
        return error;
    }
}
