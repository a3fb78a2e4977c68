package io.fenceq.verification.load;

import java.io.IOException;
import java.util.random.RandomGenerator;

/** The workers of a run, whichever API they use. */
interface Workers extends AutoCloseable {
    void startWorkers() throws IOException, InterruptedException;

    /** Ends each worker with probability {@code fraction}, starts a new one instead, and returns their number. */
    int replaceWorkers(double fraction, boolean isGraceful, RandomGenerator random);

    default void stopUnreliableWorkers() {}

    @Override
    void close();
}
