package io.fenceq.cli.backup;

import io.fenceq.core.proto.FormatRecord;
import io.fenceq.core.shard.takeover.RestoredRows;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the files that follow the position of a {@link Standby}, and checks that it can apply them. It changes nothing. */
final class StandbyScan {
    private final Standby standby;
    private final SegmentChain chain;
    private final List<FormatRecord> formatsByShard = new ArrayList<>();
    private long verifiedNumber;
    private long verifiedChecksum;

    StandbyScan(Standby standby, SegmentChain chain) {
        this.standby = standby;
        this.chain = chain;
        for (int shard = 0; shard < standby.getShardCount(); shard++)
            formatsByShard.add(standby.getSourceFormat(shard));
        verifiedNumber = standby.getProgress().getFinishedNumber();
        verifiedChecksum = standby.getProgress().getFinishedChecksum();
    }

    /**
     * Advances to the next cut that the standby can reach. Returns null if the chain has none that has ended by {@code until}. Throws if a
     * file before it is missing or damaged, or does not continue the standby.
     */
    @Nullable
    SegmentHeader verifyNextCut(@Nullable Instant until) throws IOException, InterruptedException {
        long minCutNumber = standby.getMinCutNumber();
        // The headers come first, so that the files of a cut that is still being written are not read again and again.
        for (long number = verifiedNumber + 1; number <= chain.getLastNumber(); number++) {
            SegmentHeader header = chain.readHeader(number, verifiedNumber + 1);
            SegmentHeader.Cut cut = header.cut();
            if (cut == null || number < minCutNumber) continue;
            if (until != null && cut.end().isAfter(until)) return null;
            while (verifiedNumber < number) verifyNextSegment();
            if (formatsByShard.stream().noneMatch(RestoredRows::isUnfinished)) return header;
        }
        return null;
    }

    /** Returns the Unix time of the last seal after the verified files, or {@link Long#MAX_VALUE} if a shard has none. */
    long getLastSealMillis() {
        return formatsByShard.stream()
                .mapToLong(SourceFormats::getEndOfHistoryMillis)
                .max()
                .orElseThrow();
    }

    private void verifyNextSegment() throws IOException, InterruptedException {
        Segment.Summary summary = chain.readSummary(verifiedNumber + 1);
        standby.checkContinuation(chain, summary, verifiedChecksum);
        Segment segment = chain.readSegment(verifiedNumber + 1);
        segment.readRows(ContinuousBackup.ROW_CHECK);
        for (Segment.ShardMutations record : segment.records()) {
            FormatRecord format = SourceFormats.findLastRow(record.mutations());
            if (format != null) formatsByShard.set(record.shard(), format);
        }
        verifiedNumber++;
        verifiedChecksum = summary.checksum();
    }
}
