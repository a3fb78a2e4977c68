package io.fenceq.cli.backup;

import com.google.common.primitives.Ints;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Mutations;
import io.fenceq.store.Seals;
import io.fenceq.store.ShardLocation;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.stream.LogPosition;
import io.fenceq.store.stream.RowPage;
import io.fenceq.store.stream.ShardStream;
import io.fenceq.store.stream.StreamGapException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a continuous backup: one sequence of {@link Segment}s with every commit of every shard. A <i>base</i> is a pass over all rows,
 * whose pages lie between those commits. So the segments from the beginning of a complete base reproduce the store at any later cut.
 *
 * <p>A step throws {@link IOException} if the store does not answer, and can then be repeated. It throws {@link UncheckedIOException} if the
 * directory fails, after which only a new follower can continue. See journal/continuous-backup.md.
 */
final class BackupFollower {
    /**
     * @param retention how far back a restore must remain possible
     * @param segmentBytes the mutations at which a segment ends without a cut
     * @param minCommitBytesPerBase keeps a small store from being copied all the time
     */
    record Limits(Duration retention, int segmentBytes, long minCommitBytesPerBase) {
        static Limits createDefaults(Duration retention) {
            return new Limits(retention, 16 << 20, 256 << 20);
        }
    }

    /** Times are in Unix milliseconds, or 0. */
    record Status(long lastCutMillis, long lastGapMillis, boolean isCopyingBase) {}

    private interface Step {
        boolean runStep() throws IOException, InterruptedException;
    }

    /** A base begins once the commits since the previous one are this multiple of its rows, which bounds the time of a restore. */
    private static final int COMMIT_BYTES_PER_ROW_BYTE = 2;

    private static final int MAX_SHARDS_PER_READ = 64;

    /** Each cut gets new probes, but not each failed attempt. */
    private static final long PROBE_INTERVAL_MILLIS = 1_000;

    private final ShardStream stream;
    private final SegmentDirectory directory;
    private final Limits limits;
    private final InstantSource clock;
    private final Consumer<String> reporter;
    private final int shardCount;
    private final List<Segment.ShardMutations> records = new ArrayList<>();
    private final NavigableMap<Long, Instant> firstCutEndsByBaseNumber = new TreeMap<>();
    private final long followerId;

    /** The ID under which the store keeps commits: that of the directory's last file, so that a restart finds the hold. */
    private long holderId;

    /** The files of earlier processes that the next cut needs, and that this one has not read yet, by their numbers. */
    private final NavigableMap<Long, Path> unverifiedFilesByNumber = new TreeMap<>();

    /** The last file that is known to be missing or damaged, or 0. Only the cuts of a later base can be restored. */
    private long damagedNumber;

    /** The store's leases from before the next cut, against which the replayed ones are checked. */
    private Map<ShardLocation, LeaseRecord> probedLeases = Map.of();

    private long probeMillis;
    private boolean hasReportedUnfinishedRestore;
    private FollowerState state;
    private long recordBytes;
    private int shardsPerRead = 1;
    private long nextNumber = 1;
    private long previousChecksum;

    /** {@link SegmentHeader#baseNumber}. */
    private long completeBaseNumber;

    /** The base of the last reported cut. */
    private long reportedBaseNumber;

    private long lastCutMillis;
    private volatile Status status = new Status(0, 0, true);

    /** Continues the backup in {@code directory}, if it has one. The caller must exclude other followers. */
    BackupFollower(
            ShardStream stream,
            SegmentDirectory directory,
            Limits limits,
            InstantSource clock,
            Consumer<String> reporter)
            throws IOException {
        this.stream = stream;
        this.directory = directory;
        this.limits = limits;
        this.clock = clock;
        this.reporter = reporter;
        shardCount = stream.getLayout().getShardCount();
        state = new FollowerState(stream.getLayout().clusterId());
        List<SegmentChain> chains = directory.listChains();
        if (chains.isEmpty()) {
            followerId = SegmentDirectory.createFollowerId(0, clock.millis());
            holderId = followerId;
            previousChecksum = followerId;
            startBase();
        } else {
            loadState(chains.get(0));
            followerId = SegmentDirectory.createFollowerId(holderId, clock.millis());
            if (holderId == SegmentDirectory.UNNAMED_FOLLOWER_ID) holderId = followerId;
        }
        // On a full disk, no cut could be written first.
        if (lastCutMillis > 0)
            deleteUnneededSegments(Instant.ofEpochMilli(lastCutMillis).minus(limits.retention()));
        retainCommits();
        publishStatus();
    }

    /** Any thread may call it. */
    Status getStatus() {
        return status;
    }

