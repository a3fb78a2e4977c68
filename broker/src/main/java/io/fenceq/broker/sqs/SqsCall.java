package io.fenceq.broker.sqs;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import io.fenceq.broker.call.GatewayAccess;
import io.fenceq.broker.http.Exchange;
import io.fenceq.protocol.TaskHeaders;
import io.fenceq.protocol.v1.GetQueueRequest;
import io.fenceq.protocol.v1.Queue;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One SQS request, and its access to the native API. All its steps run on the event loop of its connection. */
final class SqsCall {
    private static final Pattern FIRST_PROTO_VALUE = Pattern.compile("(?i)(https?)\\b");
    private static final Pattern FIRST_PROTO_PARAMETER = Pattern.compile("(?i)[^,]*\\bproto=\"?(https?)\\b");
    private static final Pattern TRACE_PATTERN = Pattern.compile("[ -~]{1," + TaskHeaders.MAX_EXEMPT_VALUE_BYTES + "}");

    private final GatewayAccess gatewayAccess;
    private final Exchange exchange;
    private final long startNanos = System.nanoTime();

    SqsCall(GatewayAccess gatewayAccess, Exchange exchange) {
        this.gatewayAccess = gatewayAccess;
        this.exchange = exchange;
    }

    /** Returns the response, which may be a problem. */
    CompletableFuture<Response> submitRequest(Request.Builder request) {
        return gatewayAccess.submitRequest(exchange, request.build());
    }

    /** Like {@link #submitRequest}, but a problem fails the future. */
    CompletableFuture<Response> executeRequest(Request.Builder request) {
        return submitRequest(request).thenApply(SqsCall::checkResponse);
    }

    /** Submits {@code request} once the SQS response is written, and never if the connection has closed before it. */
    void submitAfterResponse(Request.Builder request) {
        exchange.addSuccessListener(() -> gatewayAccess.submitDetachedRequest(exchange, request.build()));
    }

    /** Frees the output budget of the native responses so far. No request may be pending. */
    void releaseResponses() {
        gatewayAccess.releaseResponses(exchange);
    }

    CompletableFuture<Queue> getQueue(String queue) {
        return executeRequest(Request.newBuilder()
                        .setGetQueue(GetQueueRequest.newBuilder().setQueue(queue)))
                .thenApply(Response::getGetQueue);
    }

    /** Like {@link #getQueue}, but without counts, so it asks only the catalog. */
    CompletableFuture<Queue> lookUpQueue(String queue) {
        return executeRequest(Request.newBuilder()
                        .setGetQueue(
                                GetQueueRequest.newBuilder().setQueue(queue).setOmitPartitions(true)))
                .thenApply(Response::getGetQueue);
    }

    /** Returns the ID that an AWS SDK sends with every try of one call, or the empty string. */
    String getInvocationId() {
        return Strings.nullToEmpty(exchange.findHeader("amz-sdk-invocation-id"));
    }

    /** Makes the queue of an operator action's {@code input} the resource of its audit record. */
    void recordResource(Object input) {
        String queue = null;
        if (input instanceof SqsModel.CreateQueueInput creation) queue = creation.queueName();
        if (input instanceof SqsModel.QueueUrlInput action) queue = action.queueUrl();
        if (queue != null) exchange.setResource(queue);
    }

    long getElapsedMillis() {
        return (System.nanoTime() - startNanos) / 1_000_000;
    }

    /** The URL has the scheme and authority under which the client reached this broker. */
    String formatQueueUrl(String queue) {
        return getClientScheme() + "://" + exchange.authority + "/" + SqsNames.ACCOUNT_ID + "/" + queue;
    }

    /** The first proxy's value is the client's scheme. It needs no trust, because it changes only the sender's response. */
    private String getClientScheme() {
        Matcher scheme = FIRST_PROTO_VALUE.matcher(Strings.nullToEmpty(exchange.findHeader("x-forwarded-proto")));
        if (!scheme.lookingAt())
            scheme = FIRST_PROTO_PARAMETER.matcher(Strings.nullToEmpty(exchange.findHeader("forwarded")));
        if (scheme.lookingAt()) return Ascii.toLowerCase(scheme.group(1));
        return exchange.connection.isTls ? "https" : "http";
    }

    /** Returns X-Amzn-Trace-Id, or null if it is absent or no trace header. A proxy may add it, so it must not fail a send. */
    @Nullable
    String findTraceHeader() {
        String trace = exchange.findHeader("x-amzn-trace-id");
        return trace != null && TRACE_PATTERN.matcher(trace).matches() ? trace : null;
    }

    static Response checkResponse(Response response) {
        if (response.hasProblem()) throw SqsException.convertProblem(response.getProblem());
        return response;
    }

    /** Completes after all of {@code futures}, with their results or one of their failures. */
    static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(done -> futures.stream().map(CompletableFuture::join).toList());
    }
}
