package io.fenceq.broker.sqs;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JavaType;
import io.fenceq.broker.access.AccessControl;
import io.fenceq.broker.call.GatewayAccess;
import io.fenceq.broker.config.ClientLimits;
import io.fenceq.broker.http.ApiTarget;
import io.fenceq.broker.http.Exchange;
import io.fenceq.broker.http.HttpResponses;
import io.fenceq.broker.sqs.SqsModel.BatchInput;
import io.fenceq.broker.sqs.SqsModel.DeleteEntry;
import io.fenceq.broker.sqs.SqsModel.QueueInput;
import io.fenceq.broker.sqs.SqsModel.SendEntry;
import io.fenceq.broker.sqs.SqsModel.VisibilityEntry;
import io.fenceq.protocol.v1.Problem;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves the JSON protocol of Amazon SQS for FIFO queues, by translating each action into native requests. */
public final class SqsService {
    static final String TARGET_HEADER = "x-amz-target";

    /** Some clients post to the queue's URL instead of the endpoint. Its account ID does not count. */
    private static final Pattern QUEUE_PATH =
            Pattern.compile("/\\d+/[^/]+/?|(?!" + ApiTarget.PREFIX + ")[\\w/-]++\\.fifo/?");

    private static final String REQUEST_ID_HEADER = "x-amzn-requestid";
    private static final String TARGET_PREFIX = "AmazonSQS.";
    private static final AsciiString CONTENT_TYPE = AsciiString.cached("application/x-amz-json-1.0");
    private static final Set<String> UNSUPPORTED_ACTIONS = Set.of(
            "AddPermission",
            "RemovePermission",
            "StartMessageMoveTask",
            "CancelMessageMoveTask",
            "ListMessageMoveTasks");
    private static final Set<String> OPERATOR_TARGETS = Stream.of(
                    "CreateQueue", "DeleteQueue", "PurgeQueue", "TagQueue", "UntagQueue", "SetQueueAttributes")
            .map(TARGET_PREFIX::concat)
            .collect(Collectors.toUnmodifiableSet());
    private static final String QUERY_PROTOCOL_ERROR = "<ErrorResponse><Error><Type>Sender</Type><Code>"
            + SqsError.UNSUPPORTED_OPERATION.code + "</Code><Message>The header X-Amz-Target is missing. The SQS Query"
            + " protocol is not supported; use an AWS SDK that speaks the JSON protocol.</Message></Error></ErrorResponse>\n";

    private interface Action {
        CompletableFuture<?> runAction(SqsCall call, byte[] body);
    }

    private final GatewayAccess gatewayAccess;
    private final Map<String, Action> actionsByTarget = new HashMap<>();

    public SqsService(GatewayAccess gatewayAccess) {
        this.gatewayAccess = gatewayAccess;
        var configs = new QueueConfigs();
        var queues = new QueueActions(configs);
        var sends = new SendActions(configs);
        addAction("CreateQueue", SqsModel.CreateQueueInput.class, queues::createQueue);
        addAction("GetQueueUrl", SqsModel.GetQueueUrlInput.class, queues::getQueueUrl);
        addAction("GetQueueAttributes", SqsModel.GetAttributesInput.class, queues::getAttributes);
        addAction("SetQueueAttributes", SqsModel.SetAttributesInput.class, queues::setAttributes);
        addAction("TagQueue", SqsModel.TagInput.class, queues::tagQueue);
        addAction("UntagQueue", SqsModel.UntagInput.class, queues::untagQueue);
        addAction("ListQueueTags", QueueInput.class, queues::listTags);
        addAction("PurgeQueue", QueueInput.class, queues::purgeQueue);
        addAction("DeleteQueue", QueueInput.class, queues::deleteQueue);
        addAction("ListQueues", SqsModel.ListQueuesInput.class, QueueListings::listQueues);
        addAction("ListDeadLetterSourceQueues", SqsModel.ListSourceQueuesInput.class, QueueListings::listSourceQueues);
        addAction("SendMessage", SendEntry.class, sends::sendMessage);
        addBatchAction("SendMessageBatch", SendEntry.class, sends::sendBatch);
        addAction(
                "ReceiveMessage",
                SqsModel.ReceiveInput.class,
                (call, input) -> ReceiveAction.receiveMessages(call, configs, input));
        addAction("DeleteMessage", DeleteEntry.class, ReceiptActions::deleteMessage);
        addBatchAction("DeleteMessageBatch", DeleteEntry.class, ReceiptActions::deleteBatch);
        addAction("ChangeMessageVisibility", VisibilityEntry.class, ReceiptActions::changeVisibility);
        addBatchAction("ChangeMessageVisibilityBatch", VisibilityEntry.class, ReceiptActions::changeVisibilityBatch);
        for (String name : UNSUPPORTED_ACTIONS) {
            actionsByTarget.put(TARGET_PREFIX + name, (call, body) -> {
                throw new SqsException(SqsError.UNSUPPORTED_OPERATION, name + " is not supported");
            });
        }
    }

