package io.fenceq.compatibility;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.hash.Hashing;
import io.fenceq.broker.auth.Token;
import io.fenceq.broker.auth.TokenFile;
import io.fenceq.broker.auth.TokenRegistry;
import io.fenceq.broker.config.BrokerSecurity;
import io.fenceq.core.access.Action;
import io.fenceq.transport.TransportSecurity;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.services.sqs.SqsClient;
import software.amazon.awssdk.services.sqs.model.DeleteMessageBatchRequestEntry;

class SqsSignatureTest {
    private static final Token ADMINISTRATOR = createToken(EnumSet.allOf(Action.class), "*", true);
    private static final Token PRODUCER = createToken(Set.of(Action.PRODUCE), "pay*", true);
    private static final Token CONSUMER = createToken(Set.of(Action.CONSUME), "pay*", true);
    private static final Token BEARER_ONLY = createToken(EnumSet.allOf(Action.class), "*", false);
    private static final String QUEUE = "payments.fifo";

    private static TokenRegistry tokens;
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        Path file = directory.resolve("tokens.json");
        TokenFile.writeTokens(file, List.of(ADMINISTRATOR, PRODUCER, CONSUMER, BEARER_ONLY));
        tokens = new TokenRegistry(file);
        cluster = new TestCluster(new BrokerSecurity(TransportSecurity.PLAINTEXT, tokens, List.of()));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
        tokens.close();
    }

    @Test
    void grantsASignedRequestTheScopesOfItsToken() {
        try (SqsClient administrator = createClient(ADMINISTRATOR.id(), ADMINISTRATOR.signingSecret());
                SqsClient producer = createClient(PRODUCER.id(), PRODUCER.signingSecret());
                SqsClient consumer = createClient(CONSUMER.id(), CONSUMER.signingSecret())) {
            for (String queue : List.of(QUEUE, "other.fifo")) {
                administrator.createQueue(request -> request.queueName(queue)
                        .attributesWithStrings(Map.of("FifoQueue", "true", "ContentBasedDeduplication", "true")));
            }
            String url =
                    producer.getQueueUrl(request -> request.queueName(QUEUE)).queueUrl();
            sendMessage(producer, url);
            SqsTestBase.assertError("AccessDenied", () -> sendMessage(producer, "other.fifo"));
            SqsTestBase.assertError("AccessDenied", () -> sendMessage(consumer, url));
            SqsTestBase.assertError("AccessDenied", () -> producer.receiveMessage(request -> request.queueUrl(url)));
            SqsTestBase.assertError("AccessDenied", () -> consumer.purgeQueue(request -> request.queueUrl(url)));

            String handle = consumer.receiveMessage(
                            request -> request.queueUrl(url).waitTimeSeconds(20))
                    .messages()
                    .get(0)
                    .receiptHandle();
            var entry = DeleteMessageBatchRequestEntry.builder()
                    .id("a")
                    .receiptHandle(handle)
                    .build();
            SqsTestBase.assertError(
                    "AccessDenied",
                    () -> producer.deleteMessageBatch(
                            request -> request.queueUrl(url).entries(entry)));
            assertEquals(
                    List.of(),
                    consumer.deleteMessageBatch(request -> request.queueUrl(url).entries(entry))
                            .failed());
        }
    }

    @Test
    void auditsAnActionThatIsRefusedAtItsFirstRead() {
        PrintStream original = System.err;
        var log = new ByteArrayOutputStream();
        System.setErr(new PrintStream(log, true, UTF_8));
        try (SqsClient consumer = createClient(CONSUMER.id(), CONSUMER.signingSecret())) {
            SqsTestBase.assertError(
                    "AccessDenied",
                    () -> consumer.setQueueAttributes(request ->
                            request.queueUrl("other.fifo").attributesWithStrings(Map.of("DelaySeconds", "9"))));
        } finally {
            System.setErr(original);
        }
        String expected = "tokenId=" + CONSUMER.id() + " outcome=AccessDenied resource=other.fifo";
        assertTrue(log.toString(UTF_8).contains(expected), log.toString(UTF_8));
    }

    @Test
    void refusesWrongCredentials() {
        assertRefusedCredentials("SignatureDoesNotMatch", ADMINISTRATOR.id(), PRODUCER.signingSecret());
        assertRefusedCredentials("InvalidClientTokenId", "UNKNOWN", "secret");
        assertRefusedCredentials("InvalidClientTokenId", BEARER_ONLY.id(), BEARER_ONLY.secretSha256());
    }

    @Test
    void refusesAnotherSecretAfterAValidSignatureOfTheSameScope() {
        try (SqsClient administrator = createClient(ADMINISTRATOR.id(), ADMINISTRATOR.signingSecret());
                SqsClient producer = createClient(PRODUCER.id(), PRODUCER.signingSecret())) {
            administrator.listQueues();
            SqsTestBase.assertError("AccessDenied", producer::listQueues);
        }
        assertRefusedCredentials("SignatureDoesNotMatch", ADMINISTRATOR.id(), PRODUCER.signingSecret());
        assertRefusedCredentials("SignatureDoesNotMatch", PRODUCER.id(), ADMINISTRATOR.signingSecret());
    }

    @Test
    void refusesARequestThatIsUnsignedOldOrChanged() throws Exception {
        assertResponse(200, "QueueUrls", "{}", signListing(Duration.ofMinutes(-10)));
        assertResponse(400, "IncompleteSignature", "{}", List.of("X-Amz-Target", "AmazonSQS.ListQueues"));
        assertResponse(400, "RequestExpired", "{}", signListing(Duration.ofMinutes(-20)));
        assertResponse(400, "RequestExpired", "{}", signListing(Duration.ofMinutes(20)));
        assertResponse(403, "SignatureDoesNotMatch", "{ }", signListing(Duration.ZERO));
        List<String> headers = signListing(Duration.ZERO);
        headers.replaceAll(text -> text.replace("ListQueues", "PurgeQueue"));
        assertResponse(403, "SignatureDoesNotMatch", "{}", headers);
        headers.replaceAll(text -> text.replace(";x-amz-target", ""));
        assertResponse(400, "IncompleteSignature", "{}", headers);
    }

    /** The Java SDK always sends X-Amz-Date, so this signs the request itself. */
    @Test
    void acceptsASignedDateHeaderAndAnyHeaderName() throws Exception {
        assertResponse(200, "QueueUrls", "{}", signWithDateHeader(Duration.ZERO));
        assertResponse(400, "RequestExpired", "{}", signWithDateHeader(Duration.ofMinutes(-20)));
        List<String> headers = signWithDateHeader(Duration.ZERO);
        headers.replaceAll(text -> text.replace("=date;", "="));
        assertResponse(400, "IncompleteSignature", "{}", headers);
    }

    private static List<String> signWithDateHeader(Duration clockOffset) {
        ZonedDateTime time = ZonedDateTime.now(ZoneOffset.UTC).plus(clockOffset);
        String date = DateTimeFormatter.RFC_1123_DATE_TIME.format(time);
        String timestamp = DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'").format(time);
        List<String> scope = List.of(timestamp.substring(0, 8), "local", "sqs", "aws4_request");
        String names = "date;host;x-amz-target;x-app.version";
        String canonicalRequest =
                "POST\n/\n\ndate:" + date + "\nhost:" + cluster.getUri("").getAuthority()
                        + "\nx-amz-target:AmazonSQS.ListQueues\nx-app.version:1\n\n" + names + "\n"
                        + Hashing.sha256().hashString("{}", UTF_8);
        byte[] key = ("AWS4" + ADMINISTRATOR.signingSecret()).getBytes(UTF_8);
        for (String part : scope)
            key = Hashing.hmacSha256(key).hashString(part, UTF_8).asBytes();
        String signedText = "AWS4-HMAC-SHA256\n" + timestamp + "\n" + String.join("/", scope) + "\n"
                + Hashing.sha256().hashString(canonicalRequest, UTF_8);
        String authorization =
                "AWS4-HMAC-SHA256 Credential=" + ADMINISTRATOR.id() + "/" + String.join("/", scope) + ", SignedHeaders="
                        + names + ", Signature=" + Hashing.hmacSha256(key).hashString(signedText, UTF_8);
        return new ArrayList<>(List.of(
                "Date",
                date,
                "X-Amz-Target",
                "AmazonSQS.ListQueues",
                "X-App.Version",
                "1",
                "Authorization",
                authorization));
    }

    @Test
    @EnabledIfSystemProperty(
            named = "fenceq.javascript",
            matches = "true",
            disabledReason = "needs Node.js and npm packages, which .ci/run installs")
    void passesTheTestsOfTheJavaScriptSdk(@TempDir Path directory) throws Exception {
        Path output = directory.resolve("output");
        var node = new ProcessBuilder("node", "javascript/sqs.test.js")
                .redirectErrorStream(true)
                .redirectOutput(output.toFile());
        node.environment()
                .putAll(Map.of(
                        "FENCEQ_ENDPOINT", cluster.getUri("").toString(),
                        "FENCEQ_ACCESS_KEY_ID", ADMINISTRATOR.id(),
                        "FENCEQ_SECRET", ADMINISTRATOR.signingSecret()));
        Process process = node.start();
        boolean hasEnded = process.waitFor(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        process.destroyForcibly();
        assertTrue(hasEnded && process.exitValue() == 0, Files.readString(output));
    }

    /** Returns header names and values in turn. */
    private static List<String> signListing(Duration clockOffset) {
        var request = SdkHttpRequest.builder()
                .uri(cluster.getUri("/"))
                .method(SdkHttpMethod.POST)
                .putHeader("X-Amz-Target", "AmazonSQS.ListQueues");
        List<String> headers = new ArrayList<>();
        AwsV4HttpSigner.create()
                .sign(signing -> signing.identity(
                                AwsCredentialsIdentity.create(ADMINISTRATOR.id(), ADMINISTRATOR.signingSecret()))
                        .request(request.build())
                        .payload(ContentStreamProvider.fromUtf8String("{}"))
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "sqs")
                        .putProperty(AwsV4HttpSigner.REGION_NAME, "local")
                        .putProperty(AwsV4HttpSigner.SIGNING_CLOCK, Clock.offset(Clock.systemUTC(), clockOffset)))
                .request()
                .forEachHeader((name, values) -> {
                    if (!name.equalsIgnoreCase("host")) headers.addAll(List.of(name, values.get(0)));
                });
        return headers;
    }

    private static void assertResponse(int expectedStatus, String expectedText, String body, List<String> headers)
            throws Exception {
        var response = cluster.sendRequest("POST", "/", body, headers.toArray(String[]::new));
        assertEquals(expectedStatus, response.statusCode(), response.body());
        assertTrue(response.body().contains(expectedText), response.body());
    }

    private static void assertRefusedCredentials(String expectedCode, String accessKeyId, String secret) {
        try (SqsClient client = createClient(accessKeyId, secret)) {
            SqsTestBase.assertError(expectedCode, client::listQueues);
        }
    }

    private static void sendMessage(SqsClient client, String url) {
        client.sendMessage(request -> request.queueUrl(url).messageGroupId("g").messageBody("m"));
    }

    private static SqsClient createClient(String accessKeyId, String secret) {
        return SqsTestBase.configureClient(SqsClient.builder(), cluster, accessKeyId, secret)
                .build();
    }

    private static Token createToken(Set<Action> actions, String selector, boolean allowsSigning) {
        return Token.issueToken("test", actions, List.of(selector), allowsSigning, null)
                .token();
    }
}
