package io.fenceq.system;

import static io.fenceq.system.KubernetesTools.createProcess;
import static io.fenceq.system.KubernetesTools.findResource;
import static io.fenceq.system.KubernetesTools.parseResources;
import static io.fenceq.system.KubernetesTools.renderChart;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.fenceq.transport.CertificateAuthority;
import io.fenceq.transport.LoopbackPorts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledIfEnvironmentVariable(named = KubernetesTools.DIRECTORY_VARIABLE, matches = ".+")
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class HelmManifestsTest {
    private static final String UNUSUAL_VALUES = """
            image: {repository: registry.test/fenceq, tag: "1", pullSecrets: [registry]}
            spread: {hosts: false, zones: false}
            tlsSecret: certificates
            store:
              replicas: 5
              settings: {memory-mib: 1000000, keep-when-slow: true}
              storage: {size: 1Ti, className: ssd}
              nodeSelector: {disk: ssd}
              tolerations: [{key: dedicated, operator: Exists}]
              podAnnotations: {note: "a: b"}
            broker: {replicas: 1, allowedHosts: [queue.test], javaOptions: -Xmx1g, priorityClassName: high}
            """;

    private static final String NAMESPACE_OPTION = "--namespace=" + KubernetesTools.NAMESPACE;

    private final List<Process> servers = new ArrayList<>();
    private int apiPort;

    @TempDir
    Path directory;

    @AfterEach
    void stopServers() throws InterruptedException {
        for (Process server : servers) server.destroyForcibly().waitFor();
    }

    /** The API server checks the schemas, the values, and the pods against the restricted security standard. */
    @Test
    void apiServerAcceptsTheManifests() throws Exception {
        startApiServer();
        runKubectl("create", "namespace", KubernetesTools.NAMESPACE).assertSuccess("created");
        runKubectl("label", "namespace", KubernetesTools.NAMESPACE, "pod-security.kubernetes.io/warn=restricted")
                .assertSuccess("labeled");
        Path valuesFile = Files.writeString(directory.resolve("values.yaml"), UNUSUAL_VALUES);
        String manifests = renderChart(directory).output();

        validateManifests(manifests).assertSuccess("statefulset.apps/fenceq-store created");
        validateManifests(renderChart(directory, "--values=" + valuesFile).output())
                .assertSuccess("job.batch/fenceq-init-1 created");
        validateManifests(manifests.replace("minDomains", "minDomain")).assertFailure("unknown field");
        validateManifests(manifests.replace("runAsNonRoot: true", "runAsNonRoot: false"))
                .assertFailure("PodSecurity");
    }

    @Test
    void onlyAnInstallationInitializesTheStore() throws Exception {
        assertTrue(renderChart(directory).output().contains("kind: Job"));
        CommandOutcome upgrade = renderChart(directory, "--is-upgrade");
        upgrade.assertSuccess("kind: StatefulSet");
        assertFalse(upgrade.output().contains("kind: Job"));
        renderChart(directory, "--is-upgrade", "--set=store.initializeOnUpgrade=true")
                .assertSuccess("kind: Job");
    }

    @Test
    void rollbackInitializesNoStore() throws Exception {
        startApiServer();
        runHelm("install", "fenceq", KubernetesTools.CHART, "--create-namespace")
                .assertSuccess("deployed");
        String jobId = readField("job/fenceq-init-1", "metadata.uid");
        assertEquals("fenceq-init-1", readField("job/fenceq-init-1", "spec.template.spec.serviceAccountName"));
        runKubectl("get", "serviceaccount/fenceq-init-1", NAMESPACE_OPTION).assertSuccess("fenceq-init-1");
        runHelm("upgrade", "fenceq", KubernetesTools.CHART).assertSuccess("deployed");

        runHelm("rollback", "fenceq", "1").assertSuccess("success");

        assertEquals(jobId, readField("job/fenceq-init-1", "metadata.uid"));
        runKubectl("get", "serviceaccount/fenceq-init-1", NAMESPACE_OPTION).assertFailure("not found");
        runHelm("uninstall", "fenceq").assertSuccess("uninstalled");
        runHelm("install", "fenceq", KubernetesTools.CHART).assertSuccess("deployed");
        assertEquals("fenceq-init-2", readField("job/fenceq-init-2", "spec.template.spec.serviceAccountName"));
    }

    @Test
    void refusesAnotherStorePortWhileTheStoreServes() throws Exception {
        startApiServer();
        runHelm("install", "fenceq", KubernetesTools.CHART, "--create-namespace")
                .assertSuccess("deployed");
        runKubectl(
                        "patch",
                        "statefulset/fenceq-store",
                        NAMESPACE_OPTION,
                        "--subresource=status",
                        "--patch={\"status\": {\"replicas\": 3, \"readyReplicas\": 3}}")
                .assertSuccess("patched");
        runHelm("upgrade", "fenceq", KubernetesTools.CHART).assertSuccess("deployed");

        runHelm("upgrade", "fenceq", KubernetesTools.CHART, "--set=store.port=7600")
                .assertFailure("store.port cannot change from 7500");

        runKubectl("delete", "statefulset/fenceq-store", NAMESPACE_OPTION).assertSuccess("deleted");
        runHelm("upgrade", "fenceq", KubernetesTools.CHART, "--set=store.port=7600")
                .assertSuccess("deployed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"store.replicas=5", "store.storage.size=2Ti"})
    void refusesARollbackPastAChangeOfTheStore(String change) throws Exception {
        startApiServer();
        runHelm("install", "fenceq", KubernetesTools.CHART, "--create-namespace")
                .assertSuccess("deployed");
        runKubectl("delete", "statefulset/fenceq-store", NAMESPACE_OPTION).assertSuccess("deleted");
        runHelm("upgrade", "fenceq", KubernetesTools.CHART, "--set=broker.replicas=4," + change)
                .assertSuccess("deployed");
        runHelm("upgrade", "fenceq", KubernetesTools.CHART, "--set=broker.replicas=5," + change)
                .assertSuccess("deployed");
        String storeSpec = readField("statefulset/fenceq-store", "spec");

        runHelm("rollback", "fenceq", "1").assertFailure("no-rollback-past-store-change");

        assertEquals(storeSpec, readField("statefulset/fenceq-store", "spec"));
        assertEquals("5", readField("statefulset/fenceq-broker", "spec.replicas"));
        runKubectl("get", "serviceaccount/fenceq-init-1", NAMESPACE_OPTION).assertSuccess("fenceq-init-1");
        runHelm("rollback", "fenceq", "3").assertSuccess("success");
        runHelm("rollback", "fenceq", "2").assertSuccess("success");
        assertEquals("4", readField("statefulset/fenceq-broker", "spec.replicas"));
        runHelm("upgrade", "fenceq", KubernetesTools.CHART).assertSuccess("deployed");
    }

    @Test
    void repairReplacesAllStorePodsAndOtherStorageChangesNothing() throws Exception {
        startApiServer();
        String size = "--set=store.storage.size=1024Gi";
        runHelm("install", "fenceq", KubernetesTools.CHART, "--create-namespace", size)
                .assertSuccess("deployed");
        String storeId = readField("statefulset/fenceq-store", "metadata.uid");

        for (String change : List.of("size=2Ti", "className=ssd")) {
            runHelm("upgrade", "fenceq", KubernetesTools.CHART, size, "--set=broker.replicas=5,store.storage." + change)
                    .assertFailure("store.storage cannot change from size=1Ti");
        }
        assertEquals("3", readField("statefulset/fenceq-broker", "spec.replicas"));
        runHelm("upgrade", "fenceq", KubernetesTools.CHART, size).assertSuccess("deployed");
        assertEquals(storeId, readField("statefulset/fenceq-store", "metadata.uid"));

        runHelm("upgrade", "fenceq", KubernetesTools.CHART, size, "--set=store.initializeOnUpgrade=true")
                .assertSuccess("deployed");
        assertNotEquals(storeId, readField("statefulset/fenceq-store", "metadata.uid"));
        assertEquals("3", readField("statefulset/fenceq-store", "spec.replicas"));

        // These upgrades reuse the values.
        runHelm("upgrade", "fenceq", KubernetesTools.CHART).assertSuccess("deployed");
        runKubectl(
                        "patch",
                        "job/fenceq-init-4",
                        NAMESPACE_OPTION,
                        "--subresource=status",
                        "--patch={\"status\": {\"succeeded\": 1}}")
                .assertSuccess("patched");
        storeId = readField("statefulset/fenceq-store", "metadata.uid");
        for (int revision = 5; revision <= 6; revision++) {
            runHelm("upgrade", "fenceq", KubernetesTools.CHART).assertSuccess("deployed");
            runKubectl("get", "job/fenceq-init-" + revision, NAMESPACE_OPTION).assertFailure("not found");
        }
        assertEquals(storeId, readField("statefulset/fenceq-store", "metadata.uid"));

        runKubectl("delete", "statefulset/fenceq-store", "job/fenceq-init-4", NAMESPACE_OPTION)
                .assertSuccess("deleted");
        runHelm("upgrade", "fenceq", KubernetesTools.CHART).assertSuccess("deployed");
        runHelm("rollback", "fenceq", "4").assertSuccess("success");
        runHelm("upgrade", "fenceq", KubernetesTools.CHART).assertSuccess("deployed");
        for (String job : List.of("job/fenceq-init-7", "job/fenceq-init-9"))
            runKubectl("get", job, NAMESPACE_OPTION).assertFailure("not found");
    }

    @Test
    void refusesInvalidValues() throws Exception {
        renderChart(directory, "--set=store.replicas=2").assertFailure("replicas");
        renderChart(directory, "--set=store.replica=3").assertFailure("replica");
        renderChart(directory, "--set=monitoring.alertRules=alerts.yml")
                .assertFailure("must be a Prometheus rule file");
        CommandOutcome.runProcess(createProcess(directory, "helm", "template", "q".repeat(40), KubernetesTools.CHART))
                .assertFailure("at most 45 characters");
    }

    @Test
    void hasTheAlertRulesAndTheVersionOfTheProject() throws Exception {
        Path rulesFile = Path.of("../monitoring/alerts.yml");
        List<JsonNode> resources =
                parseResources(renderChart(directory, "--set-file=monitoring.alertRules=" + rulesFile));

        JsonNode rules = findResource(resources, "PrometheusRule", "fenceq-alerts");
        assertEquals(new YAMLMapper().readTree(rulesFile.toFile()), rules.path("spec"));
        String version =
                rules.at("/metadata/labels").path("app.kubernetes.io/version").asText();
        assertTrue(
                Files.readString(Path.of("pom.xml")).contains("<version>" + version + "</version></parent>"), version);
    }

    private CommandOutcome validateManifests(String manifests) throws Exception {
        Path file = Files.writeString(directory.resolve("manifests.yaml"), manifests);
        return runKubectl(
                "create", "--dry-run=server", "--validate=strict", "--warnings-as-errors", "--filename=" + file);
    }

    private void startApiServer() throws Exception {
        apiPort = LoopbackPorts.reservePorts(3);
        String etcdUrl = "http://" + LoopbackPorts.HOST + ":" + (apiPort + 1);
        String etcdPeerUrl = "http://" + LoopbackPorts.HOST + ":" + (apiPort + 2);
        CertificateAuthority.openOrCreate(directory)
                .issueNodeCertificate("api", List.of(LoopbackPorts.HOST), Duration.ofDays(1));
        Files.writeString(directory.resolve("tokens.csv"), "test,test,test,system:masters\n");
        startServer(
                "etcd",
                "--listen-client-urls=" + etcdUrl,
                "--advertise-client-urls=" + etcdUrl,
                "--listen-peer-urls=" + etcdPeerUrl,
                "--initial-advertise-peer-urls=" + etcdPeerUrl,
                "--initial-cluster=default=" + etcdPeerUrl);
        startServer(
                "kube-apiserver",
                "--etcd-servers=" + etcdUrl,
                "--bind-address=" + LoopbackPorts.HOST,
                "--advertise-address=" + LoopbackPorts.HOST,
                "--endpoint-reconciler-type=none",
                "--secure-port=" + apiPort,
                "--tls-cert-file=api.crt",
                "--tls-private-key-file=api.key",
                "--token-auth-file=tokens.csv",
                "--service-account-issuer=test",
                "--service-account-key-file=api.crt",
                "--service-account-signing-key-file=api.key");
        while (runKubectl("get", "--raw=/readyz").exitStatus() != 0) {
            assertTrue(servers.stream().allMatch(Process::isAlive), Files.readString(directory.resolve("servers.log")));
            Thread.sleep(250);
        }
    }

    private void startServer(String program, String... arguments) throws Exception {
        servers.add(createProcess(directory, program, arguments)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        directory.resolve("servers.log").toFile()))
                .start());
    }

    private String readField(String resource, String path) throws Exception {
        CommandOutcome outcome = runKubectl("get", resource, NAMESPACE_OPTION, "--output=jsonpath={." + path + "}");
        assertEquals(0, outcome.exitStatus(), outcome.output());
        return outcome.output().strip();
    }

    private CommandOutcome runHelm(String... arguments) throws Exception {
        ProcessBuilder process = createProcess(directory, "helm", arguments);
        process.command()
                .addAll(List.of(
                        NAMESPACE_OPTION,
                        "--kube-apiserver=https://" + LoopbackPorts.HOST + ":" + apiPort,
                        "--kube-ca-file=" + directory.resolve("ca.crt"),
                        "--kube-token=test"));
        return CommandOutcome.runProcess(process);
    }

    private CommandOutcome runKubectl(String... arguments) throws Exception {
        ProcessBuilder process = createProcess(directory, "kubectl", arguments);
        process.command()
                .addAll(List.of(
                        "--server=https://" + LoopbackPorts.HOST + ":" + apiPort,
                        "--certificate-authority=" + directory.resolve("ca.crt"),
                        "--token=test"));
        return CommandOutcome.runProcess(process);
    }
}
