package io.fenceq.core.gateway.request;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import io.fenceq.core.common.Labels;
import io.fenceq.core.common.Paging;
import io.fenceq.core.common.Selectors;
import io.fenceq.core.common.StepKey;
import io.fenceq.core.ratelimit.TokenBucket;
import io.fenceq.protocol.TaskHeaders;
import io.fenceq.protocol.TaskStates;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.TaskState;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/** The limits of the kinds of fields that requests share. Each check throws {@link InvalidRequestException}. */
final class FieldChecks {
    static final int MAX_KEY_BYTES = 512;
    static final int MAX_NAME_LENGTH = 255;
    private static final int MAX_SELECTORS = 1_000;
    static final int MAX_HEADERS = 64;
    static final int MAX_HEADER_BYTES = 64 << 10;
    /** Independent of the clock. The owner, which can recognize a repeat, limits a new task's due time further. */
    static final long MAX_DUE_MILLIS = Instant.parse("2200-01-01T00:00:00Z").toEpochMilli();

    static final int MAX_PAYLOAD_BYTES = 1 << 20;

    private static final int MAX_SHOWN_CODE_POINTS = 600;
    private static final long MIN_LEASE_MILLIS = 100;
    private static final long MAX_LEASE_MILLIS = Duration.ofHours(12).toMillis();
    private static final CharMatcher NAME_CHARACTERS = CharMatcher.inRange('A', 'Z')
            .or(CharMatcher.inRange('a', 'z'))
            .or(CharMatcher.inRange('0', '9'))
            .or(CharMatcher.anyOf("._-:"))
            .precomputed();

    private FieldChecks() {}

    static void checkHeaders(Map<String, String> headers) {
        checkRange("the number of headers", TaskHeaders.countHeaders(headers), 0, MAX_HEADERS);
        checkSize("headers", TaskHeaders.countBytes(headers), MAX_HEADER_BYTES);
    }

    static void checkLabels(Map<String, String> labels) {
        String excess = Labels.findExcess(labels);
        if (excess != null) throw new InvalidRequestException(excess);
    }

    static void checkRate(double rate) {
        if (!(rate >= TokenBucket.MIN_RATE && Double.isFinite(rate)))
            throw new InvalidRequestException(
                    "maxDispatchPerSecond=" + rate + " must be finite and at least " + TokenBucket.MIN_RATE);
    }

    static void checkNameRange(String prefix, String pageToken) {
        if (!prefix.isEmpty()) checkName("prefix", prefix);
        if (!pageToken.isEmpty()) checkName("pageToken", pageToken);
    }

    static void checkListedState(TaskState state) {
        if (!TaskStates.LISTABLE.contains(state)) {
            throw new InvalidRequestException(
                    "state=" + state + " must be waiting, ready, leased, delayed, blocked, deadLettered or scheduled");
        }
    }

    static void checkSelectors(List<String> selectors) {
        checkRange("the number of queues", selectors.size(), 1, MAX_SELECTORS);
        for (String selector : selectors) {
            if (!selector.equals(Selectors.forPrefix(""))) checkName("queues", Selectors.getStem(selector));
        }
    }

    static void checkTaskKeys(String queue, String taskKey, boolean hasOrderingKey, String orderingKey) {
        checkName("queue", queue);
        StepKey stepKey = StepKey.parse(queue, taskKey);
        if (stepKey != null) checkName("the first queue of taskKey", stepKey.originQueue());
        checkKey("taskKey", stepKey == null ? taskKey : stepKey.originTaskKey());
        if (hasOrderingKey) checkKey("orderingKey", orderingKey);
    }

    static void checkName(String field, String name) {
        if (name.isEmpty() || name.length() > MAX_NAME_LENGTH || !NAME_CHARACTERS.matchesAllOf(name)) {
            throw new InvalidRequestException(field + "=" + abbreviate(name) + " must be 1 to " + MAX_NAME_LENGTH
                    + " characters of A-Z a-z 0-9 . _ - :");
        }
    }

    static void checkKey(String field, String key) {
        if (key.isEmpty()) throw new InvalidRequestException(field + " must not be empty");
        checkLength(field, key, MAX_KEY_BYTES);
    }

    static void checkLength(String field, String text, int maxBytes) {
        int bytes = Utf8.encodedLength(text);
        if (bytes > maxBytes) {
            throw new InvalidRequestException(
                    field + "=" + abbreviate(text) + " has " + bytes + " bytes; the limit is " + maxBytes);
        }
    }

    static void checkSize(String field, long bytes, int maxBytes) {
        if (bytes > maxBytes) {
            throw new InvalidRequestException(
                    ErrorCode.PAYLOAD_TOO_LARGE, field + " has " + bytes + " bytes; the limit is " + maxBytes);
        }
    }

    static void checkLease(long leaseMillis) {
        checkRange("leaseMillis", leaseMillis, MIN_LEASE_MILLIS, MAX_LEASE_MILLIS);
    }

    static void checkPageSize(boolean isPresent, int pageSize) {
        if (isPresent) checkRange("pageSize", Integer.toUnsignedLong(pageSize), 1, Paging.MAX_PAGE_SIZE);
    }

    static void checkKeyPageToken(String token) {
        if (Paging.parseTaskId(token) < 0)
            throw new InvalidRequestException("pageToken=" + abbreviate(token) + " is malformed");
    }

    static void checkRange(String field, long value, long min, long max) {
        if (value < min || value > max)
            throw new InvalidRequestException(field + "=" + value + " must be " + min + " to " + max);
    }

    static String abbreviate(String text) {
        return text.codePointCount(0, text.length()) <= MAX_SHOWN_CODE_POINTS
                ? text
                : text.substring(0, text.offsetByCodePoints(0, MAX_SHOWN_CODE_POINTS)) + "...";
    }
}
