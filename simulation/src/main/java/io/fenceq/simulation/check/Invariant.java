package io.fenceq.simulation.check;

import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import java.util.function.Consumer;

/** One checker. Each method is called at the instant of its event, and throws a {@link Violation}. */
interface Invariant {
    Consumer<Response> ANY_RESPONSE = response -> {};

    /** The store applied a commit, which {@link CommittedState} already reflects. */
    default void checkCommit(AppliedCommit commit) {}

    /** A broker received a request. Returns the check of its response, which runs when the broker sends that. */
    default Consumer<Response> observeRequest(Request request) {
        return ANY_RESPONSE;
    }

    /** A broker sent a task to a client: pushed, in answer to a poll, or in answer to a claim. */
    default void checkHandOut(String clientName, LeasedTask handOut, boolean isPush) {}
}
