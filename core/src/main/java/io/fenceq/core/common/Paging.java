package io.fenceq.core.common;

import com.google.common.primitives.Longs;

/** The page sizes and page tokens of task listings. */
public final class Paging {
    public static final int MAX_SEARCH_MATCHES = 100;
    public static final int DEFAULT_PAGE_SIZE = 100;
    public static final int MAX_PAGE_SIZE = 1_000;

    private Paging() {}

    /** Returns the page size for a request's field, which is 0 if absent. */
    public static int getPageSize(int requestedSize) {
        return requestedSize == 0 ? DEFAULT_PAGE_SIZE : requestedSize;
    }

    /** Returns the task ID after which a page begins: 0 for the empty token, and -1 for a malformed one. */
    public static long parseTaskId(String token) {
        Long taskId = token.isEmpty() ? Long.valueOf(0) : Longs.tryParse(token);
        return taskId == null || taskId < 0 || taskId == Long.MAX_VALUE ? -1 : taskId;
    }
}
