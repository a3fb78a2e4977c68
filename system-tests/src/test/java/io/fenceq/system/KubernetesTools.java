package io.fenceq.system;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Runs the programs in the directory that {@link #DIRECTORY_VARIABLE} names: helm, kubectl, kube-apiserver and etcd. */
final class KubernetesTools {
    static final String DIRECTORY_VARIABLE = "FENCEQ_KUBERNETES_BIN";
    static final String NAMESPACE = "payments";
    static final String CHART = "../deploy/helm/fenceq";

    private KubernetesTools() {}

    /** The program sees no configuration of the user's, and so reaches none of the user's clusters. */
    static ProcessBuilder createProcess(Path homeDirectory, String program, String... arguments) {
        List<String> command = new ArrayList<>(
                List.of(Path.of(System.getenv(DIRECTORY_VARIABLE), program).toString()));
        command.addAll(List.of(arguments));
        var process = new ProcessBuilder(command);
        process.environment().clear();
        process.environment().put("HOME", homeDirectory.toString());
        return process;
    }

    /** Runs {@code helm template} for the release fenceq. */
    static CommandOutcome renderChart(Path homeDirectory, String... options) throws IOException, InterruptedException {
        String[] arguments = Stream.concat(
                        Stream.of("template", "fenceq", CHART, "--namespace=" + NAMESPACE), Stream.of(options))
                .toArray(String[]::new);
        return CommandOutcome.runProcess(createProcess(homeDirectory, "helm", arguments));
    }

    static List<JsonNode> parseResources(CommandOutcome rendering) throws IOException {
        rendering.assertSuccess("kind: ");
        return new YAMLMapper()
                .readerFor(JsonNode.class)
                .<JsonNode>readValues(rendering.output())
                .readAll();
    }

    static JsonNode findResource(List<JsonNode> resources, String kind, String name) {
        return resources.stream()
                .filter(resource -> resource.path("kind").asText().equals(kind)
                        && resource.at("/metadata/name").asText().equals(name))
                .findFirst()
                .orElseThrow(() -> new AssertionError("the chart has no " + kind + " " + name));
    }
}
