package io.fenceq.client.producer;

import io.fenceq.protocol.v1.Problem;

/** Creates the exceptions of failed calls. With {@code mayBeApplied}, some try was applied or may still be. */
public interface CallFailures {
    RuntimeException createFailure(Problem problem, boolean mayBeApplied);

    RuntimeException createSuspension(String detail, boolean mayBeApplied);
}
