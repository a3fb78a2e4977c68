package io.fenceq.cli.cluster.files;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.fenceq.transport.DurableFiles;
import java.io.IOException;
import java.net.ConnectException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The content of cluster.json.
 *
 * @param isInitialized whether the store was initialized; if so, it never is again, even if its directories are empty
 */
public record ClusterFile(int formatVersion, boolean isInitialized, List<ClusterNode> nodes) {
    public static final int FORMAT_VERSION = 1;

    private static final ObjectMapper JSON = new ObjectMapper();

    public static Path getPath(Path dataDirectory) {
        return dataDirectory.resolve("cluster.json");
    }

    public static Optional<ClusterFile> readFrom(Path dataDirectory) throws IOException {
        Path path = getPath(dataDirectory);
        if (!Files.exists(path)) return Optional.empty();
        try {
            JsonNode content = JSON.readTree(Files.readAllBytes(path));
            int formatVersion = content.path("formatVersion").asInt();
            if (formatVersion != FORMAT_VERSION) {
                throw new IOException(path + " has formatVersion " + formatVersion + ", expected " + FORMAT_VERSION);
            }
            return Optional.of(JSON.treeToValue(content, ClusterFile.class));
        } catch (JsonProcessingException e) {
            throw new IOException(path + " is malformed: " + e.getOriginalMessage(), e);
        }
    }

    public void writeTo(Path dataDirectory) throws IOException {
        DurableFiles.replaceFile(
                getPath(dataDirectory), JSON.writerWithDefaultPrettyPrinter().writeValueAsString(this) + "\n");
    }

    public static Path getPidFile(Path dataDirectory, String nodeName) {
        return dataDirectory.resolve(nodeName + ".pid");
    }

    /** Another cluster may listen on the addresses of a stopped one. */
    public static void checkIsRunning(Path dataDirectory, List<ClusterNode> nodes) throws IOException {
        for (ClusterNode node : nodes) {
            if (PidFile.findProcess(getPidFile(dataDirectory, node.name())).isPresent()) return;
        }
        throw new ConnectException("the cluster in --data-dir " + dataDirectory + " is not running");
    }

    /** Returns the store nodes of each replica set, by its index. */
    public List<List<ClusterNode>> listReplicaSets() {
        return List.copyOf(findNodes(ClusterNode.STORE_ROLE).stream()
                .collect(Collectors.groupingBy(
                        node -> node.findOption("--nodes"), LinkedHashMap::new, Collectors.toList()))
                .values());
    }

    public List<ClusterNode> findNodes(String role) {
        return nodes.stream().filter(node -> node.role().equals(role)).toList();
    }
}
