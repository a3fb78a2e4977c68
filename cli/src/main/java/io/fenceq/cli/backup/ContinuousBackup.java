package io.fenceq.cli.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.fenceq.core.proto.FormatRecord;
import io.fenceq.core.shard.takeover.RestoredRows;
import io.fenceq.store.LeaseRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the directory that a {@link BackupFollower} writes. It selects its cut once, so the follower may continue meanwhile. */
final class ContinuousBackup extends Backup {
    /** Throws for a row that this release cannot restore. */
    static final BackupReader.Visitor ROW_CHECK = new BackupReader.Visitor() {
        @Override
        public void visitRow(int shard, byte[] key, byte[] value, long expiresAtMillis) {
            RestoredRows.convertValue(key, value);
        }
    };

    /** The cuts of a period without a gap. */
    record CutRange(SegmentHeader.Cut first, SegmentHeader.Cut last) {}

    record Selection(SegmentChain chain, SegmentHeader header) {
        SegmentHeader.Cut getCut() {
            return requireNonNull(header.cut());
        }

        Segment readSegment() throws IOException {
            return chain.readSegment(header.number());
        }
    }

    private final SegmentDirectory directory;
    private final @Nullable Instant until;
    private @Nullable Selection selection;

    ContinuousBackup(Path path, @Nullable Instant until) {
        super(path);
        directory = new SegmentDirectory(path);
        this.until = until;
    }

    @Override
    public int readShardCount() throws IOException {
        return getSelectedCut().shardCount();
    }

    @Override
    Description verifyContent() throws IOException, InterruptedException {
        SegmentHeader header = getSelectedCut();
        long maxEpoch = readSelectedSegments(ROW_CHECK).shards.collectLeases(header.shardCount()).values().stream()
                .mapToLong(LeaseRecord::epoch)
                .max()
                .orElseThrow();
        Instant time = requireNonNull(header.cut()).start();
        return new Description(
                time,
                header.shardCount(),
                maxEpoch,
                header.shardCount() + " shards from the segments " + header.baseNumber() + " to " + header.number()
                        + ", whose last cut is as of " + time);
    }

    @Override
    void readRows(BackupReader.Visitor visitor) throws IOException, InterruptedException {
        SegmentHeader header = getSelectedCut();
        FollowerState state = readSelectedSegments(visitor);
        for (Map.Entry<Integer, LeaseRecord> lease :
                state.shards.collectLeases(header.shardCount()).entrySet())
            visitor.finishShard(
                    lease.getKey(), lease.getValue().epoch(), lease.getValue().shardTimeMillis());
    }

    /** Reads every file, and returns the cuts that can be restored, ordered by their last. It throws if there is none. */
    List<CutRange> verifyAllSegments() throws IOException, InterruptedException {
        Selection last = getSelection();
        List<CutRange> ranges = new ArrayList<>();
        for (SegmentChain chain : directory.listChains()) {
            boolean isSelected = chain.getFile(last.header().number())
                    .equals(last.chain().getFile(last.header().number()));
            long firstNeededNumber = isSelected ? last.header().baseNumber() : Long.MAX_VALUE;
            ranges.addAll(verifyChain(chain, Math.min(chain.getFirstNumber(), firstNeededNumber)));
        }
        ranges.sort(Comparator.comparing(range -> range.last().end()));
        if (ranges.isEmpty()
                || ranges.get(ranges.size() - 1)
                        .last()
                        .end()
                        .isBefore(last.getCut().end())) throw createUnfinishedError(last);
        return ranges;
    }

    private static List<CutRange> verifyChain(SegmentChain chain, long firstNumber)
            throws IOException, InterruptedException {
        List<CutRange> ranges = new ArrayList<>();
        var unfinishedShards = new BitSet();
        boolean isContinued = false;
        for (long number = firstNumber; number <= chain.getLastNumber(); number++) {
            SegmentHeader header = chain.readHeader(number, firstNumber);
            readRows(chain.readSegment(number), ROW_CHECK, unfinishedShards);
            SegmentHeader.Cut cut = header.cut();
            if (header.baseNumber() < firstNumber || !unfinishedShards.isEmpty()) {
                isContinued = false;
            } else if (cut != null) {
                ranges.add(new CutRange(
                        isContinued ? ranges.remove(ranges.size() - 1).first() : cut, cut));
                isContinued = true;
            }
        }
        return ranges;
    }

    @CanIgnoreReturnValue
    SegmentHeader getSelectedCut() throws IOException {
        return getSelection().header();
    }