    /** Returns whether a cut only needs the leaders' answers. */
    boolean isReadyForCut() {
        return hasCompleteBase() && state.hasClusterRows();
    }

    private boolean hasCompleteBase() {
        return completeBaseNumber > 0;
    }

    /** Reads the next pages of the current base, and the commits before them. Returns false if no base is being copied. */
    boolean copyRows() throws IOException, InterruptedException {
        return isCopyingBase() && runOrRestart(this::readRows);
    }

    /** Reads one page of commits of each group, and returns whether any has more. */
    boolean readCommits() throws IOException, InterruptedException {
        return runOrRestart(() -> state.shards.readNextPages(stream, this::addCommits));
    }

    /** Checks one file that an earlier process has written, and begins a new base if it is damaged. Returns false if none is left. */
    boolean verifyNextFile() {
        unverifiedFilesByNumber.headMap(completeBaseNumber).clear();
        Map.Entry<Long, Path> file = unverifiedFilesByNumber.pollLastEntry();
        if (file == null) return false;
        try {
            var unused = Segment.readFile(file.getValue());
        } catch (IOException e) {
            replaceDamagedBase(file.getKey(), e);
        }
        return true;
    }

    /**
     * Ends the segment with a cut. Returns false, and does not end it, without a complete base, before the store's first use, during a restore into it, or if
     * the store gives no cut now.
     */
    boolean writeCut() throws IOException, InterruptedException {
        if (!hasCompleteBase()) return false;
        if (!state.hasClusterRows()) {
            if (!hasReportedUnfinishedRestore)
                reporter.accept(
                        "The store is new or a standby, or its restore has not finished. Cuts follow once it has a cluster.");
            hasReportedUnfinishedRestore = true;
            applyRetention(clock.instant());
            return false;
        }
        long startMillis = clock.millis();
        if (Math.abs(startMillis - probeMillis) >= PROBE_INTERVAL_MILLIS) {
            probedLeases = stream.probeLeases();
            probeMillis = startMillis;
        }
        Optional<List<LogPosition>> positions = stream.takeCut();
        if (positions.isEmpty()) return false;
        Instant end = Instant.ofEpochMilli(clock.millis() + 1);
        return runOrRestart(() -> {
            if (!state.shards.readThroughCut(stream, positions.orElseThrow(), this::addCommits)) return false;
            state.shards.checkLeases(probedLeases, shardCount);
            if (!state.hasClusterRows()) return false;
            var cut = new SegmentHeader.Cut(Instant.ofEpochMilli(Math.min(startMillis, state.endOfHistoryMillis)), end);
            writeSegment(cut);
            finishCut(cut);
            return true;
        });
    }

    /** Ends the segment without a cut, so that the store can drop the commits that have been read. */
    void saveProgress() {
        writeSegment(null);
    }

    private void loadState(SegmentChain chain) throws IOException {
        long lastNumber = chain.getLastNumber();
        Segment.Summary last = chain.readSummary(lastNumber);
        FollowerState saved = chain.readSegment(lastNumber).state();
        if (saved.clusterId != state.clusterId)
            throw new IOException(directory.path() + " has the backup of another store; use a new directory");
        state = saved;
        holderId = chain.getFollowerId(lastNumber);
        nextNumber = lastNumber + 1;
        previousChecksum = last.checksum();
        completeBaseNumber = last.header().baseNumber();
        reporter.accept("Continuing after segment " + lastNumber + ".");

        long firstNeededNumber = hasCompleteBase() ? completeBaseNumber : state.baseNumber;
        long lowestNumber = Math.min(chain.getFirstNumber(), firstNeededNumber);
        for (long number = lastNumber; number >= lowestNumber; number--) {
            SegmentHeader header;
            try {
                header = chain.readHeader(number, number < firstNeededNumber ? lowestNumber : firstNeededNumber);
            } catch (IOException e) {
                if (number >= firstNeededNumber) replaceDamagedBase(number, e);
                return;
            }
            if (number >= firstNeededNumber) unverifiedFilesByNumber.put(number, chain.getFile(number));
            SegmentHeader.Cut cut = header.cut();
            if (cut == null) continue;
            firstCutEndsByBaseNumber.put(header.baseNumber(), cut.end());
            lastCutMillis = Math.max(lastCutMillis, cut.start().toEpochMilli());
            reportedBaseNumber = Math.max(reportedBaseNumber, header.baseNumber());
        }
    }

    /** The commits continue, because a standby may have applied the file before its damage. */
    private void replaceDamagedBase(long number, IOException damage) {
        reporter.accept("Gap: " + damage.getMessage()
                + ". No restore is possible to a time between that file and the end of a new base.");
        damagedNumber = number;
        unverifiedFilesByNumber.clear();
        lastCutMillis = 0;
        state.lastGapMillis = clock.millis();
        if (state.baseNumber <= number) startBase();
        publishStatus();
    }

