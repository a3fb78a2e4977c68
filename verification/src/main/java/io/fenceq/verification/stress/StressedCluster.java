package io.fenceq.verification.stress;

import java.io.IOException;
import java.util.List;

/** The processes of the cluster under test. */
public interface StressedCluster {
    List<String> getHttpAddresses();

    /** Returns the memory of each node and the disk space of each store node, as text. */
    String describeResources() throws IOException;

    /** Sends SIGKILL, without waiting for the exit. */
    void killBroker(String name) throws IOException;

    /** Starts a killed broker, and waits until it owns its shards. */
    void restartBroker(String name) throws IOException, InterruptedException;
}
