package io.fenceq.cli.backup;

import static io.fenceq.store.testing.KnownIssue.expectFailure;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.shard.takeover.RestoredRows;
import io.fenceq.store.DataLossMarker;
import io.fenceq.store.LayoutRow;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Mutations;
import io.fenceq.store.Seals;
import io.fenceq.store.ShardLocation;
import io.fenceq.store.ShardMove;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.memory.InMemoryShardStream;
import io.fenceq.store.memory.ShardModel;
import io.fenceq.store.move.ShardMover;
import io.fenceq.store.stream.ImportProgress;
import io.fenceq.store.stream.ShardImporter;
import io.fenceq.store.testing.RandomOperations;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower and the readers of its directory, on a store in memory. */
final class ContinuousBackupTest {
    private static final int SHARD_COUNT = 3;
    private static final Duration RETENTION = Duration.ofSeconds(20);

    private final NavigableMap<Instant, List<String>> statesByCutEnd = new TreeMap<>();
    private final List<String> reports = new ArrayList<>();
    private InMemoryShardStream source = new InMemoryShardStream(1, SHARD_COUNT, 2);
    private RandomOperations operations = new RandomOperations(1, 1);
    private Random random = new Random(1);
    private BackupFollower.Limits limits = BackupFollower.Limits.createDefaults(RETENTION);
    private @Nullable BackupFollower movesFollower;
    private Instant now = Instant.parse("2027-01-01T00:00:00Z");

