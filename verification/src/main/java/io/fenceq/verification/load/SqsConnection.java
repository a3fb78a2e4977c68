package io.fenceq.verification.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceq.verification.history.ViolationType;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;

/** A blocking client of the SQS API, for one queue and one thread. It retries as the AWS SDKs do, but without a limit. */
final class SqsConnection {
    static final int MAX_BATCH_ENTRIES = 10;

    private static final ObjectMapper JSON = new ObjectMapper();

    /** Longer than a broker's own retries and a long poll. */
    private static final Duration TRY_TIMEOUT = Duration.ofSeconds(8);

    private static final long RETRY_DELAY_MILLIS = 50;

    private final RunContext context;
    private final HttpClient client;
    private final List<URI> endpoints;
    private final String queueUrl;
    private int endpointIndex;
    private long trySentNanos;

    SqsConnection(RunContext context, HttpClient client, List<String> addresses, int addressIndex, int queueIndex) {
        this.context = context;
        this.client = client;
        endpoints = addresses.stream()
                .map(address -> URI.create("http://" + address + "/"))
                .toList();
        endpointIndex = addressIndex % endpoints.size();
        queueUrl = endpoints.get(0) + "000000000000/" + context.codec().getQueueName(queueIndex);
    }

    static HttpClient createHttpClient() {
        return HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .executor(Runnable::run)
                .build();
    }

    ObjectNode createInput() {
        return JSON.createObjectNode().put("QueueUrl", queueUrl);
    }

    /** Returns when the latest try was sent. */
    long getTrySentNanos() {
        return trySentNanos;
    }

    /** Returns the output. An error that is not retryable is a violation, and yields its body. */
    JsonNode callAction(String action, ObjectNode input) throws InterruptedException {
        while (true) {
            try {
                HttpRequest request = HttpRequest.newBuilder(endpoints.get(endpointIndex))
                        .timeout(TRY_TIMEOUT)
                        .header("Content-Type", "application/x-amz-json-1.0")
                        .header("X-Amz-Target", "AmazonSQS." + action)
                        .POST(HttpRequest.BodyPublishers.ofByteArray(JSON.writeValueAsBytes(input)))
                        .build();
                trySentNanos = System.nanoTime();
                HttpResponse<byte[]> response = client.send(request, HttpResponse.BodyHandlers.ofByteArray());
                if (response.statusCode() < 500) {
                    JsonNode output = JSON.readTree(response.body());
                    if (response.statusCode() != 200) reportError(action, output);
                    return output;
                }
            } catch (IOException e) {
                // The broker is down or cut off.
            }
            endpointIndex = (endpointIndex + 1) % endpoints.size();
            Thread.sleep(RETRY_DELAY_MILLIS);
        }
    }

    void reportError(String action, JsonNode error) {
        context.checker().getViolations().addViolation(ViolationType.UNEXPECTED_ERROR, action + " failed", error);
    }

    interface BlockingStep {
        void runStep() throws InterruptedException;
    }

    /** Starts a thread that repeats {@code step} until it is interrupted. */
    static Thread startLoop(RunContext context, String name, BlockingStep step) {
        var thread = new Thread(
                () -> {
                    try {
                        while (true) step.runStep();
                    } catch (InterruptedException e) {
                        // The run has ended.
                    } catch (RuntimeException e) {
                        context.checker().getViolations().addViolation(ViolationType.UNEXPECTED_ERROR, name, e);
                    }
                },
                name);
        thread.setDaemon(true);
        thread.start();
        return thread;
    }
}
