package io.fenceq.broker.config;

import java.time.Duration;

/** Limits on client connections. The core enforces the limits on request fields. */
public final class ClientLimits {
    /** An HTTP body or gRPC message. It fits a 1 MiB payload with every byte written as a 6-byte JSON escape. */
    public static final int MAX_MESSAGE_BYTES = 8 << 20;

    /** The first line of an HTTP/1 request. It fits two percent-encoded keys of 512 bytes and a queue name. */
    public static final int MAX_REQUEST_LINE_BYTES = 8 << 10;

    public static final int MAX_HEADER_BYTES = 16 << 10;

    /** The header fields of an HTTP/1 request. HTTP/2 counts 32 bytes per field against {@link #MAX_HEADER_BYTES}. */
    public static final int MAX_HEADER_COUNT = 128;

    public static final int MAX_JSON_DEPTH = 16;

    /** The elements of one JSON array or object, and the requests of one stream frame. */
    public static final int MAX_ELEMENT_COUNT = 65_536;

    /** The protobuf fields or JSON tokens of one message. It fits a batch of 1,000 tasks with 64 headers each. */
    public static final int MAX_FIELD_COUNT = 262_144;

    public static final int MAX_CONNECTION_COUNT = 50_000;
    public static final int MAX_CALLS_PER_CONNECTION = 1_000;

    /** An HTTP/2 connection whose client resets more streams is closed. */
    public static final int MAX_CANCELLATIONS_PER_MINUTE = 400;

    /** A connection without a call is closed after this time. */
    public static final Duration IDLE_TIMEOUT = Duration.ofSeconds(75);

    /** A unary call, including its upload and the longest wait for a task. */
    public static final Duration CALL_TIMEOUT = Duration.ofSeconds(90);

    /** One read from a socket. */
    public static final int MAX_READ_BYTES = 64 << 10;

    /** Reads from one connection, after which its thread serves the other connections and the owners. */
    public static final int MAX_READS_PER_ITERATION = 2;

    /** The time that a client may stay behind its output while the broker's output budget is exceeded. */
    public static final Duration OVERLOAD_TIMEOUT = Duration.ofSeconds(1);

    /** The compression flag and the length that precede each gRPC message. */
    public static final int GRPC_PREFIX_BYTES = 5;

    private ClientLimits() {}
}