    @TempDir
    Path directory;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("seedCount", 6));
    }

    /** The store times out and drops its logs, and the follower crashes. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyCutWithinTheRetentionRestoresItsInstant(long seed) throws Exception {
        source = new InMemoryShardStream(seed, SHARD_COUNT, 2);
        operations = new RandomOperations(seed, 1);
        random = new Random(seed);
        limits = new BackupFollower.Limits(RETENTION, 8_000, 5_000);
        writeToSource(50);
        source.setInterceptor(() -> {
            writeToSource(random.nextInt(3));
            if (random.nextInt(30) == 0) throw new IOException("timeout");
        });
        BackupFollower follower = startFollower();
        for (int step = 0; step < 600; step++) {
            now = now.plusMillis(100);
            int percentile = random.nextInt(100);
            if (step == 300) source.forgetReaders();
            if (step == 300 || percentile < 3) {
                writeToSource(40);
                source.truncateLogs(20);
                follower = startFollower();
            }
            try {
                if (percentile < 15) writeCut(follower);
                else if (percentile < 17) follower.saveProgress();
                else if (percentile < 35) follower.readCommits();
                else follower.copyRows();
            } catch (IOException e) {
                assertEquals("timeout", e.getMessage());
            }
        }

        Instant lastCutEnd = statesByCutEnd.lastKey();
        assertEquals(statesByCutEnd.get(lastCutEnd), restoreState(null));
        for (int sample = 0; sample < 20; sample++) {
            Instant until = lastCutEnd.minusMillis(random.nextLong(RETENTION.toMillis()));
            assertEquals(statesByCutEnd.floorEntry(until).getValue(), restoreState(until));
        }
        List<ContinuousBackup.CutRange> ranges = new ContinuousBackup(directory, null).verifyAllSegments();
        assertEquals(lastCutEnd, ranges.get(ranges.size() - 1).last().end());
        Instant firstCutEnd = ranges.get(0).first().end();
        assertEquals(statesByCutEnd.get(firstCutEnd), restoreState(firstCutEnd));
        assertFails("is before the backup", () -> restoreState(firstCutEnd.minusMillis(1)));
        assertFalse(hasFirstSegment(), "the retention has deleted nothing");
    }

    /** Shards move between the follower's calls, and the follower runs between those of a move. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void followsMovingShardsWithoutAGap(long seed) throws Exception {
        source = new InMemoryShardStream(seed, SHARD_COUNT, 4);
        operations = new RandomOperations(seed, 1);
        random = new Random(seed);
        limits = new BackupFollower.Limits(Duration.ofDays(1), 8_000, 5_000);
        writeToSource(50);
        var isMoving = new AtomicBoolean();
        var isFollowing = new AtomicBoolean();
        source.setInterceptor(() -> {
            writeToSource(random.nextInt(2));
            if (random.nextInt(25) == 0) runUnlessActive(isMoving, this::moveRandomShard);
            if (random.nextInt(5) == 0) runUnlessActive(isFollowing, this::runFollowerStep);
        });
        while (statesByCutEnd.size() < 30 || source.locateShard(0).slot() < 4 * SHARD_COUNT)
            runUnlessActive(isFollowing, this::runFollowerStep);

        assertTrue(reports.stream().noneMatch(report -> report.startsWith("Gap: ")), reports::toString);
        for (var state : statesByCutEnd.entrySet()) assertEquals(state.getValue(), restoreState(state.getKey()));
    }

    private static void runUnlessActive(AtomicBoolean isActive, InMemoryShardStream.Interceptor action)
            throws IOException, InterruptedException {
        if (isActive.getAndSet(true)) return;
        action.interceptCall();
        isActive.set(false);
    }

    private void runFollowerStep() throws IOException, InterruptedException {
        now = now.plusMillis(100);
        int percentile = random.nextInt(100);
        if (movesFollower == null || percentile < 3) movesFollower = startFollower();
        if (percentile < 20) writeCut(movesFollower);
        else if (percentile < 40) movesFollower.readCommits();
        else movesFollower.copyRows();
    }

    /** The layout lags behind some of the seals. */
    private void moveRandomShard() throws IOException, InterruptedException {
        ShardLocation location = source.locateShard(random.nextInt(SHARD_COUNT));
        var move = new ShardMove(location, new ShardLocation(random.nextInt(4), location.slot() + SHARD_COUNT));
        var mover = new ShardMover(source, source, () -> random.nextLong(2, Long.MAX_VALUE));
        mover.moveShard(move, () -> {});
        if (random.nextBoolean()) return;
        LayoutRow.updateLayout(source, layout -> layout.withLocations(List.of(move.target())));
        mover.dropSources(List.of(move));
    }

    @Test
    void reportsAGapAndKeepsTheEarlierCuts() throws Exception {
        writeCuts(startFollower(), 2);
        writeToSource(100);
        source.truncateLogs(0);
        writeCuts(startFollower(), 1);
        assertEquals(0, startFollower().getStatus().lastGapMillis());
        Instant beforeGap = statesByCutEnd.lastKey();

        writeToSource(100);
        source.forgetReaders();
        source.truncateLogs(0);
        BackupFollower follower = startFollower();
        follower.readCommits();
        assertEquals(now.toEpochMilli(), startFollower().getStatus().lastGapMillis());
        assertTrue(reports.stream().anyMatch(report -> report.startsWith("Gap: ")), reports::toString);
        assertEquals(statesByCutEnd.get(beforeGap), restoreState(null));

        writeCuts(follower, 1);
        assertEquals(statesByCutEnd.lastEntry().getValue(), restoreState(null));
        assertEquals(statesByCutEnd.get(beforeGap), restoreState(beforeGap.plusMillis(1)));
        assertEquals(
                2, new ContinuousBackup(directory, null).verifyAllSegments().size());
    }

    @Test
    void restartWithAShorterRetentionFreesSpaceBeforeItWrites() throws Exception {
        limits = new BackupFollower.Limits(Duration.ofDays(1), 8_000, 5_000);
        writeCuts(startFollower(), 100);
        assertTrue(hasFirstSegment());

        limits = new BackupFollower.Limits(Duration.ofSeconds(1), 8_000, 5_000);
        startFollower();
        assertFalse(hasFirstSegment());
        Instant until = statesByCutEnd.lastKey().minusSeconds(1);
        assertEquals(statesByCutEnd.floorEntry(until).getValue(), restoreState(until));
    }

    @Test
    void refusesATimeOutsideTheBackup() throws Exception {
        assertFails("has no file of a continuous", () -> restoreState(null));
        BackupFollower follower = startFollower();
        follower.saveProgress();
        assertFails("has no cut yet", () -> restoreState(null));
        writeCuts(follower, 2);
        assertFails(
                "is beyond the backup",
                () -> restoreState(statesByCutEnd.lastKey().plusMillis(1)));
        assertFails(
                "is before the backup",
                () -> restoreState(statesByCutEnd.firstKey().minusMillis(1)));
    }

    @Test
    void namesAMissingOrDamagedFileThatARestoreNeeds() throws Exception {
        writeCuts(startFollower(), 5);
        List<Instant> cutEnds = List.copyOf(statesByCutEnd.keySet());
        Path file = getSegment(4);
        byte[] original = Files.readAllBytes(file);
        List<byte[]> variants = new ArrayList<>(List.of(new byte[0], Arrays.copyOf(original, original.length - 1)));
        for (int offset :
                new int[] {0, 11, 20, 50, 70, original.length / 2, original.length - 32, original.length - 1}) {
            variants.add(original.clone());
            variants.get(variants.size() - 1)[offset] ^= 1;
        }
        variants.add(Files.readAllBytes(getSegment(3)));
        for (byte[] variant : variants) {
            Files.write(file, variant);
            assertOnlyEarlierCutsRestore(file, cutEnds);
        }
        Files.delete(file);
        assertOnlyEarlierCutsRestore(file, cutEnds);
        assertFails("is missing", () -> restoreState(cutEnds.get(3).plusMillis(1)));

        writeCuts(startFollower(), 1);
        assertEquals(statesByCutEnd.lastEntry().getValue(), restoreState(null));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void namesTheUntilOfTheCutBeforeATruncatedFile(int number) throws Exception {
        writeCuts(startFollower(), 5);
        Instant cutEnd = List.copyOf(statesByCutEnd.keySet()).get(number - 2);
        Files.write(getSegment(number), new byte[10]);

        assertFails("needs --until " + cutEnd, () -> restoreState(null));
        assertEquals(statesByCutEnd.get(cutEnd), restoreState(cutEnd));
    }

    @Test
    void refusesTheFileOfAnotherBackupAndTheDirectoryOfAnotherStore(@TempDir Path otherDirectory) throws Exception {
        writeCuts(startFollower(), 3);
        Path ownDirectory = directory;
        directory = otherDirectory;
        source = new InMemoryShardStream(2, SHARD_COUNT, 2);
        writeCuts(startFollower(), 3);
        Path foreignFile = getSegment(3);
        directory = ownDirectory;
        assertFails("has the backup of another store", this::startFollower);

        Files.copy(foreignFile, getSegment(3), StandardCopyOption.REPLACE_EXISTING);
        assertFails("is of another backup", () -> restoreState(null));
    }

    /** The follower's disk is replaced by an empty one, or by a snapshot from before its last cuts. */
    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void shippedCopyRestoresEveryCutAfterTheFollowerGetsAnotherDisk(
            boolean hasSnapshot, boolean overwritesFiles, @TempDir Path newDisk, @TempDir Path shipped)
            throws Exception {
        BackupFollower first = startFollower();
        writeCuts(first, 2);
        if (hasSnapshot) copySegments(directory, newDisk, false);
        writeCuts(first, 6);
        Instant lastOldCutEnd = statesByCutEnd.lastKey();
        copySegments(directory, shipped, overwritesFiles);
        directory = newDisk;
        writeCuts(startFollower(), 2);
        writeCuts(startFollower(), 1);
        copySegments(directory, shipped, overwritesFiles);

        directory = shipped;
        assertEveryCutRestores();
        assertEquals(statesByCutEnd.get(lastOldCutEnd), restoreState(lastOldCutEnd.plusMillis(1)));
        // The copy can also become the follower's directory.
        writeCuts(startFollower(), 1);
        assertEveryCutRestores();
        assertTrue(reports.stream().noneMatch(report -> report.startsWith("Gap: ")), reports::toString);
    }

    /** The second follower has the same path, as on another machine, and begins with an empty directory or with a copy. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anotherFollowerDoesNotAdvanceTheHoldOfAStoppedOne(boolean isCopy, @TempDir Path disks) throws Exception {
        Path east = Files.createDirectory(disks.resolve("east"));
        Path west = Files.createDirectory(disks.resolve("west"));
        directory = Files.createSymbolicLink(disks.resolve("backup"), west);
        writeCuts(startFollower(), 2);
        if (isCopy) copySegments(west, east, false);
        writeCuts(startFollower(), 1);
        Files.delete(directory);
        Files.createSymbolicLink(directory, east);
        writeCuts(startFollower(), 10);
        source.truncateLogs(0);

        Files.delete(directory);
        Files.createSymbolicLink(directory, west);
        writeCuts(startFollower(), 1);
        assertTrue(reports.stream().noneMatch(report -> report.startsWith("Gap: ")), reports::toString);
    }

    @Test
    void releasesAGroupOnlyAfterItHasSavedTheMovesOutOfIt() throws Exception {
        BackupFollower follower = startFollower();
        writeCuts(follower, 1);
        var move = new ShardMove(source.locateShard(1), new ShardLocation(0, 1 + SHARD_COUNT));
        new ShardMover(source, source, () -> random.nextLong(2, Long.MAX_VALUE)).moveShard(move, () -> {});
        while (follower.readCommits()) writeToSource(1);
        assertTrue(source.hasBackupHold(1));

        follower.saveProgress();
        assertFalse(source.hasBackupHold(1));
        assertTrue(source.hasBackupHold(0));
    }

    @Test
    void cutsOfAnEndedStoreHaveTheTimeOfItsSeal(@TempDir Path laterDirectory) throws Exception {
        writeCuts(startFollower(), 1);
        Instant sealTime = now;
        var seal = new Mutations.Builder();
        RestoredRows.putFormat(
                seal,
                RestoredRows.NEW_FORMAT.toBuilder()
                        .setIsSealed(true)
                        .setSealedAtMillis(sealTime.toEpochMilli())
                        .build());
        for (int shard = 0; shard < SHARD_COUNT; shard++) commitRows(source, shard, seal.build());

        for (Path path : List.of(directory, directory, laterDirectory)) {
            directory = path;
            BackupFollower follower = startFollower();
            writeCuts(follower, 2);
            assertEquals(sealTime.toEpochMilli(), follower.getStatus().lastCutMillis());
            assertEquals(
                    sealTime,
                    Backup.locateBackup(directory, null).verifyContent().createdAt());
        }
    }

    /** The position in the hand-over survives the loss, but the lease in it does not. */
    @Test
    void reportsAGapIfTheTargetOfAMoveHasLostTheEndOfItsImport() throws Exception {
        writeCuts(startFollower(), 1);
        var move = new ShardMove(source.locateShard(1), new ShardLocation(0, 1 + SHARD_COUNT));
        new ShardMover(source, source, () -> random.nextLong(2, Long.MAX_VALUE)).moveShard(move, () -> {});
        source.rollBackGroup(0, source.countEntries(0) - 1);
        source.adoptLayout(source.getLayout().withLocations(List.of(move.target())));
        source.appendEntry(
                0,
                DataLossMarker.createOperations(
                        move.target().slot(), source.getCopy(move.target()).getLease(), 1, 1L << 40));

        BackupFollower follower = startFollower();
        while (follower.getStatus().lastGapMillis() == 0) assertFalse(follower.writeCut());
        assertTrue(
                reports.stream().anyMatch(report -> report.contains("but the store has reached")), reports::toString);
    }

    /** A recovery does not drop a slot that a rollback has left unwritten, so only the layout shows the change. */
    @Test
    void reportsAGapIfTheLayoutHasMovedAShardWithoutASeal() throws Exception {
        BackupFollower follower = startFollower();
        writeCuts(follower, 1);
        source.adoptLayout(source.getLayout().withLocations(List.of(new ShardLocation(0, 1 + SHARD_COUNT))));
        now = now.plusSeconds(2);

        while (follower.getStatus().lastGapMillis() == 0) assertFalse(follower.writeCut());
    }

    @Test
    void restartedFollowerReleasesTheHoldOfItsPredecessor(@TempDir Path copy) throws Exception {
        writeCuts(startFollower(), 1);
        copySegments(directory, copy, false);
        writeCuts(startFollower(), 5);
        source.truncateLogs(0);

        directory = copy;
        startFollower().readCommits();
        assertTrue(reports.stream().anyMatch(report -> report.startsWith("Gap: ")), reports::toString);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsNoCutDuringARestoreIntoTheStore(boolean startsBeforeTheRestore) throws Exception {
        if (startsBeforeTheRestore) writeCuts(startFollower(), 1);
        for (int shard = 0; shard < SHARD_COUNT; shard++)
            commitRows(source, shard, RestoredRows.createUnfinishedFormatRow());
        for (int shard = SHARD_COUNT - 1; shard >= 0; shard--) {
            BackupFollower follower = startFollower();
            while (follower.copyRows()) writeToSource(1);
            for (int count = 0; count < 5; count++) assertFalse(follower.writeCut());
            follower.saveProgress();
            commitRows(source, shard, RestoredRows.createFinishedFormatRow());
            follower.readCommits();
        }
        BackupFollower follower = startFollower();
        // The follower may know only the older rows, until it has read the commits.
        while (follower.readCommits()) follower.saveProgress();
        writeCuts(follower, 2);

        assertEveryCutRestores();
        assertEquals(0, follower.getStatus().lastGapMillis());
    }

    @Test
    void restartedFollowerReplacesABaseWithDamagedContent() throws Exception {
        writeCuts(startFollower(), 3);
        byte[] content = Files.readAllBytes(getSegment(2));
        content[content.length / 2] ^= 1;
        Files.write(getSegment(2), content);

        BackupFollower follower = startFollower();
        while (follower.verifyNextFile()) follower.readCommits();
        while (!follower.writeCut()) follower.readCommits();
        assertEquals(new BackupFollower.Status(0, now.toEpochMilli(), true), follower.getStatus());
        writeCuts(follower, 1);
        assertEquals(now.toEpochMilli(), follower.getStatus().lastCutMillis());
        assertEquals(statesByCutEnd.lastEntry().getValue(), restoreState(null));
    }

    @Test
    void reportsNoCutBeforeTheFirstUseOfTheStore() throws Exception {
        BackupFollower follower = startFollower();
        moveRandomShard();
        while (follower.copyRows()) follower.readCommits();
        for (int count = 0; count < 5; count++) assertFalse(follower.writeCut());
        follower.saveProgress();
        assertFalse(startFollower().writeCut());
        assertFails("has no cut yet", () -> restoreState(null));

        commitRows(source, 0, RestoredRows.createFinishedFormatRow());
        follower.readCommits();
        follower.saveProgress();
        assertTrue(startFollower().isReadyForCut());
        writeCuts(startFollower(), 1);
        assertEveryCutRestores();
    }

    /** Without its first files, the second backup looks like a continuation of the first. */
    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void refusesADirectoryWithTheBackupsOfSeveralStores(int firstKeptNumber, @TempDir Path otherDirectory)
            throws Exception {
        writeCuts(startFollower(), 2);
        Path shipped = directory;
        directory = otherDirectory;
        source = new InMemoryShardStream(2, SHARD_COUNT, 2);
        writeCuts(startFollower(), 5);
        new SegmentDirectory(directory).deleteSegmentsBefore(firstKeptNumber);
        copySegments(directory, shipped, false);
        directory = shipped;

        assertFails("several stores", () -> restoreState(null));
        assertFails("several stores", () -> restoreState(statesByCutEnd.firstKey()));
        assertFails("several stores", () -> new ContinuousBackup(directory, null).verifyAllSegments());
    }

    /** See docs/known-issues.md. */
    @Test
    void restartedFollowerContinuesAfterADamagedLastFile() throws Exception {
        writeCuts(startFollower(), 3);
        Files.write(getSegment(3), new byte[10]);

        expectFailure("is damaged", () -> assertDoesNotThrow(this::startFollower));
    }

    private void assertEveryCutRestores() throws Exception {
        for (var state : statesByCutEnd.entrySet()) assertEquals(state.getValue(), restoreState(state.getKey()));
        assertEquals(statesByCutEnd.lastEntry().getValue(), restoreState(null));
        List<ContinuousBackup.CutRange> ranges = new ContinuousBackup(directory, null).verifyAllSegments();
        assertEquals(
                statesByCutEnd.lastKey(), ranges.get(ranges.size() - 1).last().end());
    }

    static void copySegments(Path from, Path to, boolean overwritesFiles) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(from, "*.segment")) {
            for (Path file : files) {
                Path copy = to.resolve(file.getFileName());
                if (overwritesFiles || !Files.exists(copy)) Files.copy(file, copy, StandardCopyOption.REPLACE_EXISTING);
            }
        }
    }

    static void commitRows(InMemoryShardStream source, int shard, Mutations rows) {
        LeaseRecord lease = source.getShard(shard).getLease();
        source.write(new WriteOperation.AcquireLease(shard, 7, lease.epoch(), "restore", 0));
        source.write(new WriteOperation.Commit(shard, 7, lease.epoch() + 1, lease.lastSequence() + 1, 0, rows));
    }

    private boolean hasFirstSegment() throws IOException {
        return new SegmentDirectory(directory).listChains().stream().anyMatch(chain -> chain.getFirstNumber() == 1);
    }

    private void assertOnlyEarlierCutsRestore(Path damagedFile, List<Instant> cutEnds) throws Exception {
        String name = damagedFile.getFileName().toString();
        assertFails(name, () -> restoreState(null));
        assertFails(name, () -> new ContinuousBackup(directory, null).verifyAllSegments());
        assertFails(name, () -> restoreState(cutEnds.get(3)));
        assertEquals(statesByCutEnd.get(cutEnds.get(2)), restoreState(cutEnds.get(2)));
        assertEquals(
                statesByCutEnd.get(cutEnds.get(1)), restoreState(cutEnds.get(1).plusMillis(1)));
    }

    static void assertFails(String expectedText, Executable action) {
        IOException error = assertThrows(IOException.class, action);
        assertTrue(error.toString().contains(expectedText), error::toString);
    }

    private Path getSegment(long number) throws IOException {
        return new SegmentDirectory(directory).listChains().get(0).getFile(number);
    }

    private BackupFollower startFollower() throws IOException {
        return new BackupFollower(source, new SegmentDirectory(directory), limits, () -> now, reports::add);
    }

    /** Completes the base, and then writes one segment per cut. */
    private void writeCuts(BackupFollower follower, int cutCount) throws Exception {
        int expectedCount = statesByCutEnd.size() + cutCount;
        while (statesByCutEnd.size() < expectedCount) {
            now = now.plusMillis(100);
            writeToSource(10);
            if (!follower.copyRows()) writeCut(follower);
        }
    }

    private void writeCut(BackupFollower follower) throws IOException, InterruptedException {
        List<String> state = IntStream.range(0, SHARD_COUNT)
                .mapToObj(source::getShard)
                .map(shard -> describeShard(
                        shard, shard.getLease().epoch(), shard.getLease().shardTimeMillis()))
                .toList();
        if (follower.writeCut()) statesByCutEnd.put(now.plusMillis(1), state);
    }

    private List<String> restoreState(@Nullable Instant until) throws IOException, InterruptedException {
        List<ShardModel> shards = IntStream.range(0, SHARD_COUNT)
                .mapToObj(unused -> new ShardModel())
                .toList();
        List<String> state = new ArrayList<>();
        Backup backup = Backup.locateBackup(directory, until);
        assertEquals(SHARD_COUNT, backup.verifyContent().shardCount());
        backup.readRows(new BackupReader.Visitor() {
            @Override
            public void visitRow(int shard, byte[] key, byte[] value, long expiresAtMillis) {
                shards.get(shard).put(key, value, expiresAtMillis);
            }

            @Override
            public void deleteRow(int shard, byte[] key) {
                shards.get(shard).delete(key);
            }

            @Override
            public void finishShard(int shard, long epoch, long shardTimeMillis) {
                state.add(describeShard(shards.get(shard), epoch, shardTimeMillis));
            }
        });
        return state;
    }

    private static String describeShard(ShardModel shard, long epoch, long shardTimeMillis) {
        Map<String, String> rows = shard.describeRows(shardTimeMillis);
        // A restore writes its own format row.
        rows.remove(HexFormat.of().formatHex(RestoredRows.createFormatKey()));
        rows.remove(HexFormat.of().formatHex(ImportProgress.createKey()));
        return epoch + " at " + shardTimeMillis + ": " + rows;
    }

    private void writeToSource(int operationCount) {
        writeRandomOperations(source, operations, random, operationCount);
    }

    static void writeRandomOperations(
            InMemoryShardStream source, RandomOperations operations, Random random, int operationCount) {
        for (int i = 0; i < operationCount; i++) {
            int shard = random.nextInt(SHARD_COUNT);
            LeaseRecord lease = source.getShard(shard).getLease();
            if (Seals.isFrozen(lease)) continue;
            WriteOperation operation = ShardImporter.isImporting(lease)
                    ? new WriteOperation.AcquireLease(shard, 3, lease.epoch(), "broker", 0)
                    : operations.createWrite(shard, lease);
            source.write(operation instanceof WriteOperation.Commit commit ? avoidParsedTables(commit) : operation);
        }
    }

    /** A restore parses the values of some tables, all of which have small numbers. */
    private static WriteOperation avoidParsedTables(WriteOperation.Commit commit) {
        byte[] encoded = commit.mutations().getEncoded();
        for (var reader = commit.mutations().createReader(); reader.readNext(); )
            encoded[reader.getKeyOffset()] |= 0x60;
        return new WriteOperation.Commit(
                commit.shard(),
                commit.owner(),
                commit.epoch(),
                commit.sequence(),
                commit.shardTimeMillis(),
                new Mutations(encoded));
    }
}
