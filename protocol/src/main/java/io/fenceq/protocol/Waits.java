package io.fenceq.protocol;

import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.RequestOrBuilder;

/** The queries that can wait. Unlike a poll for tasks, they change nothing, so a repeat can wait for the remaining time. */
public final class Waits {
    /** Also of a poll. */
    public static final long MAX_WAIT_MILLIS = 60_000;

    private Waits() {}

    /** Returns 0 for any other request. */
    public static long getWaitMillis(RequestOrBuilder request) {
        return request.hasGetTask()
                ? request.getGetTask().getWaitMillis()
                : request.getListEvents().getWaitMillis();
    }

    /** {@code request} is a query that can wait. */
    public static void setWaitMillis(Request.Builder request, long waitMillis) {
        if (request.hasGetTask()) request.getGetTaskBuilder().setWaitMillis(waitMillis);
        else request.getListEventsBuilder().setWaitMillis(waitMillis);
    }
}
