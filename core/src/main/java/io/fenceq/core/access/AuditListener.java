package io.fenceq.core.access;

import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;

/** Receives each request that needs {@link Action#ADMINISTER} or {@link Action#READ_PAYLOAD}, with any response. */
public interface AuditListener {
    void onOperatorAction(Principal principal, Request request, Response response);

    /** Precedes every effect of an admitted request that changes something, so that a crash cannot hide the request. */
    default void onOperatorChangeStart(Principal principal, Request request) {}
}