    private boolean runOrRestart(Step step) throws IOException, InterruptedException {
        try {
            return step.runStep();
        } catch (StreamGapException e) {
            restartAfterGap(String.valueOf(e.getMessage()));
            return false;
        } finally {
            publishStatus();
        }
    }

    private void restartAfterGap(String reason) {
        reporter.accept("Gap: " + reason
                + ". No restore is possible to a time between the last cut and the end of a new base.");
        records.clear();
        recordBytes = 0;
        completeBaseNumber = 0;
        state.shards.entries.clear();
        state.unfinishedShards.clear();
        state.isStoreUsed = false;
        state.endOfHistoryMillis = Long.MAX_VALUE;
        unverifiedFilesByNumber.clear();
        state.lastGapMillis = clock.millis();
        startBase();
        // This segment has no base, which shows the gap to readers.
        writeSegment(null);
    }

    private void startBase() {
        state.startBase(nextNumber, clock.millis());
        reporter.accept("A base begins in segment " + nextNumber + ".");
    }

    private boolean isCopyingBase() {
        return state.nextShard < shardCount;
    }

    private boolean readRows() throws IOException, InterruptedException {
        if (state.cursor.length > 0 || !readFirstPages()) readNextPage();
        return true;
    }

    /**
     * Reads several shards at once while they are small, because a distant follower would take minutes for one round trip each. Returns
     * whether it has added a page.
     */
    private boolean readFirstPages() throws IOException, InterruptedException {
        StoreLayout layout = stream.readLayout();
        Map<Integer, List<ShardLocation>> locationsByGroup = IntStream.range(
                        state.nextShard, Math.min(shardCount, state.nextShard + shardsPerRead))
                .mapToObj(shard -> locateShard(shard, layout))
                .collect(Collectors.groupingBy(ShardLocation::group));
        NavigableMap<ShardLocation, RowPage> pagesByLocation =
                new TreeMap<>(Comparator.comparingInt(location -> location.slot() % shardCount));
        for (List<ShardLocation> locations : locationsByGroup.values()) {
            List<RowPage> pages = stream.readFirstPages(
                    locations, state.shards.getLastIndex(locations.get(0).group()));
            for (int index = 0; index < pages.size(); index++)
                pagesByLocation.put(locations.get(index), pages.get(index));
        }
        long byteCount = pagesByLocation.values().stream()
                .mapToLong(page -> page.rows().getByteCount())
                .sum();
        boolean areSmall = byteCount < ShardStream.PAGE_BYTES
                && pagesByLocation.values().stream().allMatch(RowPage::isLast);
        shardsPerRead = Ints.constrainToRange(areSmall ? 2 * shardsPerRead : shardsPerRead / 2, 1, MAX_SHARDS_PER_READ);
        boolean hasAddedPage = false;
        for (Map.Entry<ShardLocation, RowPage> page : pagesByLocation.entrySet()) {
            // An earlier shard has further pages, or has a page of a later state.
            if (page.getKey().slot() % shardCount != state.nextShard || !addPage(page.getKey(), page.getValue())) break;
            hasAddedPage = true;
        }
        return hasAddedPage;
    }

    /** Reads the page at the cursor from wherever the shard is now. */
    private void readNextPage() throws IOException, InterruptedException {
        int shard = state.nextShard;
        ShardLocation location = locateShard(shard, stream.getLayout());
        long minIndex = 0;
        while (true) {
            minIndex = Math.max(minIndex, state.shards.getLastIndex(location.group()));
            RowPage page = stream.readRows(location, state.cursor, minIndex);
            if (addPage(location, page)) return;
            ShardLocation followed = state.shards.findLocation(shard, shardCount);
            location = followed != null ? followed : Seals.findTarget(page.lease());
            if (location == null) throw new IOException("a recovery has dropped the copy of shard " + shard);
            minIndex = stream.readEndPosition(location.group()).index();
        }
    }

    private ShardLocation locateShard(int shard, StoreLayout layout) {
        return Objects.requireNonNullElse(state.shards.findLocation(shard, shardCount), layout.getLocation(shard));
    }

