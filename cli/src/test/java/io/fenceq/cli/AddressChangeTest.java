package io.fenceq.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.net.InetAddresses;
import io.fenceq.cli.cluster.NodeJvm;
import io.fenceq.cli.cluster.files.ClusterNode;
import io.fenceq.store.raft.StoreNode;
import io.fenceq.store.raft.StoreNodeOptions;
import io.fenceq.transport.LoopbackPorts;
import io.fenceq.transport.TransportSecurity;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Only Linux has further loopback addresses by default. */
@EnabledOnOs(OS.LINUX)
class AddressChangeTest {
    /** The command's timeout is below the 30 s for which a JVM caches an address by default. */
    @Test
    void processFollowsAHostNameToItsNewAddress(@TempDir Path directory) throws Exception {
        int port = LoopbackPorts.reservePorts(1);
        Path hostsFile = Files.writeString(directory.resolve("hosts"), "127.0.0.2 store.test\n");
        var options = StoreNodeOptions.newBuilder(directory.resolve("data"), "s0", Map.of("s0", "127.0.0.1:" + port))
                .setShardCount(4)
                .build();
        List<String> command = new ArrayList<>(NodeJvm.createJavaCommand(1000, ClusterNode.STORE_ROLE));
        command.add(1, "-Djdk.net.hosts.file=" + hostsFile);
        command.addAll(List.of("store", "init", "--address=store.test:" + port, "--timeout-seconds=25"));
        try (var unused = StoreNode.start(options, TransportSecurity.PLAINTEXT, Throwable::printStackTrace)) {
            Process process;
            try (var oldAddress = new ServerSocket(port, 0, InetAddresses.forString("127.0.0.2"))) {
                oldAddress.setSoTimeout(60_000);
                process = new ProcessBuilder(command).redirectErrorStream(true).start();
                oldAddress.accept().close();
            }

            Files.writeString(hostsFile, "127.0.0.1 store.test\n");

            String output = new String(process.getInputStream().readAllBytes(), UTF_8);
            assertEquals(0, process.waitFor(), output);
        }
    }
}
