package io.fenceq.system;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Mutations;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.StoreExporter;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.raft.StoreNode;
import io.fenceq.store.raft.StoreNodeOptions;
import io.fenceq.store.raft.client.RaftStoreClient;
import io.fenceq.store.raft.client.StoreAdmin;
import io.fenceq.store.raft.rpc.ReplicaSet;
import io.fenceq.store.testing.BlockingStore;
import io.fenceq.transport.EventLoops;
import io.fenceq.transport.LoopbackPorts;
import io.fenceq.transport.TransportSecurity;
import io.netty.channel.EventLoop;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

/** The backup and recovery commands, on stores of several replica sets that require TLS. */
@Timeout(300)
class ReplicaSetsBackupTest {
    private static final int SHARD_COUNT = 4;
    private static final long OWNER = 7;

    /** Each shard needs two chunks. */
    private static final int ROW_COUNT = 6;

    private static final int VALUE_BYTES = StoreExporter.CHUNK_BYTES / 4;

    @TempDir
    Path directory;

    private final EventLoop eventLoop = EventLoops.createEventLoop("client");
    private final List<StoreNode> nodes = new ArrayList<>();
    private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    private TransportSecurity security;

    @BeforeEach
    void createCertificates() throws Exception {
        CommandOutcome.runCommand("certificates", "--dir=" + directory, "node=127.0.0.1")
                .assertSuccess("");
        security = TransportSecurity.loadMutualTls(
                directory.resolve("ca.crt"), directory.resolve("node.crt"), directory.resolve("node.key"));
    }

    @AfterEach
    void stopNodes() {
        EventLoops.stopEventLoop(eventLoop);
        nodes.forEach(StoreNode::close);
        assertEquals(List.of(), fatalErrors);
    }

    @Test
    void restoresIntoAnotherNumberOfSetsAndRecoversOneSet() throws Exception {
        List<String> oldAddresses = startSets("old", 2);
        BlockingStore oldStore = connectStore(oldAddresses);
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            Mutations.Builder rows = new Mutations.Builder();
            for (int row = 0; row < ROW_COUNT; row++)
                rows.put(createKey(row), createValue(shard, row), Mutations.NEVER_EXPIRES);
            oldStore.write(new WriteOperation.AcquireLease(shard, OWNER, 0, "broker", 1));
            assertEquals(
                    new WriteResult.Committed(1),
                    oldStore.write(new WriteOperation.Commit(shard, OWNER, 1, 1, 0, rows.build())));
        }
        String file = directory.resolve("backup").toString();
        runWithTls("backup", "create", "--store=" + String.join(",", oldAddresses), file)
                .assertSuccess(SHARD_COUNT * ROW_COUNT + " rows");

        List<String> newAddresses = startSets("new", 3);
        runWithTls("backup", "restore", "--store=" + String.join(",", newAddresses), file)
                .assertSuccess("Restored");
        assertRowsPresent(connectStore(newAddresses));

