package io.fenceq.cli;

import com.fasterxml.jackson.annotation.JsonInclude;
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

    ClusterNode withPid(long newPid) {
        return new ClusterNode(name, role, newPid, httpAddress, address, dataDirectory, logFile, command);
    }
}
