package io.fenceq.broker.http;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Longs;
import io.fenceq.broker.config.ClientLimits;
import io.fenceq.broker.problem.ApiException;
import io.fenceq.core.access.Principal;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Problem;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One request and its response, over HTTP/1 or HTTP/2. It ends when the response is written to the socket, or when the
 * client cancels it or disconnects. All methods run on the connection's event loop.
 */
public abstract class Exchange {
    private static final Logger LOG = LoggerFactory.getLogger(Exchange.class);

    /** A client may finish its upload before it reads a refusal, so this much of an unread body is discarded. */
    private static final int MAX_DISCARDED_BYTES = 4 * ClientLimits.MAX_MESSAGE_BYTES;

    /** An estimate for the objects of a call, without its headers and messages. */
    private static final int CALL_BYTES = 2 << 10;

    private static final int HEADER_FIELD_BYTES = 128;
    private static final CharMatcher TARGET_SEPARATORS = CharMatcher.anyOf("/&");

    private static final String EVICTION_DETAIL = "the broker holds too much memory for its clients' calls";
    private static final Problem TIMED_OUT = Problems.create(
            ErrorCode.OUTCOME_UNKNOWN, "the call did not end within " + ClientLimits.CALL_TIMEOUT.toSeconds() + " s");
    private static final Problem INTERNAL_ERROR =
            Problems.create(ErrorCode.OUTCOME_UNKNOWN, "internal error; see the broker's log");

    public final ClientConnection connection;
    public final HttpMethod method;

    /** The path and query as the client sent them, with one char per byte. */
    public final String target;

    /** {@link #target} without its query. */
    public final String path;

    /** The Host header, or its equivalent in HTTP/2. */
    public final String authority;

    private final List<Runnable> endListeners = new ArrayList<>(4);
    private final List<Runnable> successListeners = new ArrayList<>();
    private Consumer<Problem> problemSender = problem -> sendResponse(HttpProblems.renderProblem(problem));
    private @Nullable Consumer<String> outcomeListener;
    private String resource;
    private @Nullable Principal principal;
    private @Nullable RequestBody body;
    private CallerClass callerClass = CallerClass.UNAUTHENTICATED;

    /** All memory of the exchange. It is charged once the service has had the chance to set {@link #callerClass}. */
    private long heldBytes;

    /** The part of the request that counts against the input budget while the caller is authenticated. */
    private long inputBytes;

    private long startNanos;
    private long deadlineNanos;
    private long discardedBytes;
    private int responseBytes;
    private boolean hasTimeout = true;
    private boolean isAnswered;
    private boolean isEnded;
    private boolean isStarted;
    private boolean isCharged;
    private boolean isReleased;

    protected Exchange(
            ClientConnection connection, HttpMethod method, String target, @Nullable CharSequence authority) {
        this.connection = connection;
        this.method = method;
        this.target = target;
        this.authority = authority == null ? "localhost" : authority.toString();
        int queryIndex = target.indexOf('?');
        path = queryIndex < 0 ? target : target.substring(0, queryIndex);
        resource = path;
    }

    /** Returns each value of the request header {@code name}, which is in lower case. */
    public abstract List<String> listHeaderValues(CharSequence name);

    /** Asks the client to use another connection for later calls: by "Connection: close" in HTTP/1, and GOAWAY in HTTP/2. */
    public abstract void drainConnection();

    /** Writes the whole response, and calls {@link #end} once it has left. */
    protected abstract ChannelFuture writeResponse(FullHttpResponse response);

    /** Writes the interim response "100 Continue". */
    protected abstract void writeContinue();

    /** Ends the exchange without waiting for the client. */
    protected abstract void abort();

    /** Passes the output that is written so far to the socket. */
    public abstract void flush();

    /** Estimates the memory of a call with the request target {@code target} and the headers {@code fields}. */
    public static int estimateHeadBytes(String target, Iterator<Map.Entry<CharSequence, CharSequence>> fields) {
        // The target is also kept as a path, and as parsed segments and parameters.
        int byteCount = CALL_BYTES + 3 * target.length() + HEADER_FIELD_BYTES * TARGET_SEPARATORS.countIn(target);
        while (fields.hasNext()) {
            Map.Entry<CharSequence, CharSequence> field = fields.next();
            byteCount += HEADER_FIELD_BYTES
                    + field.getKey().length()
                    + field.getValue().length();
        }
        return byteCount;
    }

