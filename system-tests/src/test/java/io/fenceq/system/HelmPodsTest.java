package io.fenceq.system;

import static io.fenceq.system.KubernetesTools.findResource;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.fenceq.cli.cluster.files.ClusterNode;
import io.fenceq.client.ClientSecurity;
import io.fenceq.system.PodProcesses.Pod;
import io.fenceq.transport.LoopbackPorts;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Installs the chart as processes, and replaces each of them as a rolling update does. */
@EnabledIfEnvironmentVariable(named = KubernetesTools.DIRECTORY_VARIABLE, matches = ".+")
@EnabledOnOs(OS.LINUX)
@Timeout(value = 10, unit = TimeUnit.MINUTES)
@ExtendWith(NodeClassArchive.class)
class HelmPodsTest {
    private static final List<String> POD_NAMES =
            List.of("fenceq-store-2", "fenceq-store-1", "fenceq-store-0", "fenceq-broker-1", "fenceq-broker-0");
    private static final int TASKS_PER_CHECK = 16;

    private record Response(int status, String body) {}

    @TempDir
    Path directory;

    private List<JsonNode> resources;
    private SSLSocketFactory socketFactory;
    private String token;
    private int taskCount;

    @Test
    void servesThroughARollingUpdateInWhichPodsGetEachOthersAddresses() throws Exception {
        int port = LoopbackPorts.reservePorts(4);
        resources = KubernetesTools.parseResources(
                KubernetesTools.renderChart(
                        directory,
                        "--set=broker.port=%d,broker.peerPort=%d,store.port=%d,store.httpPort=%d"
                                .formatted(port, port + 1, port + 2, port + 3),
                        "--set=broker.replicas=2,broker.settings.warm-up-seconds=0,broker.settings.owner-threads=1",
                        "--set=store.settings.memory-mib=256,store.settings.shards=16,store.settings.log-level=info,monitoring.enabled=true"));
        createSecrets();
        try (var pods = new PodProcesses(directory, resources)) {
            for (String name : POD_NAMES)
                pods.startPod(findResource(resources, "StatefulSet", name.substring(0, name.lastIndexOf('-'))), name);
            for (String name : POD_NAMES) waitForProbe(pods.getPod(name), "startupProbe");
            for (String name : POD_NAMES)
                assertEquals(503, runProbe(pods.getPod(name), "readinessProbe").status());
            Pod job = pods.startPod(findResource(resources, "Job", "fenceq-init-1"), "init");
            assertEquals(0, job.process().waitFor(), Files.readString(job.logFile()));
            for (String name : POD_NAMES) waitForProbe(pods.getPod(name), "readinessProbe");
            createQueue(pods, "fenceq:" + port);

            for (String name : POD_NAMES) {
                Pod pod = pods.getPod(name);
                pods.stopPod(name);
                enqueueTasks(pods);
                waitForProbe(pods.restartPod(pod), "readinessProbe");
                enqueueTasks(pods);
            }

            createQueue(pods, "fenceq." + PodProcesses.DOMAIN + ":" + port);
            for (String name : POD_NAMES)
                assertEquals(200, runProbe(pods.getPod(name), "livenessProbe").status());
            assertScrapes(pods, "fenceq-broker", "fenceq_ready ");
            assertScrapes(pods, "fenceq-store", "fenceq_store_node_ready ");
            assertBacklog(pods.getPod("fenceq-broker-0"));
        }
    }

    /** The certificate has the names that the chart's notes give. */
    private void createSecrets() throws Exception {
        String notes = CommandOutcome.runProcess(KubernetesTools.createProcess(
                        directory,
                        "helm",
                        "install",
                        "fenceq",
                        KubernetesTools.CHART,
                        "--namespace=" + KubernetesTools.NAMESPACE,
                        "--dry-run=client"))
                .output();
        Matcher command = Pattern.compile("fenceq certificates '(.+)'").matcher(notes);
        assertTrue(command.find(), notes);
        CommandOutcome.runCommand("certificates", "--dir=" + directory.resolve("fenceq-tls"), command.group(1))
                .assertSuccess("tls.crt");
        socketFactory = ClientSecurity.NONE
                .withTls(directory.resolve("fenceq-tls/ca.crt"))
                .getHttpSslContext()
                .getSocketFactory();
        Path tokensFile =
                Files.createDirectory(directory.resolve("fenceq-tokens")).resolve("tokens.json");
        CommandOutcome creation = CommandOutcome.runCommand(
                "token",
                "create",
                "admin",
                "--tokens=" + tokensFile,
                "--actions=produce,read,administer",
                "--queues=*");
        creation.assertSuccess(".");
        token = creation.output()
                .lines()
                .filter(line -> !line.contains(" "))
                .findFirst()
                .orElseThrow();
    }