        runWithTls("store", "recover", "--address=" + oldAddresses.get(1), "--outdated-copies", "--accept-data-loss")
                .assertSuccess("has recovered");
        assertRowsPresent(oldStore);
        // The intact catalog is only acquired, for the start of the replay.
        assertEquals(2, readLease(oldStore, 0).epoch());
        assertTrue(readLease(oldStore, 1).epoch() > Integer.MAX_VALUE);
    }

    @Test
    void restoresIntoANewStoreWithAnAddedSetAndAuditsTheCommands() throws Exception {
        var auditLog = (Logger) LoggerFactory.getLogger("io.fenceq.audit");
        var records = new ListAppender<ILoggingEvent>();
        records.start();
        auditLog.addAppender(records);
        try {
            String oldOption = "--store=" + startSets("old", 1).get(0);
            String file = directory.resolve("backup").toString();
            runWithTls("backup", "create", oldOption, file).assertSuccess("0 rows");
            String address = startSets("new", 1).get(0);
            String addedAddress = startSets("added", 1).get(0);
            runWithTls("store", "replica-sets", "--address=" + address, "--add=" + addedAddress)
                    .assertSuccess("Moving");

            runWithTls("backup", "restore", "--store=" + address, file + "-mistyped")
                    .assertFailure("mistyped");
            runWithTls("backup", "restore", "--store=" + address, file).assertSuccess("Restored");
            runWithTls("backup", "restore", "--store=" + address, file).assertFailure("not empty");

            Path continuous = Files.createDirectory(directory.resolve("continuous"));
            try (var follower = new FollowerProcess(directory, "--store=" + address, continuous.toString())) {
                follower.addArguments(listTlsOptions());
                follower.startProcess();
                while (CommandOutcome.runCommand("backup", "verify", continuous.toString())
                                .exitStatus()
                        != 0) Thread.sleep(100);
                runWithTls("store", "replica-sets", "--address=" + address, "--remove=1")
                        .assertSuccess("Moving");
                runWithTls("backup", "switchover", "--store=" + address, continuous.toString())
                        .assertSuccess("final cut");
            }
            runWithTls("backup", "promote", oldOption, continuous.toString()).assertFailure("not a standby");
        } finally {
            auditLog.detachAppender(records);
        }

        List<Object> operations = records.list.stream()
                .map(record -> record.getKeyValuePairs().get(0).value)
                .filter(operation -> !List.of("initializeCluster", "exportData", "streamData")
                        .contains(operation))
                .toList();
        assertEquals(List.of("changeReplicaSets", "changeReplicaSets", "switchover", "promoteStandby"), operations);
    }

    @Test
    void followersRefuseAnUnprotectedPortBeyondLoopback() throws Exception {
        for (List<String> command : List.of(List.of("backup", "follow"), List.of("backup", "restore", "--follow"))) {
            List<String> arguments = new ArrayList<>(command);
            arguments.addAll(List.of(
                    "--store=" + LoopbackPorts.reserveAddress(), "--http-listen=0.0.0.0:0", directory.toString()));
            CommandOutcome.runCommand(arguments.toArray(String[]::new)).assertFailure("is not a loopback address");
        }
    }

    private List<String> startSets(String storeName, int setCount) throws Exception {
        List<String> addresses = new ArrayList<>();
        for (int index = 0; index < setCount; index++) {
            String address = LoopbackPorts.reserveAddress();
            StoreNodeOptions options = StoreNodeOptions.newBuilder(
                            directory.resolve(storeName + index), "node", Map.of("node", address))
                    .setShardCount(SHARD_COUNT)
                    .setReplicaSet(new ReplicaSet(index, setCount))
                    .setMemoryBudgetBytes(64 << 20)
                    .build();
            nodes.add(StoreNode.start(options, security, fatalErrors::add));
            new StoreAdmin(security).initializeCluster(address, Duration.ofMinutes(1));
            addresses.add(address);
        }
        return addresses;
    }

    private BlockingStore connectStore(List<String> addresses) {
        return new BlockingStore(
                RaftStoreClient.connect(eventLoop, security, addresses, "test").join(), eventLoop);
    }

    private List<String> listTlsOptions() {
        return List.of(
                "--tls-ca=" + directory.resolve("ca.crt"),
                "--tls-cert=" + directory.resolve("node.crt"),
                "--tls-key=" + directory.resolve("node.key"));
    }

    private CommandOutcome runWithTls(String... arguments) throws Exception {
        List<String> command = new ArrayList<>(List.of(arguments));
        command.addAll(listTlsOptions());
        return CommandOutcome.runCommand(command.toArray(String[]::new));
    }

    private static void assertRowsPresent(BlockingStore store) {
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            LeaseRecord lease = readLease(store, shard);
            for (int row = 0; row < ROW_COUNT; row++) {
                ReadResult result = store.read(new ReadOperation.Get(
                        shard, lease.tenureEpoch(), lease.lastSequence(), List.of(createKey(row))));
                assertArrayEquals(
                        createValue(shard, row),
                        assertInstanceOf(ReadResult.Values.class, result)
                                .values()
                                .get(0));
            }
        }
    }

    private static LeaseRecord readLease(BlockingStore store, int shard) {
        WriteResult result = store.write(new WriteOperation.AcquireLease(shard, OWNER + 1, Long.MAX_VALUE - 1, "", 0));
        return assertInstanceOf(WriteResult.Fenced.class, result).lease();
    }

    /** No table of the brokers has this first byte, so a restore leaves the value unchanged. */
    private static byte[] createKey(int row) {
        return new byte[] {0x7f, (byte) row};
    }

    private static byte[] createValue(int shard, int row) {
        byte[] value = new byte[VALUE_BYTES];
        Arrays.fill(value, (byte) (shard * ROW_COUNT + row));
        return value;
    }
}