    Selection getSelection() throws IOException {
        if (selection != null) return selection;
        List<SegmentChain> chains = directory.requireChains();
        directory.checkSingleStore();
        Selection candidate = findLastCut(chains, until);
        SegmentChain chain = candidate != null ? candidate.chain() : chains.get(until == null ? 0 : chains.size() - 1);
        selection = new Selection(chain, selectCut(chain, isBeforeLastCut(chains, until)));
        return selection;
    }

    /** Like {@link SegmentChain#findLastCut}, for all of {@code chains}. */
    static @Nullable Selection findLastCut(List<SegmentChain> chains, @Nullable Instant until) {
        Selection last = null;
        for (SegmentChain chain : chains) {
            SegmentHeader header = chain.findLastCut(until);
            if (header == null) continue;
            var candidate = new Selection(chain, header);
            if (last == null || candidate.getCut().end().isAfter(last.getCut().end())) last = candidate;
        }
        return last;
    }

    static boolean isBeforeLastCut(List<SegmentChain> chains, @Nullable Instant time) {
        Selection last = findLastCut(chains, null);
        return time != null && last != null && time.isBefore(last.getCut().end());
    }

    static IOException createBeyondBackupError(Instant until, Instant lastCutEnd) {
        return new IOException("--until " + until + " is beyond the backup, whose last cut is at " + lastCutEnd);
    }

    /** Searches from the end. A missing or damaged file matters unless an intact cut before it is already too late. */
    private SegmentHeader selectCut(SegmentChain chain, boolean hasLaterCut) throws IOException {
        long firstNumber = chain.getFirstNumber();
        IOException damage = null;
        SegmentHeader.Cut laterCut = null;
        for (long number : Lists.reverse(chain.numbers())) {
            SegmentHeader header;
            try {
                header = chain.readHeader(number, firstNumber);
            } catch (IOException e) {
                damage = e;
                continue;
            }
            SegmentHeader.Cut cut = header.cut();
            if (cut == null) continue;
            // The retention has deleted the base of this cut.
            if (laterCut != null && header.baseNumber() < firstNumber) break;
            if (until != null && cut.end().isAfter(until)) {
                laterCut = cut;
                damage = null;
            } else if (cut.end().equals(until)) {
                return header;
            } else if (damage != null) {
                throw addEarlierCut(damage, cut);
            } else if (until != null && !hasLaterCut) {
                throw createBeyondBackupError(until, cut.end());
            } else {
                return header;
            }
        }
        if (damage != null) throw damage;
        throw new IOException(
                laterCut == null
                        ? getPath()
                                + " has no cut yet, because its first base is not complete, or no broker has used its store"
                        : "--until " + until + " is before the backup, whose first cut is at " + laterCut.end());
    }

    /** Reads the segments from the selected cut's base, and returns the state of the last. */
    private FollowerState readSelectedSegments(BackupReader.Visitor visitor) throws IOException, InterruptedException {
        Selection last = getSelection();
        long firstNumber = last.header().baseNumber();
        var unfinishedShards = new BitSet();
        SegmentHeader.Cut intactCut = null;
        for (long number = firstNumber; ; number++) {
            Segment segment;
            try {
                last.chain().readHeader(number, firstNumber);
                segment = last.chain().readSegment(number);
            } catch (IOException e) {
                throw intactCut == null ? e : addEarlierCut(e, intactCut);
            }
            readRows(segment, visitor, unfinishedShards);
            if (segment.header().cut() != null) intactCut = segment.header().cut();
            if (number < last.header().number()) continue;
            if (!unfinishedShards.isEmpty()) throw createUnfinishedError(last);
            return segment.state();
        }
    }

    private static IOException addEarlierCut(IOException damage, SegmentHeader.Cut cut) {
        return new IOException(damage.getMessage() + ". The cut before that file needs --until " + cut.end(), damage);
    }

    private static void readRows(Segment segment, BackupReader.Visitor visitor, BitSet unfinishedShards)
            throws IOException, InterruptedException {
        segment.readRows(visitor);
        for (Segment.ShardMutations record : segment.records()) {
            FormatRecord format = SourceFormats.findLastRow(record.mutations());
            if (format != null) unfinishedShards.set(record.shard(), RestoredRows.isUnfinished(format));
        }
    }

    /** Only a follower of 0.5.0 has written such cuts. */
    private static IOException createUnfinishedError(Selection cut) {
        return new IOException("at the cut as of " + cut.getCut().start()
                + ", the store was a standby, or its restore had not finished");
    }
}