    /** Unlike a probe, this client checks the certificate's names. */
    private void createQueue(PodProcesses pods, String address) throws Exception {
        ProcessBuilder command = pods.createCommand(
                ClusterNode.BROKER_ROLE,
                List.of(
                        "queue",
                        "create",
                        "payments",
                        "--group=accounts",
                        "--partitions=16",
                        "--address=" + address,
                        "--tls-ca=" + directory.resolve("fenceq-tls/ca.crt")));
        command.environment().put("FENCEQ_TOKEN", token);
        CommandOutcome.runProcess(command).assertSuccess("payments");
    }

    /** Sends each task once, to the Service's pods in turn. */
    private void enqueueTasks(PodProcesses pods) throws IOException {
        JsonNode service = findResource(resources, "Service", "fenceq");
        List<Pod> brokers = pods.selectPods(service.at("/spec/selector"));
        for (int index = 0; index < TASKS_PER_CHECK; index++) {
            String address = brokers.get(index % brokers.size())
                    .getAddress(service.at("/spec/ports/0/targetPort").asText());
            String body = "{\"taskKey\": \"task-%d\", \"payload\": \"\"}".formatted(taskCount++);
            Response response = sendRequest("https://" + address + "/v1/queues/payments/tasks", true, body);
            assertEquals(200, response.status(), response.body());
        }
    }

    private void assertScrapes(PodProcesses pods, String monitorName, String expectedMetric) throws IOException {
        JsonNode monitor = findResource(resources, "PodMonitor", monitorName).path("spec");
        JsonNode endpoint = monitor.at("/podMetricsEndpoints/0");
        List<Pod> targets = pods.selectPods(monitor.at("/selector/matchLabels"));
        assertEquals(
                POD_NAMES.stream().filter(name -> name.startsWith(monitorName)).count(), targets.size());
        for (Pod pod : targets) {
            String url = endpoint.path("scheme").asText() + "://"
                    + pod.getAddress(endpoint.path("port").asText()) + "/metrics";
            String page = sendRequest(url, endpoint.has("authorization"), "").body();
            assertTrue(page.contains(expectedMetric), page);
        }
    }

    /** Reads what an autoscaler reads. */
    private void assertBacklog(Pod broker) throws Exception {
        String url = "https://" + broker.getAddress("https") + "/v1/queues/payments?includeAge=true";
        Response response = sendRequest(url, true, "");
        while (response.status() == 503) {
            Thread.sleep(100);
            response = sendRequest(url, true, "");
        }
        JsonNode queue = new ObjectMapper().readTree(response.body());
        assertEquals(taskCount, queue.at("/counts/ready").asInt(), response.body());
        assertTrue(queue.path("oldestReadyMillis").asLong() > 0, response.body());
    }

    private void waitForProbe(Pod pod, String probeName) throws Exception {
        while (runProbe(pod, probeName).status() != 200) {
            assertTrue(pod.process().isAlive(), Files.readString(pod.logFile()));
            Thread.sleep(100);
        }
    }

    private Response runProbe(Pod pod, String probeName) {
        JsonNode probe = pod.getContainer().required(probeName).required("httpGet");
        String url = probe.path("scheme").asText() + "://"
                + pod.getAddress(probe.path("port").asText())
                + probe.path("path").asText();
        try {
            return sendRequest(url, false, "");
        } catch (IOException e) {
            return new Response(0, e.toString());
        }
    }

    /** Like a kubelet, it accepts the certificate for a pod's IP address. An empty {@code body} selects GET. */
    private Response sendRequest(String url, boolean sendsToken, String body) throws IOException {
        var connection = (HttpsURLConnection) URI.create(url).toURL().openConnection(Proxy.NO_PROXY);
        connection.setSSLSocketFactory(socketFactory);
        connection.setHostnameVerifier((host, session) -> host.startsWith("127."));
        connection.setRequestProperty("Connection", "close");
        if (sendsToken) connection.setRequestProperty("Authorization", "Bearer " + token);
        if (!body.isEmpty()) {
            connection.setDoOutput(true);
            connection.setRequestProperty("Content-Type", "application/json");
            connection.getOutputStream().write(body.getBytes(UTF_8));
        }
        int status = connection.getResponseCode();
        try (InputStream input = status == 200 ? connection.getInputStream() : connection.getErrorStream()) {
            return new Response(status, new String(input.readAllBytes(), UTF_8));
        }
    }
}
