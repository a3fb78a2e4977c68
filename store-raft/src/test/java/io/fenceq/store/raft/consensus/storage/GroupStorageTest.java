package io.fenceq.store.raft.consensus.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.fenceq.store.raft.consensus.ConsensusOptions;
import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus;
import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus.Condition;
import io.fenceq.store.raft.consensus.ConsensusProto.VoteRecord;
import io.fenceq.store.raft.consensus.StatePosition;
import io.fenceq.store.raft.consensus.common.Positions;
import io.fenceq.store.raft.consensus.disk.CorruptDataException;
import io.fenceq.store.raft.consensus.disk.Disk;
import io.fenceq.store.raft.consensus.log.TestFiles;
import io.fenceq.store.raft.consensus.log.Tuning;
import io.fenceq.store.raft.consensus.node.GroupContext;
import io.fenceq.store.raft.consensus.node.NodeIdentity;
import io.fenceq.transport.TransportSecurity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a replica concludes from its own files, without peers. */
final class GroupStorageTest {
    private static final int SEGMENT_BYTES = 1_024;

    @TempDir
    Path directory;

    @TempDir
    Path backup;

    private StatePosition statePosition = StatePosition.ZERO;

    /** The number of fsyncs on the test's thread that succeed before a simulated crash. */
    private int remainingSyncCount = Integer.MAX_VALUE;

    /** A directory that refuses every rename, like one in a lower layer of overlayfs. */
    private Path lowerLayerDirectory = Path.of("none");

