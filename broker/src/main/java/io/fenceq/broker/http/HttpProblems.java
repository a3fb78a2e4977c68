package io.fenceq.broker.http;

import com.google.common.base.Joiner;
import io.fenceq.broker.codec.JsonWriter;
import io.fenceq.broker.config.ClientLimits;
import io.fenceq.broker.problem.ApiException;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Problem;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import java.util.List;

/** Renders HTTP errors as RFC 9457 problem documents. */
public final class HttpProblems {
    private static final String PROBLEM_JSON = "application/problem+json";
    private static final int RETRY_AFTER_SECONDS = 1;

    private HttpProblems() {}

    public static FullHttpResponse renderProblem(Problem problem) {
        return renderProblem(getHttpStatus(problem.getCode()), problem);
    }

    /** {@code allowedMethods} are those that the path of {@code exchange} has, if any. */
    public static FullHttpResponse renderMissingRoute(Exchange exchange, List<HttpMethod> allowedMethods) {
        Problem problem = Problems.create(
                ErrorCode.INVALID_ARGUMENT,
                "no route for " + exchange.method + " " + ApiException.quoteText(exchange.path));
        if (allowedMethods.isEmpty()) return renderProblem(HttpResponseStatus.NOT_FOUND, problem);
        FullHttpResponse response = renderProblem(HttpResponseStatus.METHOD_NOT_ALLOWED, problem);
        response.headers().set(HttpHeaderNames.ALLOW, Joiner.on(", ").join(allowedMethods));
        return response;
    }

    /** The message of {@code decoderFailure} is omitted, because it can quote a header with a token. */
    public static FullHttpResponse renderMalformedRequest(Throwable decoderFailure) {
        HttpResponseStatus status = HttpResponseStatus.BAD_REQUEST;
        if (decoderFailure instanceof TooLongHttpLineException) status = HttpResponseStatus.REQUEST_URI_TOO_LONG;
        if (decoderFailure instanceof TooLongHttpHeaderException)
            status = HttpResponseStatus.REQUEST_HEADER_FIELDS_TOO_LARGE;
        String detail = "the request must be valid HTTP, with a first line of at most "
                + ClientLimits.MAX_REQUEST_LINE_BYTES + " bytes and at most " + ClientLimits.MAX_HEADER_COUNT
                + " headers of at most " + ClientLimits.MAX_HEADER_BYTES + " bytes";
        return renderProblem(status, Problems.create(ErrorCode.INVALID_ARGUMENT, detail));
    }

    private static FullHttpResponse renderProblem(HttpResponseStatus status, Problem problem) {
        var document = new ProblemDocument(
                "about:blank",
                status.reasonPhrase(),
                status.code(),
                problem.getCode().name(),
                problem.getRetryable(),
                problem.getDetail());
        FullHttpResponse response =
                HttpResponses.createResponse(status, PROBLEM_JSON, JsonWriter.writeRecord(document));
        if (problem.getRetryable()) response.headers().setInt(HttpHeaderNames.RETRY_AFTER, RETRY_AFTER_SECONDS);
        if (problem.getCode() == ErrorCode.UNAUTHENTICATED)
            response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
        return response;
    }

    private static HttpResponseStatus getHttpStatus(ErrorCode code) {
        return switch (code) {
            case INVALID_ARGUMENT -> HttpResponseStatus.BAD_REQUEST;
            case PAYLOAD_TOO_LARGE -> HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
            case UNAUTHENTICATED -> HttpResponseStatus.UNAUTHORIZED;
            case PERMISSION_DENIED -> HttpResponseStatus.FORBIDDEN;
            case QUEUE_NOT_FOUND, GROUP_NOT_FOUND, TASK_NOT_FOUND, RATE_LIMIT_NOT_FOUND -> HttpResponseStatus.NOT_FOUND;
            case CURSOR_EXPIRED, HISTORY_CHANGED -> HttpResponseStatus.GONE;
            case FEED_DISABLED,
                    TASK_KEY_CONFLICT,
                    TASK_STATE_CONFLICT,
                    PREDECESSOR_MISSING,
                    QUEUE_CONFLICT,
                    RATE_LIMIT_IN_USE,
                    STALE_ATTEMPT,
                    STALE_EPOCH -> HttpResponseStatus.CONFLICT;
            case OVERLOADED -> HttpResponseStatus.TOO_MANY_REQUESTS;
            case UNAVAILABLE, OUTCOME_UNKNOWN -> HttpResponseStatus.SERVICE_UNAVAILABLE;
            case ERROR_CODE_UNSPECIFIED, UNRECOGNIZED -> HttpResponseStatus.INTERNAL_SERVER_ERROR;
        };
    }
}
