package io.fenceq.protocol;

import com.google.common.base.Utf8;
import java.util.List;
import java.util.Map;

/** The size of a task's headers, as their limit counts it. */
public final class TaskHeaders {
    /** Followed by a header's name, it names the header with the type of that SQS message attribute. */
    public static final String TYPE_PREFIX = "sqs:type:";

    public static final String SOURCE_QUEUE = "sqs:sourceQueue";
    public static final String SOURCE_RECEIVE_COUNT = "sqs:sourceReceiveCount";
    public static final String TRACE = "sqs:traceHeader";

    /** Of a dead letter: the name of the signal that its step awaited. */
    public static final String SIGNAL_NAME = "sqs:signalName";

    /** The payload of that signal in Base64. It is absent if the step timed out. */
    public static final String SIGNAL_PAYLOAD = "sqs:signalPayload";

    /** The SQS adapter adds these to a task whose other headers may have reached the limits. */
    private static final List<String> EXEMPT_NAMES =
            List.of(SOURCE_QUEUE, SOURCE_RECEIVE_COUNT, TRACE, SIGNAL_NAME, SIGNAL_PAYLOAD);

    public static final int MAX_EXEMPT_VALUE_BYTES = 256;

    /** Holds the Base64 of a signal's 16 KiB. */
    private static final int MAX_EXEMPT_SIGNAL_BYTES = 22 << 10;

    private TaskHeaders() {}

    public static int countHeaders(Map<String, String> headers) {
        int headerCount = headers.size();
        if (headerCount == 0) return 0;
        for (String name : EXEMPT_NAMES) {
            String value = headers.get(name);
            if (value != null && isExempt(name, value)) headerCount--;
        }
        return headerCount;
    }

    private static boolean isExempt(String name, String value) {
        return EXEMPT_NAMES.contains(name)
                && Utf8.encodedLength(value)
                        <= (name.equals(SIGNAL_PAYLOAD) ? MAX_EXEMPT_SIGNAL_BYTES : MAX_EXEMPT_VALUE_BYTES);
    }

    public static boolean isBinaryType(String type) {
        return type.startsWith("Binary");
    }

    /** The Base64 of a binary attribute counts with its decoded size. */
    public static long countBytes(Map<String, String> headers) {
        long byteCount = 0;
        for (Map.Entry<String, String> header : headers.entrySet()) {
            if (isExempt(header.getKey(), header.getValue())) continue;
            byteCount += (long) Utf8.encodedLength(header.getKey()) + Utf8.encodedLength(header.getValue());
            if (header.getKey().startsWith(TYPE_PREFIX) && isBinaryType(header.getValue()))
                byteCount -= headers.getOrDefault(header.getKey().substring(TYPE_PREFIX.length()), "")
                                .length()
                        / 4;
        }
        return byteCount;
    }
}
