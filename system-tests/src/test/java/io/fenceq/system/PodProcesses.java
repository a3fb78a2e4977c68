package io.fenceq.system;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.collect.MoreCollectors;
import com.google.common.collect.Streams;
import io.fenceq.cli.cluster.NodeJvm;
import io.fenceq.transport.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Runs the pods of rendered manifests as processes: their arguments, variables and volumes, on one loopback address each.
 * A hosts file stands for the cluster's name server.
 */
final class PodProcesses implements AutoCloseable {
    static final String DOMAIN = KubernetesTools.NAMESPACE + ".svc.cluster.local";

    /** {@code workload} is the pod's StatefulSet or Job. */
    record Pod(String name, JsonNode workload, String ip, Process process, Path logFile) {
        JsonNode getContainer() {
            return workload.at("/spec/template/spec/containers/0");
        }

        /** Returns host:port of the container's port {@code portName}. */
        String getAddress(String portName) {
            return ip + ":" + findByName(getContainer().path("ports"), portName).path("containerPort");
        }
    }

    private final Path directory;
    private final List<JsonNode> resources;
    private final Map<String, Pod> podsByName = new TreeMap<>();
    private final Deque<String> freeIps = new ArrayDeque<>();

    /** The files of a Secret must be in the subdirectory of {@code directory} that has its name. */
    PodProcesses(Path directory, List<JsonNode> resources) {
        this.directory = directory;
        this.resources = resources;
        for (int index = 1; index <= 16; index++) freeIps.add("127.0.3." + index);
    }

    Pod getPod(String name) {
        return podsByName.get(name);
    }

    /** Returns the pods that a Service or a PodMonitor selects by {@code labels}. */
    List<Pod> selectPods(JsonNode labels) {
        return podsByName.values().stream()
                .filter(pod -> pod.workload()
                        .at("/spec/template/metadata/labels")
                        .properties()
                        .containsAll(labels.properties()))
                .toList();
    }

    /** The pod gets the address that another has released last. */
    Pod startPod(JsonNode workload, String name) throws IOException {
        return startPod(workload, name, freeIps.pop());
    }

    /** Sends SIGTERM, and expects a graceful exit. */
    void stopPod(String name) throws IOException, InterruptedException {
        Pod pod = podsByName.remove(name);
        pod.process().destroy();
        assertEquals(0, pod.process().waitFor(), Files.readString(pod.logFile()));
        writeHostsFile();
    }

    /** Starts a stopped pod at another address, and frees its previous one for the next pod. */
    Pod restartPod(Pod stoppedPod) throws IOException {
        Pod pod = startPod(stoppedPod.workload(), stoppedPod.name());
        freeIps.push(stoppedPod.ip());
        return pod;
    }

    /** Returns a fenceq command whose process resolves the cluster's names. */
    ProcessBuilder createCommand(String role, List<String> arguments) throws IOException {
        List<String> command = new ArrayList<>(NodeJvm.createJavaCommand(Integer.MAX_VALUE, role));
        command.add(1, "-Djdk.net.hosts.file=" + directory.resolve("hosts"));
        command.addAll(arguments);
        return new ProcessBuilder(command);
    }

    @Override
    public void close() {
        for (Pod pod : podsByName.values())
            pod.process().destroyForcibly().onExit().join();
    }

    private Pod startPod(JsonNode workload, String name, String ip) throws IOException {
        JsonNode spec = workload.at("/spec/template/spec");
        JsonNode container = spec.at("/containers/0");
        Map<String, String> valueByField = Map.of(
                "metadata.name",
                name,
                "metadata.labels['topology.kubernetes.io/zone']",
                "zone-" + name.charAt(name.length() - 1));
        Map<String, String> variables = new HashMap<>();
        for (JsonNode variable : container.path("env")) {
            String field = variable.at("/valueFrom/fieldRef/fieldPath").asText();
            variables.put(
                    variable.path("name").asText(),
                    field.isEmpty() ? variable.path("value").asText() : valueByField.get(field));
        }
        Map<String, String> replacements = new HashMap<>(Map.of("=0.0.0.0:", "=" + ip + ":"));
        variables.forEach((variable, value) -> replacements.put("$(" + variable + ")", value));
        List<String> arguments = new ArrayList<>();
        for (JsonNode element : container.path("args")) {
            String argument = mapPath(workload, name, element.asText());
            for (var replacement : replacements.entrySet())
                argument = argument.replace(replacement.getKey(), replacement.getValue());
            arguments.add(argument);
        }
        ProcessBuilder builder = createCommand(arguments.get(0), arguments);
        builder.command()
                .addAll(
                        1,
                        Splitter.on(' ')
                                .omitEmptyStrings()
                                .splitToList(variables.getOrDefault("FENCEQ_JAVA_OPTIONS", "")));
        builder.environment().putAll(variables);
        Path logFile = directory.resolve(name + ".log");
        var pod = new Pod(
                name,
                workload,
                ip,
                builder.redirectErrorStream(true)
                        .redirectOutput(logFile.toFile())
                        .start(),
                logFile);
        podsByName.put(name, pod);
        writeHostsFile();
        return pod;
    }

    /** Maps the path in an option to its volume's directory. The container's own file system is read-only and has no such file. */
    private String mapPath(JsonNode workload, String podName, String argument) {
        int pathIndex = argument.indexOf("=/") + 1;
        if (pathIndex == 0) return argument;
        JsonNode mount = Streams.stream(workload.at("/spec/template/spec/containers/0/volumeMounts"))
                .filter(candidate ->
                        argument.startsWith(candidate.path("mountPath").asText() + "/", pathIndex))
                .collect(MoreCollectors.onlyElement());
        String volumeName = mount.path("name").asText();
        boolean isClaim = workload.at("/spec/volumeClaimTemplates/0/metadata/name")
                .asText()
                .equals(volumeName);
        String directoryName = isClaim
                ? volumeName + "-" + podName
                : findByName(workload.at("/spec/template/spec/volumes"), volumeName)
                        .requiredAt("/secret/secretName")
                        .asText();
        return argument.replace(
                mount.path("mountPath").asText(),
                directory.resolve(directoryName).toString());
    }

    /** A headless Service names its pods before they are ready only if it says so. Another one leads to its first pod. */
    private void writeHostsFile() throws IOException {
        var hosts = new StringBuilder();
        for (JsonNode service : resources) {
            if (!service.path("kind").asText().equals("Service")) continue;
            String serviceName = service.at("/metadata/name").asText();
            boolean namesPods = service.at("/spec/clusterIP").asText().equals("None")
                    && service.at("/spec/publishNotReadyAddresses").asBoolean();
            for (Pod pod : selectPods(service.at("/spec/selector"))) {
                hosts.append(pod.ip() + " " + serviceName + " " + serviceName + "." + DOMAIN + "\n");
                if (namesPods && pod.workload().at("/spec/serviceName").asText().equals(serviceName))
                    hosts.append(pod.ip() + " " + pod.name() + "." + serviceName + "." + DOMAIN + "\n");
            }
        }
        DurableFiles.replaceFile(directory.resolve("hosts"), hosts.toString());
    }

    private static JsonNode findByName(JsonNode list, String name) {
        return Streams.stream(list)
                .filter(element -> element.path("name").asText().equals(name))
                .collect(MoreCollectors.onlyElement());
    }
}
