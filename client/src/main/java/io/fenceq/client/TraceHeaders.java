package io.fenceq.client;

import java.util.Map;
import java.util.regex.Pattern;

/** The headers of a W3C trace context. */
final class TraceHeaders {
    private static final String PARENT = "traceparent";
    private static final String STATE = "tracestate";
    private static final Pattern PARENT_PATTERN = Pattern.compile(
            "(?!ff|00.{54})[\\da-f]{2}-(?!0{32})[\\da-f]{32}-(?!0{16})[\\da-f]{16}-[\\da-f]{2}(-[!-~]{0,200})?");
    private static final Pattern STATE_PATTERN = Pattern.compile("[\\t -~]{1,512}");

    private TraceHeaders() {}

    /** Drops invalid values, as the standard demands: they often come from other programs, and must not fail a task. */
    static Map<String, String> filterHeaders(Map<String, String> headers) {
        String parent = headers.get(PARENT);
        if (parent == null || !PARENT_PATTERN.matcher(parent).matches()) return Map.of();
        String state = headers.get(STATE);
        if (state == null || !STATE_PATTERN.matcher(state).matches()) return Map.of(PARENT, parent);
        return Map.of(PARENT, parent, STATE, state);
    }
}