    public final @Nullable String findHeader(CharSequence name) {
        List<String> values = listHeaderValues(name);
        return values.isEmpty() ? null : values.get(0);
    }

    public final EventLoop getEventLoop() {
        return connection.channel.eventLoop();
    }

    /** Returns the time since the request's headers arrived. */
    public final long getElapsedMillis() {
        return TimeUnit.NANOSECONDS.toMillis(connection.getNanos() - startNanos);
    }

    /** Returns null until the request is authenticated. */
    public final @Nullable Principal getPrincipal() {
        return principal;
    }

    public final void setPrincipal(Principal principal) {
        this.principal = principal;
        setCallerClass(CallerClass.AUTHENTICATED);
    }

    /** Moves the exchange's memory to the budget of {@code newClass}. An authenticated exchange stays so. */
    public final void setCallerClass(CallerClass newClass) {
        if (callerClass == CallerClass.AUTHENTICATED) return;
        if (isCharged) connection.addExchangeBytes(callerClass, -heldBytes);
        callerClass = newClass;
        if (newClass == CallerClass.AUTHENTICATED && inputBytes > 0) connection.inputBudget.addBytes(inputBytes);
        if (isCharged) connection.addExchangeBytes(newClass, heldBytes);
        if (newClass == CallerClass.AUTHENTICATED) connection.markAuthenticated();
    }

    /** Charges memory until {@link #release}. A positive {@code delta} can end any exchange, including this one. */
    public final void addHeldBytes(long delta) {
        heldBytes += delta;
        if (isCharged) connection.addExchangeBytes(callerClass, delta);
    }

    /** Charges a part of the request to the input budget until the exchange ends. */
    public final void addInputBytes(long delta) {
        if (isEnded || delta == 0) return;
        inputBytes += delta;
        if (callerClass == CallerClass.AUTHENTICATED) connection.inputBudget.addBytes(delta);
    }

    /** Sets how {@link #sendProblem} answers. The default is a problem document. */
    public final void setProblemSender(Consumer<Problem> problemSender) {
        this.problemSender = problemSender;
    }

    /** Returns what the request is about: its path, unless its service has found a name in the body. */
    public final String getResource() {
        return resource;
    }

    public final void setResource(String resource) {
        this.resource = resource;
    }

    /** Sets the receiver of the next {@link #reportOutcome}, or removes it. */
    public final void setOutcomeListener(@Nullable Consumer<String> listener) {
        outcomeListener = listener;
    }

    /** Passes "OK" or an error code to the listener, at most once. {@link #sendProblem} calls it. */
    public final void reportOutcome(String outcome) {
        Consumer<String> listener = outcomeListener;
        outcomeListener = null;
        if (listener != null) listener.accept(outcome);
    }

    /** For a streaming call. */
    public final void disableTimeout() {
        hasTimeout = false;
    }

    /** Runs {@code listener} when the exchange ends, or now if it has ended. */
    public final void addEndListener(Runnable listener) {
        if (isEnded) listener.run();
        else endListeners.add(listener);
    }

    /** Runs {@code listener} once a later {@link #sendResponse} with status 200 is completely written to the socket. */
    public final void addSuccessListener(Runnable listener) {
        successListeners.add(listener);
    }

    /**
     * Passes the complete body to {@code consumer}, which may throw {@link ApiException}. The body is discarded unless the
     * service calls this before it returns.
     */
    public final void readBody(int maxBytes, Consumer<byte[]> consumer) {
        String lengthHeader = findHeader(HttpHeaderNames.CONTENT_LENGTH);
        body = new RequestBody(this, lengthHeader == null ? null : Longs.tryParse(lengthHeader), maxBytes, consumer);
        if (expectsContinue()) writeContinue();
    }

    /** Does nothing if the exchange is answered or has ended. */
    public final void sendResponse(FullHttpResponse response) {
        if (!tryAnswer()) return;
        responseBytes = response.content().readableBytes();
        ChannelFuture write = writeResponse(response);
        if (response.status().equals(HttpResponseStatus.OK) && !successListeners.isEmpty()) {
            var unused = write.addListener(written -> {
                if (written.isSuccess()) successListeners.forEach(Runnable::run);
            });
        }
        addHeldBytes(responseBytes);
    }

    /** Passes the value of {@code future}, which may complete on any thread, to {@code sender}, or answers its failure. */
    public final <T> void answerWhenComplete(CompletableFuture<T> future, Consumer<T> sender) {
        var unused = future.whenComplete((value, failure) -> {
            Runnable answer = () -> runService(() -> sender.accept(future.join()));
            if (getEventLoop().inEventLoop()) answer.run();
            else getEventLoop().execute(answer);
        });
    }

