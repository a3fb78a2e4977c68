package io.fenceq.verification.load;

import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import java.util.function.Consumer;

/** Unary calls to one broker without the SDK. It runs on one event loop, which also receives the responses. */
interface UnaryTransport extends AutoCloseable {
    /** Longer than a broker's own retries and a long poll. */
    long TRY_TIMEOUT_SECONDS = 10;

    /** Makes one try of an enqueue, lease, extension or completion. Any failure becomes a response with a problem. */
    void sendRequest(Request request, Consumer<Response> callback);

    @Override
    void close();
}
