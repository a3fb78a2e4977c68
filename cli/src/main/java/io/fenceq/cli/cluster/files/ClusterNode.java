package io.fenceq.cli.cluster.files;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One process of a local cluster, as cluster.json lists it.
 *
 * @param httpAddress a broker's address for clients, or a store node's for probes and metrics
 * @param address a store node's address
 * @param command starts the node again
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ClusterNode(
        String name,
        String role,
        long pid,
        @Nullable String httpAddress,
        @Nullable String address,
        @Nullable String dataDirectory,
        String logFile,
        List<String> command) {
    public static final String BROKER_ROLE = "broker";
    public static final String STORE_ROLE = "store";
    public static final String MAIN_CLASS = "io.fenceq.cli.FenceqCommand";

    /** Returns the value of an option that the command gives as {@code option=value}. */
    public String findOption(String option) {
        return findOptionIfPresent(option).orElseThrow();
    }

    public Optional<String> findOptionIfPresent(String option) {
        return command.stream()
                .filter(argument -> argument.startsWith(option + "="))
                .findFirst()
                .map(argument -> argument.substring(option.length() + 1));
    }

    /** Adds or replaces an option of the fenceq command. */
    public ClusterNode withOption(String option, String value) {
        List<String> newCommand = new ArrayList<>(withoutOption(option).command);
        newCommand.add(option + "=" + value);
        return new ClusterNode(name, role, pid, httpAddress, address, dataDirectory, logFile, newCommand);
    }

    public ClusterNode withoutOption(String option) {
        return new ClusterNode(
                name,
                role,
                pid,
                httpAddress,
                address,
                dataDirectory,
                logFile,
                command.stream()
                        .filter(argument -> !argument.startsWith(option + "="))
                        .toList());
    }

    /** Starts the node through {@code mainClass}, which gets {@code argument} before those of the fenceq command. */
    public ClusterNode withMainClass(Class<?> mainClass, String argument) {
        List<String> newCommand = new ArrayList<>(command);
        int index = command.indexOf(MAIN_CLASS);
        newCommand.set(index, mainClass.getName());
        newCommand.add(index + 1, argument);
        return new ClusterNode(name, role, pid, httpAddress, address, dataDirectory, logFile, newCommand);
    }

    public ClusterNode withPid(long newPid) {
        return new ClusterNode(name, role, newPid, httpAddress, address, dataDirectory, logFile, command);
    }
}
