package io.fenceq.cli.backup;

import static io.fenceq.cli.backup.ContinuousBackupTest.assertFails;
import static io.fenceq.store.testing.KnownIssue.expectFailure;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.reflect.Reflection;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.fenceq.core.shard.takeover.RestoredRows;
import io.fenceq.store.DataLossMarker;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.LeaseRules;
import io.fenceq.store.Mutations;
import io.fenceq.store.Seals;
import io.fenceq.store.Store;
import io.fenceq.store.StoreExporter;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.memory.InMemoryCluster;
import io.fenceq.store.memory.InMemoryShardStream;
import io.fenceq.store.memory.ShardModel;
import io.fenceq.store.testing.RandomOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A source, its continuous backup and a standby, on stores in memory. */
final class StandbyTest {
    private static final int SHARD_COUNT = 3;
    private static final LeaseRecord CRASH = new LeaseRecord(0, 0, 0, "crash", 0, 0, 0);

    private final List<ShardModel> targetShards =
            IntStream.range(0, SHARD_COUNT).mapToObj(shard -> new ShardModel()).toList();
    private final Map<Instant, List<ShardModel>> sourceShardsByCutTime = new HashMap<>();
    private final List<String> reports = new ArrayList<>();
    private InMemoryShardStream source = new InMemoryShardStream(1, SHARD_COUNT, 2);
    private RandomOperations operations = new RandomOperations(1, 1);
    private Random random = new Random(1);
    private Instant now = Instant.parse("2020-01-01T00:00:00Z");
    private BackupFollower.Limits limits = new BackupFollower.Limits(Duration.ofDays(1), 8_000, 5_000);
    private int crashPercentage;
    private int maxRequestBytes;
    private long targetMutationCount;
    private BlockingWriter writer;

    @TempDir
    Path directory;

    @BeforeEach
    void connectTarget() throws Exception {
        writer = new BlockingWriter(eventLoop -> CompletableFuture.completedFuture(createTarget(eventLoop)));
    }

    @AfterEach
    void closeTarget() {
        writer.close();
    }

