package io.fenceq.cli.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.cli.FenceqCommand;
import io.fenceq.cli.store.StoreCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;

class NodeSettingsTest {
    @TempDir
    Path directory;

    private final CommandLine commandLine = FenceqCommand.createCommandLine();

    @Test
    void prefersOptionsToVariablesToTheFile() throws IOException {
        String config = writeConfig("name: file\nlisten: file:1\npeer-listen: file:2\nstore: [a:1, b:2]\n");
        Map<String, String> environment = Map.of(
                "FENCEQ_BROKER_CONFIG", config,
                "FENCEQ_BROKER_NAME", "variable",
                "FENCEQ_BROKER_LISTEN", "variable:1",
                "FENCEQ_STORE_SHARDS", "16");
        assertEquals(
                List.of("--config=" + config, "--listen=variable:1", "--peer-listen=file:2", "--store=a:1,b:2"),
                NodeSettings.collectArguments(getCommand("broker"), List.of("--name", "option"), environment));
    }

    @Test
    void readsFileFromWindowsAndKeepsTheSpellingOfValues() throws IOException {
        String config = writeConfig(String.join(
                "\r\n",
                "\uFEFF# Comment",
                "name: 010",
                "nodes:",
                "  010: a:1",
                "  no: b:2  ",
                "allow-insecure-network-access: false"));
        commandLine.parseArgs("store", "--config", config);
        StoreCommand store = (StoreCommand) getCommand("store").userObject();
        assertEquals("010", store.name);
        assertEquals(Map.of("010", "a:1", "no", "b:2"), store.addressByNodeName);
        assertFalse(store.node.listenPolicy.isInsecureAccessAllowed);
    }

    @Test
    void ignoresOnlyTheVariablesOfKubernetesServices() throws IOException {
        Map<String, String> environment = Map.of(
                "FENCEQ_STORE_SERVICE_HOST", "127.0.0.1",
                "FENCEQ_STORE_SERVICE_PORT", "7500",
                "FENCEQ_STORE_SERVICE_PORT_HTTP_METRICS", "7501",
                "FENCEQ_STORE_PORT", "tcp://127.0.0.1:7500",
                "FENCEQ_STORE_PORT_7500_TCP", "tcp://127.0.0.1:7500",
                "FENCEQ_STORE_PORT_7500_TCP_PORT", "7500",
                "FENCEQ_STORE_0_PORT_7500_UDP_ADDR", "127.0.0.1",
                "FENCEQ_STORE_NODES_PORT", "tcp://[::1]:7500",
                "FENCEQ_STORE_SHARDS", "16");
        assertEquals(
                List.of("--shards=16"), NodeSettings.collectArguments(getCommand("store"), List.of(), environment));
        assertThrows(
                IllegalArgumentException.class,
                () -> NodeSettings.collectArguments(
                        getCommand("store"), List.of(), Map.of("FENCEQ_STORE_PORT", "7500")));
    }