    /** Adds the commits before {@code page}, and then the page unless it is outdated. Returns whether it has added the page. */
    private boolean addPage(ShardLocation location, RowPage page) throws IOException, InterruptedException {
        if (page.log().index() < state.shards.getLastIndex(location.group())) return false;
        state.shards.readThrough(stream, location.group(), page.log(), this::addCommits);
        int shard = state.nextShard;
        if (!state.shards.addShard(location, page, state.shards.findLocation(shard, shardCount))) return false;
        state.rowBytes += addRecord(shard, page.rows());
        state.cursor = page.nextCursor();
        if (page.isLast()) state.nextShard++;
        if (!isCopyingBase()) {
            completeBaseNumber = state.baseNumber;
            reporter.accept("The base from segment " + state.baseNumber + " is complete, with " + state.rowBytes
                    + " bytes of rows.");
        }
        writeSegmentIfFull();
        return true;
    }

    private void addCommits(List<WriteOperation.Commit> commits) {
        for (WriteOperation.Commit commit : commits)
            state.commitBytes += addRecord(commit.shard() % shardCount, commit.mutations());
        writeSegmentIfFull();
    }

    /** Returns the size of {@code mutations}. */
    private int addRecord(int shard, Mutations mutations) {
        if (mutations.getByteCount() > 0) records.add(new Segment.ShardMutations(shard, mutations));
        state.recordFormat(shard, mutations);
        recordBytes += mutations.getByteCount();
        return mutations.getByteCount();
    }

    private void writeSegmentIfFull() {
        if (recordBytes >= limits.segmentBytes()) writeSegment(null);
    }

    private void writeSegment(SegmentHeader.@Nullable Cut cut) {
        var header = new SegmentHeader(nextNumber, previousChecksum, shardCount, completeBaseNumber, cut);
        try {
            previousChecksum = directory
                    .writeSegment(new Segment(header, state, records), followerId)
                    .checksum();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + directory.getFile(nextNumber, followerId), e);
        }
        nextNumber++;
        records.clear();
        recordBytes = 0;
        long previousHolderId = holderId;
        holderId = followerId;
        retainCommits();
        if (previousHolderId != holderId) {
            for (int group : stream.getLayout().listGroups())
                stream.retainCommits(ShardStream.createBackupReaderId(previousHolderId), group, ShardStream.END_OF_LOG);
        }
    }

    private void finishCut(SegmentHeader.Cut cut) {
        if (completeBaseNumber > damagedNumber) {
            lastCutMillis = cut.start().toEpochMilli();
            if (reportedBaseNumber != completeBaseNumber)
                reporter.accept(
                        "The base from segment " + completeBaseNumber + " has its first cut, at " + cut.end() + ".");
            reportedBaseNumber = completeBaseNumber;
        }
        applyRetention(cut.end());
    }

    /** Also runs while the store allows no cut, so that the directory of a standby's follower does not grow without limit. */
    private void applyRetention(Instant now) {
        firstCutEndsByBaseNumber.putIfAbsent(completeBaseNumber, now);
        Instant oldestNeeded = now.minus(limits.retention());
        deleteUnneededSegments(oldestNeeded);
        boolean hasManyCommits = state.commitBytes
                >= Math.max(limits.minCommitBytesPerBase(), COMMIT_BYTES_PER_ROW_BYTE * state.rowBytes);
        if (!isCopyingBase() && (hasManyCommits || state.baseStartMillis < oldestNeeded.toEpochMilli())) startBase();
    }

    /** Keeps the latest base that has a cut at or before {@code oldestNeeded}, and everything after its beginning. */
    private void deleteUnneededSegments(Instant oldestNeeded) {
        long firstKeptNumber = firstCutEndsByBaseNumber.firstKey();
        for (Map.Entry<Long, Instant> base : firstCutEndsByBaseNumber.entrySet()) {
            if (!base.getValue().isAfter(oldestNeeded)) firstKeptNumber = base.getKey();
        }
        if (firstKeptNumber == firstCutEndsByBaseNumber.firstKey()) return;
        try {
            directory.deleteSegmentsBefore(firstKeptNumber);
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "cannot delete the segments before " + firstKeptNumber + " in " + directory.path(), e);
        }
        firstCutEndsByBaseNumber.headMap(firstKeptNumber).clear();
    }

    /** Requires that the positions are durable. It ends the holds of the other groups, for which the removal of a replica set waits. */
    private void retainCommits() {
        Set<Integer> groups = new HashSet<>(stream.getLayout().listGroups());
        groups.addAll(state.shards.listGroups());
        for (int group : groups) {
            List<FollowedShards.Entry> entries = state.shards.listEntries(group);
            stream.retainCommits(
                    ShardStream.createBackupReaderId(holderId),
                    group,
                    entries.isEmpty() ? ShardStream.END_OF_LOG : entries.get(0).getIndex());
        }
    }

    private void publishStatus() {
        status = new Status(lastCutMillis, state.lastGapMillis, isCopyingBase());
    }
}
