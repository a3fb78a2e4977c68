package io.fenceq.cli;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One process of a local cluster, as cluster.json lists it.
 *
 * @param httpAddress a broker's address for clients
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
    static final String BROKER_ROLE = "broker";
    static final String STORE_ROLE = "store";

    /** Returns the value of an option that the command gives as {@code option=value}. */
    String findOption(String option) {
        return command.stream()
                .filter(argument -> argument.startsWith(option + "="))
                .findFirst()
                .orElseThrow()
                .substring(option.length() + 1);
    }

    /** Adds or replaces an option of the fenceq command. */
    ClusterNode withOption(String option, String value) {
        List<String> newCommand = new ArrayList<>(command);
        newCommand.removeIf(argument -> argument.startsWith(option + "="));
        newCommand.add(option + "=" + value);
        return new ClusterNode(name, role, pid, httpAddress, address, dataDirectory, logFile, newCommand);
    }

    ClusterNode withJavaOption(String option) {
        List<String> newCommand = new ArrayList<>(command);
        newCommand.add(1, option);
        return new ClusterNode(name, role, pid, httpAddress, address, dataDirectory, logFile, newCommand);
    }

    ClusterNode withPid(long newPid) {
        return new ClusterNode(name, role, newPid, httpAddress, address, dataDirectory, logFile, command);
    }
}