    @Test
    void namesUnknownVariable() {
        var failure = assertThrows(
                IllegalArgumentException.class,
                () -> NodeSettings.collectArguments(getCommand("store"), List.of(), Map.of("FENCEQ_STORE_DIR", "d")));
        assertEquals("unknown environment variable FENCEQ_STORE_DIR", failure.getMessage());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        name: a;tls-certificate: hunter2 | line 2: "tls-certificate" is an unknown setting
        name: a;name: hunter2            | line 2: "name" is given twice
        name: [a, [hunter2]]             | line 1: "name" cannot have nested lists
        tokens:;name: hunter2            | line 1: "tokens" has no value
        name=hunter2                     | must have lines of the form "key: value"
        name: a;store: "hunter2          | is not valid YAML near line 2
        name: a;---;name: hunter2        | must hold one YAML document
        """)
    void namesInvalidSettingWithoutItsValue(String lines, String expected) throws IOException {
        String error = runFailingCommand("broker", "--config=" + writeConfig(lines.replace(';', '\n')));
        assertTrue(error.contains(expected) && !error.contains("hunter2"), error);
    }

    /** No port is opened, because the check precedes the start. */
    @ParameterizedTest
    @CsvSource({
        "broker --name=a --store=127.0.0.1:1 --advertise-host=a --listen=0.0.0.0:0",
        "broker --name=a --store=127.0.0.1:1 --advertise-host=a --peer-listen=[::]:0",
        "store --name=a --data-dir=unused --nodes=a=127.0.0.1:1 --listen=0.0.0.0:0"
    })
    void refusesUnprotectedAddressBeyondLoopback(String command) {
        String error = runFailingCommand(command.split(" "));
        assertTrue(error.contains("requires --tls-ca") && error.contains("--allow-insecure-network-access"), error);
    }

    @Test
    void requiresTokensBesidesTlsBeyondLoopback() throws IOException {
        assertEquals(0, commandLine.execute("certificates", "--dir=" + directory, "a=127.0.0.1"));
        String config = writeConfig("""
            name: a
            store: 127.0.0.1:1
            listen: 0.0.0.0:0
            advertise-host: 127.0.0.1
            tls-ca: DIR/ca.crt
            tls-cert: DIR/a.crt
            tls-key: DIR/a.key
            """.replace("DIR", directory.toString()));
        String error = runFailingCommand("broker", "--config", config);
        assertTrue(error.contains("0.0.0.0:0 is not a loopback address, so it requires --tokens"), error);
    }

    /** Without the check, each command would fail later, for its --listen. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        store --name=a --data-dir=~/fenceq --nodes=a=127.0.0.1:1                | "~" is not expanded
        store --name=a --data-dir=unused --nodes=a=127.0.0.1:1,a=127.0.0.1:2    | --nodes must have one entry
        store --name=a --data-dir=unused --nodes=a=[::1]:1 --nodes=a=[::1]:2    | --nodes must have one entry
        broker --name=a --store=127.0.0.1:1 --advertise-host=a --zone=eu/west   | zone must match
        """)
    void refusesSettingThatWouldBeMisread(String command, String expected) {
        StringWriter error = new StringWriter();
        assertEquals(
                2,
                commandLine.setErr(new PrintWriter(error, true)).execute((command + " --listen=0.0.0.0:0").split(" ")));
        assertTrue(error.toString().contains(expected), error.toString());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "broker|--name=a|--store=host=localhost user=u password=hunter2",
                "broker|--name=a|--store=localhost:1/d?user=u&password=hunter2",
                "broker|--name=a|--store=u:hunter2,b@localhost/d",
                "broker|--name=a|--store|host=localhost|password=hunter2",
                "cluster|up|--stores|jdbc:postgresql://localhost/d?password=a' hunter2",
                "backup|verify|file|--store=postgres://u:hunter2@localhost/d",
                "backup|verify|jdbc:postgresql://localhost/d?password=hunter2",
                "store|verify|--address=jdbc:postgresql://localhost/d?password=hunter2",
                "queue|list|--address=jdbc:postgresql://localhost/d?password=hunter2"
            })
    void omitsDatabasePasswordFromError(String command) {
        StringWriter error = new StringWriter();
        commandLine.setErr(new PrintWriter(error, true)).execute(command.split("\\|"));
        assertTrue(error.toString().startsWith("fenceq: ") && !error.toString().contains("hunter2"), error.toString());
    }

    private String runFailingCommand(String... arguments) {
        StringWriter error = new StringWriter();
        assertEquals(2, commandLine.setErr(new PrintWriter(error, true)).execute(arguments));
        assertEquals(1, error.toString().lines().count(), error.toString());
        return error.toString();
    }

    private CommandSpec getCommand(String name) {
        return commandLine.getSubcommands().get(name).getCommandSpec();
    }

    private String writeConfig(String content) throws IOException {
        return Files.writeString(directory.resolve("node.yaml"), content).toString();
    }
}