    /** Renders a refusal that did not come from an action, such as that of an upload. */
    public static FullHttpResponse renderProblem(Problem problem) {
        return renderError(SqsException.convertProblem(problem));
    }

    public static boolean acceptsRequest(Exchange exchange) {
        return exchange.method.equals(HttpMethod.POST)
                && (exchange.path.equals("/")
                        || QUEUE_PATH.matcher(exchange.path).matches());
    }

    /** Returns the request's X-Amz-Target if that action needs the permission "administer". */
    public static @Nullable String findOperatorAction(Exchange exchange) {
        String target = exchange.findHeader(TARGET_HEADER);
        return target != null && OPERATOR_TARGETS.contains(target) ? target : null;
    }

    public void serveCall(Exchange exchange) {
        String target = exchange.findHeader(TARGET_HEADER);
        if (target == null) {
            exchange.sendResponse(createResponse(
                    HttpResponseStatus.BAD_REQUEST, "text/xml; charset=utf-8", QUERY_PROTOCOL_ERROR.getBytes(UTF_8)));
            return;
        }
        try {
            startAction(exchange, findAction(target));
        } catch (SqsException e) {
            exchange.sendResponse(renderFailure(exchange, e));
        }
    }

    private void startAction(Exchange exchange, Action action) {
        AccessControl accessControl = gatewayAccess.accessControl;
        SignatureV4 signature =
                accessControl.isEnabled() ? new SignatureV4(exchange, accessControl::findToken, Instant.now()) : null;
        CompletableFuture<byte[]> upload = new CompletableFuture<>();
        exchange.readBody(ClientLimits.MAX_MESSAGE_BYTES, upload::complete);
        CompletableFuture<FullHttpResponse> response = upload.thenCompose(body -> {
                    if (signature != null) accessControl.setPrincipal(exchange, signature.verifyBody(body));
                    return action.runAction(new SqsCall(gatewayAccess, exchange), body);
                })
                .handle((output, failure) -> {
                    if (failure != null) return renderFailure(exchange, SqsException.unwrapFailure(failure));
                    exchange.reportOutcome("OK");
                    return renderOutput(HttpResponseStatus.OK, output);
                });
        exchange.answerWhenComplete(response, exchange::sendResponse);
    }

    private Action findAction(String target) {
        Action action = actionsByTarget.get(target);
        if (action != null) return action;
        throw new SqsException(
                SqsError.INVALID_ACTION, "X-Amz-Target=" + SqsException.quoteText(target) + " is not an SQS action");
    }

    private <I> void addAction(String name, Class<I> inputType, BiFunction<SqsCall, I, CompletableFuture<?>> action) {
        registerAction(name, SqsJson.MAPPER.constructType(inputType), action);
    }

    private <E extends SqsModel.Entry> void addBatchAction(
            String name, Class<E> entryType, BiFunction<SqsCall, BatchInput<E>, CompletableFuture<?>> action) {
        registerAction(
                name, SqsJson.MAPPER.getTypeFactory().constructParametricType(BatchInput.class, entryType), action);
    }

    private <I> void registerAction(
            String name, JavaType inputType, BiFunction<SqsCall, I, CompletableFuture<?>> action) {
        actionsByTarget.put(TARGET_PREFIX + name, (call, body) -> {
            I input = SqsJson.readInput(body, inputType);
            call.recordResource(input);
            return action.apply(call, input);
        });
    }

    private static FullHttpResponse renderFailure(Exchange exchange, SqsException exception) {
        exchange.reportOutcome(exception.error.code);
        return renderError(exception);
    }

    private static FullHttpResponse renderError(SqsException exception) {
        SqsError error = exception.error;
        FullHttpResponse response = renderOutput(
                HttpResponseStatus.valueOf(error.status),
                Map.of("__type", "com.amazonaws.sqs#" + error.type, "message", String.valueOf(exception.getMessage())));
        response.headers().set("x-amzn-query-error", error.code + (error.isRetryable() ? ";Receiver" : ";Sender"));
        return response;
    }

    private static FullHttpResponse renderOutput(HttpResponseStatus status, Object output) {
        return createResponse(status, CONTENT_TYPE, SqsJson.writeOutput(output));
    }

    private static FullHttpResponse createResponse(HttpResponseStatus status, CharSequence contentType, byte[] body) {
        var random = ThreadLocalRandom.current();
        FullHttpResponse response = HttpResponses.createResponse(status, contentType, body);
        response.headers().set(REQUEST_ID_HEADER, new UUID(random.nextLong(), random.nextLong()).toString());
        return response;
    }
}