    /** The process that wrote the backup's files continues, so its sentinel file is the same. */
    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void detectsARestoreInPlaceAfterASingleWrite(boolean areExtraFilesDeleted, boolean isVote) throws IOException {
        createIntactStorage();
        GroupContext context = createContext();
        TestFiles.copyDirectory(directory, backup);
        try (GroupStorage storage = new GroupStorage(context, 0, statePosition)) {
            if (isVote) {
                storage.getVotes().setTermAndVote(2, "b");
            } else {
                appendEntry(storage);
            }
        }
        if (areExtraFilesDeleted) TestFiles.deleteExtraFiles(backup, directory);
        TestFiles.overwriteFiles(backup, directory);

        for (int startCount = 0; startCount < 2; startCount++) {
            try (GroupStorage storage = openStorage()) {
                assertEquals(Condition.SUSPECT, storage.createStatus().getCondition());
                assertTrue(storage.getVotes().isCopy());
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"vote", "log", "log/manifest", "log/00000000000000000001.segment"})
    void detectsAnOlderVersionOfOnePart(String name) throws IOException {
        createIntactStorage();
        TestFiles.copyDirectory(directory.resolve("group-0"), backup);
        try (GroupStorage storage = openStorage()) {
            storage.getVotes().setTermAndVote(2, "b");
            storage.getLog().truncateSuffix(0);
            appendEntry(storage);
        }
        TestFiles.copyDirectory(
                backup.resolve(name), directory.resolve("group-0").resolve(name));

        for (int startCount = 0; startCount < 2; startCount++)
            assertEquals(Condition.SUSPECT, readStatus().getCondition());
    }

    @Test
    void detectsACopyThatLacksTheNodeRecord() throws IOException {
        createIntactStorage();
        TestFiles.copyDirectory(directory, backup);
        Files.delete(backup.resolve("node"));
        TestFiles.copyDirectory(backup, directory);
        assertEquals(Condition.SUSPECT, readStatus().getCondition());
    }

    @Test
    void opensALowerLayerOfOverlayfsAsACopy() throws IOException {
        createIntactStorage();
        lowerLayerDirectory = findProgressRecord();
        for (int startCount = 0; startCount < 2; startCount++) {
            try (GroupStorage storage = openStorage()) {
                appendEntry(storage);
                assertTrue(storage.getVotes().isCopy());
            }
        }
    }

    /** A remount of overlayfs can renumber the inodes of directories, but not those of files. */
    @Test
    void staysIntactWhenEveryDirectoryGetsAnotherInode() throws IOException {
        createIntactStorage();
        for (Path path : Disk.listFiles(directory)) replaceDirectories(path);
        assertEquals(Condition.INTACT, readStatus().getCondition());
    }

    private static void replaceDirectories(Path path) throws IOException {
        if (!Files.isDirectory(path)) return;
        Path original = Files.move(path, path.resolveSibling("original"));
        Files.createDirectory(path);
        for (Path child : Disk.listFiles(original))
            replaceDirectories(Files.move(child, path.resolve(child.getFileName())));
        Files.delete(original);
    }

    @Test
    void staysIntactAfterACrashAtAnyFsync() throws IOException {
        boolean isFinished = false;
        for (int syncCount = 0; !isFinished; syncCount++) {
            Disk.deleteDirectory(directory);
            createIntactStorage();
            remainingSyncCount = syncCount;
            try (GroupStorage storage = openStorage()) {
                writeEveryKindOfChange(storage);
                isFinished = true;
            } catch (IOException | UncheckedIOException e) {
                assertEquals("crash", Throwables.getRootCause(e).getMessage());
            }
            remainingSyncCount = Integer.MAX_VALUE;
            assertEquals(Condition.INTACT, readStatus().getCondition(), "syncCount=" + syncCount);
        }
    }

    @Test
    void staysIntactIfAPowerLossUndoesTheProgressRecordsRenames() throws IOException {
        createIntactStorage();
        Path syncedRecord;
        try (GroupStorage storage = openStorage()) {
            syncedRecord = findProgressRecord();
            storage.getVotes().setTermAndVote(2, "b");
            appendEntry(storage);
        }
        Files.move(findProgressRecord(), syncedRecord);
        assertEquals(Condition.INTACT, readStatus().getCondition());
    }

    @ParameterizedTest
    @CsvSource({"1,0,INTACT", "5,5,INTACT", "5,0,SUSPECT"})
    void detectsAStateAheadOfALogThatHadItsEntries(long storedIndex, long checkpointIndex, Condition expected)
            throws IOException {
        createIntactStorage();
        try (GroupStorage storage = openStorage()) {
            storage.saveCheckpointIndex(checkpointIndex);
        }
        statePosition = new StatePosition(Positions.of(1, 5), storedIndex);
        assertEquals(expected, readStatus().getCondition());
    }

    /** Releases up to 0.4.0 saved neither the state's term nor a committed entry. */
    @Test
    void derivesTheCommittedEntryFromAStateWithoutATerm() throws IOException {
        createIntactStorage();
        try (GroupStorage storage = openStorage()) {
            for (int term = 2; term <= 3; term++) {
                storage.getVotes().setTermAndVote(term, "b");
                appendEntry(storage);
            }
        }
        statePosition = new StatePosition(Positions.of(0, 2), 0);
        assertEquals(Positions.of(2, 2), readStatus().getCommittedEntry());
    }

    /** The process stops after the restore of a checkpoint of 0.4.0, and before the replacement of its own log. */
    @Test
    void derivesNoCommittedEntryFromACheckpointWithoutATerm() throws IOException {
        createIntactStorage();
        try (GroupStorage storage = openStorage()) {
            storage.saveCheckpointIndex(Long.MAX_VALUE);
        }
        statePosition = new StatePosition(Positions.of(0, 1), 0);

        for (int startCount = 0; startCount < 2; startCount++)
            assertEquals(Positions.ZERO, readStatus().getCommittedEntry());
    }

    @Test
    void refusesAProgressRecordOfAnUnknownVersion() throws IOException {
        createIntactStorage();
        Files.move(findProgressRecord(), findProgressRecord().resolveSibling("v2-1"));
        IOException error = assertThrows(IOException.class, this::readStatus);
        assertFalse(error instanceof CorruptDataException);
        assertTrue(error.getMessage().contains("format version 2"));
    }

    private Path findProgressRecord() throws IOException {
        return Iterables.getOnlyElement(Disk.listFiles(directory.resolve("group-0/progress")));
    }

    private static void writeEveryKindOfChange(GroupStorage storage) throws IOException {
        for (int count = 0; count < 5; count++) appendEntry(storage);
        for (int term = 2; term <= 3; term++) {
            storage.getVotes().setTermAndVote(term, "b");
            storage.getLog().truncateSuffix(2);
            appendEntry(storage);
        }
        for (long index : List.of(3L, 10L)) {
            storage.saveSnapshot(SnapshotMeta.newBuilder()
                    .setLastIncludedTerm(3)
                    .setLastIncludedIndex(index)
                    .build());
            storage.getLog().truncatePrefix(index + 1);
            appendEntry(storage);
        }
    }

    private void createIntactStorage() throws IOException {
        openStorage().close();
        new Disk()
                .writeRecord(
                        directory.resolve("group-0/vote"),
                        VoteRecord.newBuilder().setTerm(1).setIsIntact(true).build());
        try (GroupStorage storage = openStorage()) {
            appendEntry(storage);
        }
        assertEquals(Condition.INTACT, readStatus().getCondition());
        // Birth times advance with the kernel's tick, so a copy must be made in a later one.
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
    }

    private static void appendEntry(GroupStorage storage) {
        LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
        entry.setId(new LogId(storage.getLog().getLastLogIndex() + 1, storage.getTerm()));
        entry.setData(ByteBuffer.allocate(SEGMENT_BYTES / 2));
        assertTrue(storage.getLog().appendEntry(entry));
    }

    private GroupStatus readStatus() throws IOException {
        try (GroupStorage storage = openStorage()) {
            return storage.createStatus().build();
        }
    }

    private GroupStorage openStorage() throws IOException {
        GroupContext context = createContext();
        GroupStorage storage = new GroupStorage(context, Long.MAX_VALUE, statePosition);
        try {
            context.identity().renewSentinel();
        } catch (IOException e) {
            storage.close();
            throw e;
        }
        return storage;
    }

    private GroupContext createContext() throws IOException {
        Thread testThread = Thread.currentThread();
        Disk disk = new Disk() {
            @Override
            public void syncFile(FileChannel file) throws IOException {
                syncDirectory(directory);
            }

            @Override
            public void movePath(Path source, Path target) throws IOException {
                if (source.equals(lowerLayerDirectory) && !source.equals(target))
                    throw new AtomicMoveNotSupportedException(source.toString(), target.toString(), "EXDEV");
                super.movePath(source, target);
            }

            @Override
            public void syncDirectory(Path path) throws IOException {
                if (Thread.currentThread().equals(testThread) && remainingSyncCount-- <= 0)
                    throw new IOException("crash");
            }
        };
        var options = new ConsensusOptions(
                directory, "a", "", Map.of("a", "127.0.0.1:1"), 1, "", TransportSecurity.PLAINTEXT);
        return new GroupContext(
                0,
                options,
                new Tuning(disk, SEGMENT_BYTES, Long.MAX_VALUE, /* recentEntryBytes= */ 8 << 20, false),
                new NodeIdentity(options, disk),
                null,
                null,
                error -> {
                    throw new UncheckedIOException(new IOException(error));
                });
    }
}
