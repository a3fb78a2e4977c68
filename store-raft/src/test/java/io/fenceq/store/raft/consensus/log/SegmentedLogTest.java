package io.fenceq.store.raft.consensus.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import io.fenceq.store.raft.consensus.disk.CorruptDataException;
import io.fenceq.store.raft.consensus.disk.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SegmentedLogTest {
    private static final int SEGMENT_BYTES = 4_096;
    private static final int PAYLOAD_BYTES = 200;
    private static final int RECORD_BYTES = LogRecord.HEADER_BYTES + PAYLOAD_BYTES;

    private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();

    @TempDir
    Path directory;

    @Test
    void matchesAListThroughRandomAppendsTruncationsAndRestarts() throws IOException {
        Random random = new Random(1);
        NavigableMap<Long, LogEntry> expected = new TreeMap<>();
        long endIndex = 1;
        for (int term = 1; term <= 20; term++) {
            try (SegmentedLog log = openLog()) {
                for (int step = 0; step < 15; step++) {
                    assertEquals(endIndex - 1, log.getLastLogIndex());
                    expected.forEach((index, entry) -> assertEquals(entry, log.getEntry(index)));
                    assertNull(log.getEntry(endIndex));
                    long index = endIndex - random.nextInt(expected.size() + 1);
                    switch (random.nextInt(12)) {
                        case 0 -> {
                            assertTrue(log.truncatePrefix(index));
                            expected.headMap(index).clear();
                        }
                        case 1 -> {
                            assertTrue(log.truncateSuffix(index - 1));
                            expected.tailMap(index).clear();
                            endIndex = index;
                        }
                        case 2 -> {
                            endIndex += 1 + random.nextInt(3);
                            assertTrue(log.truncatePrefix(endIndex));
                            expected.clear();
                        }
                        default -> {
                            List<LogEntry> batch = new ArrayList<>();
                            for (int count = 1 + random.nextInt(4); count > 0; count--) {
                                batch.add(createEntry(endIndex++, term, random.nextInt(1_500)));
                            }
                            assertEquals(batch.size(), log.appendEntries(batch));
                            batch.forEach(entry -> expected.put(entry.getId().getIndex(), entry));
                        }
                    }
                }
            }
        }
        assertEquals(List.of(), fatalErrors);
    }

    @Test
    void recyclesASegmentFileWithoutRevivingItsEntries() throws IOException {
        try (SegmentedLog log = openLog()) {
            log.appendEntries(createEntries(1, 2 * SEGMENT_BYTES / RECORD_BYTES));
        }
        for (Path path : Disk.listFiles(directory)) {
            if (!TestFiles.listSegments(directory).contains(path)) {
                Files.delete(path);
            }
        }
        long oldBytes = Files.size(TestFiles.listSegments(directory).get(0));
        try (SegmentedLog log = openLog()) {
            assertTrue(log.reset(1));
        }

        assertEquals(oldBytes, Files.size(TestFiles.listSegments(directory).get(0)));
        try (SegmentedLog log = openLog()) {
            assertEquals(0, log.getLastLogIndex());
        }
    }

    @Test
    void dropsATornBatchAndNeverRevivesItsLaterEntries() throws IOException {
        try (SegmentedLog log = openLog()) {
            log.appendEntries(createEntries(1, 4));
        }
        // Without its sync record, the batch looks as if the power had failed before its fsync.
        Path segment = TestFiles.listSegments(directory).get(0);
        TestFiles.flipBit(segment, LogSegment.HEADER_BYTES + 4 * RECORD_BYTES);
        TestFiles.flipBit(segment, LogSegment.HEADER_BYTES + RECORD_BYTES + LogRecord.HEADER_BYTES);

        try (SegmentedLog log = openLog()) {
            assertEquals(1, log.getLastLogIndex());
            log.appendEntry(createEntry(2, 2, PAYLOAD_BYTES));
        }
        try (SegmentedLog log = openLog()) {
            assertEquals(new LogId(2, 2), log.getLastId());
        }
    }

    @Test
    void detectsEveryFlippedByteOfSyncedEntriesIncludingTheLast() throws IOException {
        try (SegmentedLog log = openLog()) {
            log.appendEntries(createEntries(1, 2));
        }
        Path segment = TestFiles.listSegments(directory).get(0);
        for (int offset = 0; offset < LogSegment.HEADER_BYTES + 2 * RECORD_BYTES; offset++) {
            TestFiles.flipBit(segment, offset);
            assertThrows(CorruptDataException.class, this::openLog, "offset " + offset);
            TestFiles.flipBit(segment, offset);
        }
        openLog().close();
    }

    @Test
    void detectsAMissingSegment() throws IOException {
        for (long index = 1; index <= 3; index++) {
            try (SegmentedLog log = openLog()) {
                log.appendEntries(createEntries(index, index));
            }
        }
        Files.delete(TestFiles.listSegments(directory).get(1));
        assertThrows(CorruptDataException.class, this::openLog);
    }

    @Test
    void detectsAMissingSegmentThatReplacedTruncatedEntries() throws IOException {
        try (SegmentedLog log = openLog()) {
            log.appendEntries(createEntries(1, 2));
            assertTrue(log.truncateSuffix(1));
            log.appendEntry(createEntry(2, 2, PAYLOAD_BYTES));
        }
        try (SegmentedLog log = openLog()) {
            log.appendEntry(createEntry(3, 2, PAYLOAD_BYTES));
        }
        Files.delete(TestFiles.listSegments(directory).get(1));

        assertThrows(CorruptDataException.class, this::openLog);
    }

    @Test
    void keepsNoPreallocatedSpaceOfEarlierStarts() throws IOException {
        for (long index = 1; index <= 3; index++) {
            Files.write(directory.resolve(index + ".spare"), new byte[SEGMENT_BYTES]);
            try (SegmentedLog log = openLog()) {
                log.appendEntries(createEntries(index, index));
            }
        }
        try (SegmentedLog log = openLog()) {
            assertNull(log.findLoss());
            assertEquals(3, log.getLastLogIndex());
        }
        for (Path segment : TestFiles.listSegments(directory)) assertTrue(Files.size(segment) < 2 * RECORD_BYTES);
    }

    @Test
    void reportsAnEntryThatIsCorruptedWhileTheLogIsOpen() throws IOException {
        try (SegmentedLog log = openLog()) {
            log.appendEntries(createEntries(1, 2));
        }
        try (SegmentedLog log = openLog()) {
            TestFiles.flipBit(
                    TestFiles.listSegments(directory).get(0), LogSegment.HEADER_BYTES + LogRecord.HEADER_BYTES);
            assertNull(log.getEntry(1));
        }
        assertTrue(fatalErrors.get(0).getMessage().startsWith("Log entry 1 at offset"));
    }

    @Test
    void refusesAnUnknownFormatVersionWithoutTreatingItAsDamage() throws IOException {
        ByteBuffer header = ByteBuffer.allocate(LogSegment.HEADER_BYTES).putInt(4, Disk.FORMAT_VERSION + 1);
        header.putInt(0, Disk.computeCrc(header.slice(4, LogSegment.HEADER_BYTES - 4)));
        Files.write(directory.resolve("1" + LogSegment.FILE_SUFFIX), header.array());

        IOException error = assertThrows(IOException.class, this::openLog);
        assertFalse(error instanceof CorruptDataException);
        assertTrue(error.getMessage().contains("format version 2"));
    }

    private SegmentedLog openLog() throws IOException {
        SegmentedLog log = new SegmentedLog(
                directory,
                new Tuning(new Disk(), SEGMENT_BYTES, Long.MAX_VALUE, /* recentEntryBytes= */ 8 << 20, false),
                lastEntry -> {},
                fatalErrors::add);
        log.finishRecovery();
        return log;
    }

    private static List<LogEntry> createEntries(long firstIndex, long lastIndex) {
        return LongStream.rangeClosed(firstIndex, lastIndex)
                .mapToObj(index -> createEntry(index, 1, PAYLOAD_BYTES))
                .toList();
    }

    private static LogEntry createEntry(long index, long term, int payloadBytes) {
        byte[] payload = new byte[payloadBytes];
        new Random(index * 31 + term).nextBytes(payload);
        LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
        entry.setId(new LogId(index, term));
        entry.setData(ByteBuffer.wrap(payload));
        return entry;
    }
}
