package io.fenceq.verification.load;

import static com.google.common.base.Preconditions.checkArgument;

import io.fenceq.client.ClientSecurity;
import java.util.List;
import java.util.function.Consumer;

/**
 * Where and how a workload runs.
 *
 * @param addresses the brokers, as host:port
 * @param directAddresses the same brokers, without the fault proxies that {@code addresses} may name
 * @param seed determines the arrival times, the keys and their queues
 * @param generatorIndex gives this process its own queues, if several run at once
 * @param startEpochMillis the start of the load, so that several processes measure the same interval; 0 for at once
 * @param serverPids the processes of this machine whose CPU time is reported
 * @param progress receives one line per step and per second
 */
public record RunOptions(
        List<String> addresses,
        List<String> directAddresses,
        ClientSecurity security,
        long seed,
        int generatorIndex,
        long startEpochMillis,
        List<Long> serverPids,
        Consumer<String> progress) {
    public RunOptions {
        checkArgument(!addresses.isEmpty(), "at least one broker address is required");
    }

    /** Returns the options of a single generator that starts at once and measures no CPU time. */
    public static RunOptions of(List<String> addresses, long seed, Consumer<String> progress) {
        return of(addresses, addresses, seed, progress);
    }

    public static RunOptions of(
            List<String> addresses, List<String> directAddresses, long seed, Consumer<String> progress) {
        return new RunOptions(addresses, directAddresses, ClientSecurity.NONE, seed, 0, 0, List.of(), progress);
    }
}
