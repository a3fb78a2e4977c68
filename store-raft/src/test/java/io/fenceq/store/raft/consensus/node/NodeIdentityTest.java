package io.fenceq.store.raft.consensus.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.store.raft.consensus.ConsensusOptions;
import io.fenceq.store.raft.consensus.disk.Disk;
import io.fenceq.transport.TransportSecurity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A copy that called the addresses of its original's added members would join that cluster. */
final class NodeIdentityTest {
    private static final String ADDRESS = "127.0.0.1:1";
    private static final Map<String, String> ADDED_MEMBERS = Map.of("d", "127.0.0.1:4");

    @TempDir
    private Path directory;

    @TempDir
    private Path copyDirectory;

    @BeforeEach
    void saveAddedMembers() throws IOException {
        startNode(directory, ADDRESS).saveMemberAddresses(ADDED_MEMBERS);
    }

    @Test
    void keepsLearnedAddressesThroughARestart() throws IOException {
        assertEquals(ADDED_MEMBERS, startNode(directory, ADDRESS).getLearnedAddresses());
    }

    @Test
    void forgetsLearnedAddressesInACopy() throws IOException {
        for (Path file : Disk.listFiles(directory)) Files.copy(file, copyDirectory.resolve(file.getFileName()));

        for (int startCount = 0; startCount < 2; startCount++)
            assertEquals(Map.of(), startNode(copyDirectory, ADDRESS).getLearnedAddresses());
    }

    /** Only its address tells a block-level snapshot from the original. */
    @Test
    void forgetsLearnedAddressesAtAnotherAddress() throws IOException {
        for (int startCount = 0; startCount < 2; startCount++)
            assertEquals(Map.of(), startNode(directory, "127.0.0.1:2").getLearnedAddresses());
    }

    /** Such a record may be in a snapshot, whose options list all members. An added member also announces its address. */
    @Test
    void prefersTheOptionsToLearnedAddressesOfAnEarlierRelease() throws IOException {
        new Disk()
                .writeRecord(
                        directory.resolve("node"),
                        NodeIdentity.readRecord(directory).toBuilder()
                                .clearAddress()
                                .putLearnedAddresses("e", "127.0.0.1:5")
                                .build());

        NodeIdentity identity = startNode(directory, Map.of("a", ADDRESS, "e", "127.0.0.1:15"));

        assertEquals(ADDED_MEMBERS, identity.getLearnedAddresses());
    }

    private static NodeIdentity startNode(Path nodeDirectory, String address) throws IOException {
        return startNode(nodeDirectory, Map.of("a", address));
    }

    private static NodeIdentity startNode(Path nodeDirectory, Map<String, String> peers) throws IOException {
        var options = new ConsensusOptions(nodeDirectory, "a", "", peers, 1, "", TransportSecurity.PLAINTEXT);
        var identity = new NodeIdentity(options, new Disk());
        identity.renewSentinel();
        return identity;
    }
}