    /** A crash applies only some operations of its request. Odd seeds end with a switchover. */
    @ParameterizedTest
    @MethodSource("io.fenceq.cli.backup.ContinuousBackupTest#listSeeds")
    void reachesEachCutAndAppliesEachMutationOnceInSpiteOfCrashes(long seed) throws Exception {
        source = new InMemoryShardStream(seed, SHARD_COUNT, 2);
        operations = new RandomOperations(seed, 1);
        random = new Random(seed);
        writeCuts(1 + random.nextInt(10));
        crashPercentage = 15;
        long baseNumber = new ContinuousBackup(directory, null).getSelectedCut().baseNumber();
        repeatAfterCrashes(this::startStandby);
        for (int round = 0; round < 15; round++) {
            writeCuts(random.nextInt(4));
            repeatAfterCrashes(() -> {
                StandbyFollower standby = startStandby();
                while (standby.applyNextCut())
                    assertTargetEquals(Instant.ofEpochMilli(standby.getStatus().lastCutMillis()));
                return true;
            });
        }
        boolean isSwitchover = seed % 2 == 1;
        writeCuts(2);
        if (isSwitchover) writeFinalCut();

        Promotion.Result result = repeatAfterCrashes(() -> {
            try {
                return promoteStandby(null, !isSwitchover);
            } catch (IOException e) {
                // The last commit can be applied although its process has crashed.
                if (e.getMessage().contains("not a standby")) return new Promotion.Result(now, isSwitchover);
                throw e;
            }
        });

        assertEquals(new Promotion.Result(now, isSwitchover), result);
        assertTargetEquals(now);
        assertEquals(countMutationsFrom(baseNumber), targetMutationCount);
        crashPercentage = 0;
        var expectedFormat = RestoredRows.NEW_FORMAT.toBuilder()
                .setOriginalClusterId(isSwitchover ? source.getLayout().clusterId() : 0)
                .build();
        assertEquals(
                Collections.nCopies(SHARD_COUNT, Optional.of(expectedFormat)), new ShardTenures(writer).readFormats());
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            LeaseRecord lease = targetShards.get(shard).getLease();
            assertTrue(lease.epoch() >= source.getShard(shard).getLease().epoch());
            assertEquals(source.getShard(shard).getLease().shardTimeMillis(), lease.shardTimeMillis());
            assertEquals(!isSwitchover, targetShards.get(shard).describeRows().containsKey("00"), "data-loss marker");
        }
        assertFails("the store is not empty", this::startStandby);
    }

    @Test
    void onlyAConfirmedPromotionStopsTheFollower() throws Exception {
        writeCuts(1);
        assertFails("not a standby", () -> promoteStandby(null, true));
        StandbyFollower standby = startStandby();
        assertTrue(standby.applyNextCut());
        assertFails("add --source-stopped", () -> promoteStandby(null, false));
        Instant earlier = now;
        writeCuts(1);
        assertTrue(standby.applyNextCut());
        assertFails("the standby is beyond", () -> promoteStandby(earlier.plusMillis(1), true));

        assertFalse(promoteStandby(null, true).isLossless());
        writeCuts(1);
        assertFails("has used the store", standby::applyNextCut);
    }

    @Test
    void reportsTheMoveOfAShardOfTheStandby() throws Exception {
        writeCuts(1);
        StandbyFollower standby = startStandby();
        assertTrue(standby.applyNextCut());
        writer.writeOperations(
                List.of(Seals.createDrop(0, targetShards.get(0).getLease().epoch())));
        writeCuts(1);

        assertFails("has moved to another replica set", standby::applyNextCut);
    }

    @Test
    void namesAStandbyAsTheCauseOfAnUnusableBackup() throws Exception {
        writeCuts(1);
        startStandby();
        byte[] format =
                new ShardTenures(writer).readFormats().get(0).orElseThrow().toByteArray();

        var failure = assertThrows(
                IllegalArgumentException.class,
                () -> RestoredRows.convertValue(RestoredRows.createFormatKey(), format));
        assertTrue(failure.getMessage().contains("is a standby"), failure::getMessage);
    }

    @Test
    void waitsForAFileInTransitAndStopsAtAGap() throws Exception {
        writeCuts(1);
        StandbyFollower standby = startStandby();
        assertTrue(standby.applyNextCut());
        long nextNumber = listChain().getLastNumber() + 1;
        writeCuts(2);
        Path file = listChain().getFile(nextNumber);
        byte[] content = Files.readAllBytes(file);
        Files.delete(file);
        assertWaits(standby, "is missing");
        Files.write(file, new byte[10]);
        assertWaits(standby, "is damaged");
        Files.write(file, content);
        for (int count = 0; count < 2; count++) assertTrue(standby.applyNextCut());
        Instant beforeGap = now;

        writeToSource(100);
        source.forgetReaders();
        source.truncateLogs(0);
        writeCuts(1);
        assertWaits(standby, "has a gap at");
        assertFails("has a gap at", () -> promoteStandby(null, true));
        assertEquals(beforeGap, promoteStandby(beforeGap.plusMillis(1), true).cutTime());
        assertTargetEquals(beforeGap);
    }

    /** See journal/standby.md. */
    @Test
    void passesAGap() throws Exception {
        writeCuts(1);
        StandbyFollower standby = startStandby();
        assertTrue(standby.applyNextCut());
        writeToSource(100);
        source.forgetReaders();
        source.truncateLogs(0);
        writeCuts(1);

        boolean hasApplied = standby.applyNextCut();
        expectFailure("the cut after the gap", () -> assertTrue(hasApplied, "the cut after the gap"));
    }

    @Test
    void refusesAnotherBackup(@TempDir Path sameStoreDirectory, @TempDir Path otherStoreDirectory) throws Exception {
        writeCuts(1);
        assertTrue(startStandby().applyNextCut());
        directory = sameStoreDirectory;
        writeCuts(10);
        assertFails("does not continue the standby", () -> promoteStandby(null, true));
        directory = otherStoreDirectory;
        source = new InMemoryShardStream(2, SHARD_COUNT, 2);
        writeCuts(1);
        assertFails("another store", this::startStandby);
    }

    enum Damage {
        TRUNCATED_LAST_FILE,
        CORRUPT_FILE,
        MISSING_FILE,
        TWO_MISSING_FILES
    }

    /** The standby has not applied the last intact cut yet. */
    @ParameterizedTest
    @CsvSource({
        "TRUNCATED_LAST_FILE,false",
        "TRUNCATED_LAST_FILE,true",
        "CORRUPT_FILE,false",
        "MISSING_FILE,true",
        "TWO_MISSING_FILES,false"
    })
    void promotesTheLastIntactCutAfterAnInterruptedTransfer(Damage damage, boolean hasUntil) throws Exception {
        limits = BackupFollower.Limits.createDefaults(Duration.ofDays(1));
        writeCuts(1);
        assertTrue(startStandby().applyNextCut());
        writeCuts(1);
        Instant intactCutTime = now;
        long damagedNumber = listChain().getLastNumber() + 1;
        writeCuts(damage == Damage.TRUNCATED_LAST_FILE ? 1 : 3);
        SegmentChain chain = listChain();
        Path file = chain.getFile(damagedNumber);
        byte[] content = Files.readAllBytes(file);
        content[content.length - 1] ^= 1;
        switch (damage) {
            case TRUNCATED_LAST_FILE -> Files.write(file, Arrays.copyOf(content, content.length / 2));
            case CORRUPT_FILE -> Files.write(file, content);
            case MISSING_FILE, TWO_MISSING_FILES -> Files.delete(file);
        }
        if (damage == Damage.TWO_MISSING_FILES) Files.delete(chain.getFile(damagedNumber + 1));

        assertFails("add --source-stopped", () -> promoteStandby(null, false));
        assertEquals(
                intactCutTime,
                promoteStandby(hasUntil ? now.plusSeconds(60) : null, true).cutTime());
        assertTargetEquals(intactCutTime);
        assertTrue(reports.get(reports.size() - 1).contains("%012d".formatted(damagedNumber)), reports::toString);
    }

    @Test
    void promotesItsOwnCutAfterTheRetentionHasDeletedThatFile() throws Exception {
        writeCuts(1);
        StandbyFollower standby = startStandby();
        assertTrue(standby.applyNextCut());
        Instant cutTime = now;
        long cutNumber = listChain().getLastNumber();
        writeCuts(4);
        new SegmentDirectory(directory).deleteSegmentsBefore(cutNumber + 3);

        assertWaits(standby, "the next file is missing");
        assertFails("use --until " + cutTime.plusMillis(1), () -> promoteStandby(null, true));
        assertEquals(cutTime, promoteStandby(cutTime.plusMillis(1), true).cutTime());
        assertTargetEquals(cutTime);
    }

    @Test
    void reportsTheFilesOfAFollowerWithANewDiskAndKeepsItsOwnCut(@TempDir Path newDisk) throws Exception {
        writeCuts(1);
        StandbyFollower standby = startStandby();
        writeCuts(1);
        Instant cutTime = now;
        Path shipped = directory;
        directory = newDisk;
        writeCuts(20);
        ContinuousBackupTest.copySegments(newDisk, shipped, true);
        directory = shipped;

        for (int count = 0; count < 2; count++) assertTrue(standby.applyNextCut());
        assertWaits(standby, "does not continue the standby");
        assertFails("Only a restore into a new store can reach the cut as of " + now, () -> promoteStandby(null, true));
        assertEquals(cutTime, promoteStandby(cutTime.plusMillis(1), true).cutTime());
        assertTargetEquals(cutTime);
    }

    /** A seal of 0.5.0 has no time. */
    @Test
    void promotesWithoutLossAtASealWithoutATime() throws Exception {
        writeCuts(2);
        startStandby();
        writeFinalCut(0);

        assertTrue(promoteStandby(null, false).isLossless());
        assertTargetEquals(now);
    }

    /** Another standby may have been promoted at the final cut, and have served. */
    @Test
    void startsANewHistoryAtAFinalCutIfTheSourceIsDeclaredLost() throws Exception {
        writeCuts(1);
        startStandby();
        writeFinalCut();

        assertFalse(promoteStandby(null, true).isLossless());
        assertTrue(targetShards.get(0).describeRows().containsKey("00"), "data-loss marker");
    }

    @Test
    void startsANewHistoryIfTheSourceIsDeclaredLostAfterAnInterruptedSwitchover() throws Exception {
        writeCuts(1);
        startStandby();
        writeFinalCut();
        var interrupted = new Standby(new ShardTenures(writer), new SegmentDirectory(directory));
        interrupted.acquireShards();
        interrupted
                .getProgress()
                .setPromotedCutNumber(listChain().getLastNumber())
                .setIsPromotionLossless(true);
        interrupted.saveProgress();

        assertFalse(promoteStandby(null, true).isLossless());
        assertTrue(targetShards.get(0).describeRows().containsKey("00"), "data-loss marker");
    }

    /** To the follower, a return to data from before the seal is a gap, after which the format rows are unsealed. */
    @ParameterizedTest
    @CsvSource({"false", "true"})
    void refusesAFinalCutAfterTheSourceHasServedAgain(boolean hasLaterCut) throws Exception {
        writeCuts(1);
        startStandby();
        writeFinalCut();
        Instant finalCutTime = now;
        now = now.plusSeconds(1);
        for (int shard = 0; shard < SHARD_COUNT; shard++)
            ContinuousBackupTest.commitRows(source, shard, RestoredRows.createFinishedFormatRow());
        source.forgetReaders();
        source.truncateLogs(0);
        startFollower().readCommits();
        if (hasLaterCut) writeCuts(1);

        assertFails(hasLaterCut ? "has a gap at" : "is not the final cut", () -> promoteStandby(null, false));
        assertFails("add --source-stopped", () -> promoteStandby(finalCutTime.plusMillis(1), false));
        assertFalse(promoteStandby(finalCutTime.plusMillis(1), true).isLossless());
    }

    @Test
    void promotesAFinalCutBesideANewBackupOfTheSealedSource(@TempDir Path newDisk) throws Exception {
        writeCuts(1);
        startStandby();
        writeFinalCut();
        now = now.plusSeconds(1);
        Path shipped = directory;
        directory = newDisk;
        writeCuts(1);
        ContinuousBackupTest.copySegments(newDisk, shipped, false);
        directory = shipped;

        assertTrue(promoteStandby(null, false).isLossless());
    }

    @Test
    void overwritesNoPromotedShardAfterShard0HasReturnedToAnEarlierCopy() throws Exception {
        writeCuts(1);
        assertTrue(startStandby().applyNextCut());
        var earlierFormat = new Mutations.Builder();
        RestoredRows.putFormat(
                earlierFormat, new ShardTenures(writer).readFormats().get(0).orElseThrow());
        writeCuts(2);
        promoteStandby(null, true);
        var recovery = new ShardTenures(writer);
        recovery.acquireShards();
        recovery.applyOperations(List.of(recovery.createCommit(0, 0, earlierFormat.build())));
        LeaseRecord lease = targetShards.get(1).getLease();

        assertFails("has been promoted", () -> promoteStandby(null, true));
        assertFails("has been promoted", this::startStandby);
        assertEquals(lease, targetShards.get(1).getLease());
    }

    /** A commit can nearly fill a request. */
    @Test
    void sendsALargeCommitWithoutTheRowsBeforeIt() throws Exception {
        limits = BackupFollower.Limits.createDefaults(Duration.ofDays(1));
        writeCuts(1);
        StandbyFollower standby = startStandby();
        for (int shard = 0; shard < 2; shard++) {
            var rows = new Mutations.Builder();
            for (byte key = 0; key < 3; key++)
                rows.put(new byte[] {0x60, key}, new byte[StoreExporter.CHUNK_BYTES / 4], Mutations.NEVER_EXPIRES);
            ContinuousBackupTest.commitRows(source, shard, rows.build());
        }
        writeCuts(1);

        for (int count = 0; count < 2; count++) assertTrue(standby.applyNextCut());
        assertTrue(maxRequestBytes < StoreExporter.CHUNK_BYTES, "maxRequestBytes=" + maxRequestBytes);
    }

    @Test
    void followsASourceThroughARestoreIntoIt() throws Exception {
        writeCuts(1);
        StandbyFollower standby = startStandby();
        for (Mutations format :
                List.of(RestoredRows.createUnfinishedFormatRow(), RestoredRows.createFinishedFormatRow())) {
            for (int shard = 0; shard < SHARD_COUNT; shard++) ContinuousBackupTest.commitRows(source, shard, format);
        }
        writeCuts(1);

        for (int count = 0; count < 2; count++) assertTrue(standby.applyNextCut());
        assertEquals(now, promoteStandby(null, true).cutTime());
        assertTargetEquals(now);
    }

    @Test
    void neitherContinuesNorPromotesAStandbyThatHasBeenRecovered() throws Exception {
        writeCuts(2);
        assertTrue(startStandby().applyNextCut());
        writeFinalCut();
        long epoch = LeaseRecord.deriveEpochFromClock(System.currentTimeMillis());
        writer.writeOperations(DataLossMarker.createOperations(1, writer.readLease(1), 7, epoch));

        for (Executable use : List.<Executable>of(this::startStandby, () -> promoteStandby(null, false))) {
            IOException error = assertThrows(IOException.class, use);
            assertTrue(error.getMessage().contains("has been recovered"), error::toString);
        }
    }

    private SegmentChain listChain() throws IOException {
        return Iterables.getOnlyElement(new SegmentDirectory(directory).listChains());
    }

    private StandbyFollower startStandby() throws IOException, InterruptedException {
        return new StandbyFollower(
                Standby.startFollowing(new ShardTenures(writer), new ContinuousBackup(directory, null)), reports::add);
    }

    private Promotion.Result promoteStandby(Instant until, boolean isSourceStopped)
            throws IOException, InterruptedException {
        return new Promotion(writer, new SegmentDirectory(directory), reports::add)
                .promoteStandby(until, isSourceStopped);
    }

    @CanIgnoreReturnValue
    private static <T> T repeatAfterCrashes(Callable<T> process) throws Exception {
        while (true) {
            try {
                return process.call();
            } catch (IOException e) {
                if (!e.getMessage().contains("crash")) throw e;
            }
        }
    }

    private void assertWaits(StandbyFollower standby, String expectedText) throws Exception {
        assertFalse(standby.applyNextCut());
        assertTrue(reports.get(reports.size() - 1).contains(expectedText), reports::toString);
    }

    private void assertTargetEquals(Instant cutTime) {
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            ShardModel expected = sourceShardsByCutTime.get(cutTime).get(shard);
            long timeMillis = expected.getLease().shardTimeMillis();
            assertTrue(targetShards.get(shard).getLease().shardTimeMillis() <= timeMillis);
            assertEquals(
                    describeRandomRows(expected, timeMillis), describeRandomRows(targetShards.get(shard), timeMillis));
        }
    }

    private static Map<String, String> describeRandomRows(ShardModel shard, long timeMillis) {
        return Maps.filterKeys(shard.describeRows(timeMillis), key -> key.compareTo("60") >= 0);
    }

    private long countMutationsFrom(long firstNumber) throws IOException {
        SegmentChain segments = listChain();
        long count = 0;
        for (long number = firstNumber; Files.exists(segments.getFile(number)); number++) {
            for (Segment.ShardMutations record :
                    Segment.readFile(segments.getFile(number)).records())
                count += countRandomMutations(record.mutations());
        }
        return count;
    }

    private static int countRandomMutations(Mutations mutations) {
        byte[] encoded = mutations.getEncoded();
        int count = 0;
        for (var reader = new Mutations(encoded).createReader(); reader.readNext(); )
            count += (encoded[reader.getKeyOffset()] & 0x60) == 0x60 ? 1 : 0;
        return count;
    }

    /** Each call has a new follower, as after a crash. */
    private void writeCuts(int cutCount) throws Exception {
        BackupFollower follower = startFollower();
        for (int count = 0; count < cutCount; ) {
            now = now.plusMillis(100);
            writeToSource(random.nextInt(20));
            if (!follower.copyRows() && tryWriteCut(follower)) count++;
        }
    }

    /** The time of the seals is later than that of the cuts, which therefore keep theirs. */
    private void writeFinalCut() throws Exception {
        writeFinalCut(now.plusSeconds(3_600).toEpochMilli());
    }

    private void writeFinalCut(long sealedAtMillis) throws Exception {
        var seal = new Mutations.Builder();
        RestoredRows.putFormat(
                seal,
                RestoredRows.NEW_FORMAT.toBuilder()
                        .setIsSealed(true)
                        .setSealedAtMillis(sealedAtMillis)
                        .build());
        Mutations mutations = seal.build();
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            LeaseRecord lease = source.getShard(shard).getLease();
            source.write(new WriteOperation.AcquireLease(shard, 7, lease.epoch(), "seal", 0));
            source.write(
                    new WriteOperation.Commit(shard, 7, lease.epoch() + 1, lease.lastSequence() + 1, 0, mutations));
            BackupFollower follower = startFollower();
            do now = now.plusMillis(100);
            while (!tryWriteCut(follower));
            if (shard == 0)
                assertFails("add --source-stopped", () -> repeatAfterCrashes(() -> promoteStandby(null, false)));
        }
    }

    private BackupFollower startFollower() throws IOException {
        return new BackupFollower(source, new SegmentDirectory(directory), limits, () -> now, report -> {});
    }

    private boolean tryWriteCut(BackupFollower follower) throws Exception {
        sourceShardsByCutTime.put(
                now,
                IntStream.range(0, SHARD_COUNT)
                        .mapToObj(shard -> source.getShard(shard).copyShard())
                        .toList());
        return follower.writeCut();
    }

    private void writeToSource(int operationCount) {
        ContinuousBackupTest.writeRandomOperations(source, operations, random, operationCount);
    }

    /** Returns a store that also applies its writes to {@link #targetShards}. */
    @SuppressWarnings("unchecked") // The arguments are those of Store.write.
    private Store createTarget(Executor eventLoop) {
        Store store = new InMemoryCluster(SHARD_COUNT).connect(eventLoop);
        return Reflection.newProxy(Store.class, (proxy, method, arguments) -> {
            if (!method.getName().equals("write")) return method.invoke(store, arguments);
            var request = (List<WriteOperation>) arguments[1];
            var callback = (Consumer<List<WriteResult>>) arguments[2];
            boolean isProbe = request.get(0)
                    .equals(WriteOperation.createLeaseProbe(request.get(0).shard()));
            boolean isCrash = !isProbe && random.nextInt(100) < crashPercentage;
            List<WriteOperation> applied = request.stream()
                    .filter(operation -> !isCrash || random.nextBoolean())
                    .toList();
            applied.forEach(this::recordWrite);
            maxRequestBytes = Math.max(
                    maxRequestBytes,
                    request.stream()
                            .mapToInt(operation -> operation instanceof WriteOperation.Commit commit
                                    ? commit.mutations().getByteCount()
                                    : 0)
                            .sum());
            store.write(
                    (int) arguments[0],
                    applied,
                    results -> callback.accept(
                            isCrash ? Collections.nCopies(request.size(), new WriteResult.Fenced(CRASH)) : results));
            return null;
        });
    }

    private void recordWrite(WriteOperation operation) {
        ShardModel shard = targetShards.get(operation.shard());
        if (LeaseRules.decideWrite(shard.getLease(), operation).appliesMutations())
            targetMutationCount += countRandomMutations(((WriteOperation.Commit) operation).mutations());
        shard.applyOperation(operation);
    }
}
