package io.fenceq.core.common;

import com.google.common.base.Utf8;
import java.util.Map;

/** The size of a task's headers, as their limit counts it. */
public final class TaskHeaders {
    /** Followed by a header's name, it names the header with the type of that SQS message attribute. */
    public static final String TYPE_PREFIX = "sqs:type:";

    /** The SQS adapter adds it to a dead letter, whose other headers may have reached the limits. */
    public static final String SOURCE_QUEUE = "sqs:sourceQueue";

    private static final int MAX_QUEUE_NAME_BYTES = 255;

    private TaskHeaders() {}

    public static int countHeaders(Map<String, String> headers) {
        String sourceQueue = headers.get(SOURCE_QUEUE);
        return headers.size() - (sourceQueue != null && isExempt(SOURCE_QUEUE, sourceQueue) ? 1 : 0);
    }

    private static boolean isExempt(String name, String value) {
        return name.equals(SOURCE_QUEUE) && Utf8.encodedLength(value) <= MAX_QUEUE_NAME_BYTES;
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