    public final void sendProblem(Problem problem) {
        reportOutcome(problem.getCode().name());
        problemSender.accept(problem);
    }

    /** Returns the size of the body that {@link #sendResponse} has received, or 0. */
    public final int getResponseBytes() {
        return responseBytes;
    }

    /** Passes the exchange to {@code service}, which may throw {@link ApiException}. See {@link #estimateHeadBytes}. */
    public final void start(Consumer<Exchange> service, int headBytes) {
        // A decoder can still emit buffered requests after its connection has closed.
        if (!connection.channel.isActive()) {
            end();
            return;
        }
        startNanos = connection.getNanos();
        deadlineNanos = startNanos + ClientLimits.CALL_TIMEOUT.toNanos();
        isStarted = true;
        heldBytes = headBytes;
        connection.addExchange(this);
        runService(() -> service.accept(this));
        if (isReleased) return;
        isCharged = true;
        connection.addExchangeBytes(callerClass, heldBytes);
    }

    /** Copies or discards a part of the body. The caller releases {@code data}. */
    public final void receiveData(ByteBuf data, boolean isLast) {
        RequestBody receiver = body;
        if (isLast) body = null;
        if (receiver != null) {
            runService(() -> receiver.appendData(data, isLast));
            return;
        }
        discardedBytes += data.readableBytes();
        if (discardedBytes > MAX_DISCARDED_BYTES) abort();
    }

    /** Has no effect the second time. */
    public final void end() {
        if (isEnded) return;
        addInputBytes(-inputBytes);
        isEnded = true;
        tryAnswer();
        if (!hasTimeout) deadlineNanos = connection.getNanos() + ClientLimits.CALL_TIMEOUT.toNanos();
        hasTimeout = true;
        if (isStarted) connection.countEndedExchange();
        endListeners.forEach(Runnable::run);
        endListeners.clear();
    }

    /** Closes the connection, unless the caller has no token: a proxy may send others' calls on the same connection. */
    public final void abortStalledCall() {
        if (callerClass == CallerClass.AUTHENTICATED) connection.abort();
        else abort();
    }

    /** The connection keeps the exchange no longer. That is after its end if the client has not finished its request. */
    public final void release() {
        isReleased = true;
        addHeldBytes(-heldBytes);
        isCharged = false;
        connection.removeExchange(this);
        end();
    }

    public final boolean isEnded() {
        return isEnded;
    }

    protected final boolean expectsContinue() {
        return HttpHeaderValues.CONTINUE.contentEqualsIgnoreCase(findHeader(HttpHeaderNames.EXPECT));
    }

    public final boolean isAnswered() {
        return isAnswered;
    }

    /** Returns whether the caller is the first to finish the response. The rest of the body is then discarded. */
    protected final boolean tryAnswer() {
        boolean isFirst = !isAnswered;
        isAnswered = true;
        if (body != null) reportOutcome("INCOMPLETE");
        body = null;
        return isFirst;
    }

    final boolean isChargedTo(CallerClass chargedClass) {
        return isCharged && callerClass == chargedClass;
    }

    /** Answers with a retryable problem if that is still possible, and stops waiting for the client. */
    final void evict() {
        if (!isAnswered) {
            boolean mayBeApplied = callerClass == CallerClass.AUTHENTICATED && body == null;
            sendProblem(
                    Problems.create(mayBeApplied ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.OVERLOADED, EVICTION_DETAIL));
        }
        flush();
        if (isReleased) return;
        abort();
        flush();
    }

    /** Returns the time until the next check. A client gets another timeout in which to read the error. */
    final long checkTimeout(long nowNanos) {
        if (!hasTimeout) return Long.MAX_VALUE;
        if (nowNanos - deadlineNanos >= 0) {
            deadlineNanos = nowNanos + ClientLimits.CALL_TIMEOUT.toNanos();
            if (isAnswered) abort();
            else sendProblem(TIMED_OUT);
        }
        return deadlineNanos - nowNanos;
    }

    private void runService(Runnable step) {
        try {
            step.run();
        } catch (ApiException e) {
            // A refusal is the client's error, and its detail quotes the request, so it stays out of the log.
            sendProblem(e.getProblem());
        } catch (RuntimeException e) {
            LOG.error("A call from {} failed", connection.channel.remoteAddress(), e);
            sendProblem(INTERNAL_ERROR);
        }
    }
}
