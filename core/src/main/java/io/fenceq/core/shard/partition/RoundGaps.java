package io.fenceq.core.shard.partition;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import io.fenceq.core.format.IndexEntry;
import io.fenceq.core.format.RecordCopies;
import io.fenceq.core.proto.FairTasksRecord;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.core.shard.storage.PagedIndex;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives a fairness key its turns although some of its tasks have left the rounds early. As the current round nears a {@link
 * RoundGap}, a scan moves the key's later tasks into it, a page at a time and in their order. See journal/fairness-keys.md.
 */
final class RoundGaps {
    /** A key loses the turns of a shorter gap, because closing it writes each of the key's later tasks again. */
    static final int MIN_ROUND_COUNT = 4;

    private static final int READ_AHEAD_ROUNDS = 64;
    private static final int MAX_GAP_COUNT = 1_024;

    /** Each commit of the partition writes them. */
    private static final int MAX_STORED_GAP_COUNT = 16;

    private final FairTasks fairTasks;
    private final Map<Long, RoundGap> gapsByKeyHash = new LinkedHashMap<>();
    private boolean isScanning;

    RoundGaps(FairTasks fairTasks) {
        this.fairTasks = fairTasks;
    }

    /** The key has lost its task in {@code round}, which is after the current one. */
    void addRound(long keyHash, long round) {
        RoundGap gap = gapsByKeyHash.computeIfAbsent(keyHash, key -> new RoundGap(round, 0, round));
        gap.addRound(round);
        long lastRound = fairTasks.getLastRound(keyHash);
        if (lastRound >= round && gap.roundCount > lastRound - gap.firstRound) {
            removeGap(keyHash, gap);
        } else if (lastRound == round) {
            gap.roundCount--;
            fairTasks.lowerLastRound(keyHash, round - 1);
        } else if (gapsByKeyHash.size() > MAX_GAP_COUNT) {
            gapsByKeyHash.remove(keyHash);
            fairTasks.lowerLastRound(keyHash, 0);
        } else if (isDue(gap)) {
            scanIfDue();
        }
    }

    void recordNewTask(long keyHash, long round) {
        RoundGap gap = gapsByKeyHash.isEmpty() ? null : gapsByKeyHash.get(keyHash);
        if (gap != null && round < gap.unscannedPosition.dueMillis())
            gap.unscannedPosition = IndexEntry.createPosition(round, 0);
    }

    void onRoundStarted() {
        if (gapsByKeyHash.isEmpty()) return;
        gapsByKeyHash.values().removeIf(gap -> gap.removeRounds(fairTasks.getCurrentRound()));
        scanIfDue();
    }

    void clear() {
        gapsByKeyHash.clear();
    }

    void decode(FairTasksRecord record) {
        for (FairTasksRecord.Gap gap : record.getGapsList())
            gapsByKeyHash.put(
                    gap.getKeyHash(), new RoundGap(gap.getFirstRound(), gap.getRoundCount(), gap.getScanRound()));
        gapsByKeyHash.values().removeIf(gap -> gap.removeRounds(fairTasks.getCurrentRound()));
    }

    void encode(FairTasksRecord.Builder record) {
        if (gapsByKeyHash.isEmpty()) return;
        gapsByKeyHash.entrySet().stream()
                .collect(
                        Comparators.greatest(MAX_STORED_GAP_COUNT, comparingLong(entry -> entry.getValue().roundCount)))
                .forEach(entry -> record.addGapsBuilder()
                        .setKeyHash(entry.getKey())
                        .setFirstRound(entry.getValue().firstRound)
                        .setRoundCount(entry.getValue().roundCount)
                        .setScanRound(entry.getValue().scanPosition.dueMillis()));
    }

    private boolean isDue(RoundGap gap) {
        return gap.roundCount >= MIN_ROUND_COUNT && gap.firstRound <= fairTasks.getCurrentRound() + READ_AHEAD_ROUNDS;
    }

    /** Serves the earliest gap, and with it all others that continue in the same page. */
    private void scanIfDue() {
        if (isScanning || !fairTasks.index.canScan()) return;
        Map<Long, RoundGap> dueGaps = new LinkedHashMap<>(Maps.filterValues(gapsByKeyHash, this::isDue));
        if (dueGaps.isEmpty()) return;
        isScanning = true;
        dueGaps.values().forEach(gap -> gap.unscannedPosition = PagedIndex.END);
        IndexEntry position = Collections.min(dueGaps.values(), comparingLong(gap -> gap.firstRound)).scanPosition;
        fairTasks.index.scanPage(
                position,
                pointer -> !RecordCopies.hasCopy(pointer) || dueGaps.containsKey(hashKeyOfCopy(pointer)),
                /* includesKeys= */ false,
                (tasks, nextPosition) -> {
                    dueGaps.entrySet()
                            .removeIf(entry -> !entry.getValue().equals(gapsByKeyHash.get(entry.getKey()))
                                    || IndexEntry.comparePositions(entry.getValue().scanPosition, position) < 0
                                    || IndexEntry.comparePositions(entry.getValue().scanPosition, nextPosition) >= 0);
                    moveTasks(dueGaps, tasks, nextPosition);
                    isScanning = false;
                    scanIfDue();
                });
    }

    private void moveTasks(Map<Long, RoundGap> gaps, List<TaskRow> tasks, IndexEntry nextPosition) {
        for (TaskRow task : tasks) {
            RoundGap gap = gaps.get(FairTasks.hashKey(task.record.fairnessKey));
            if (gap == null || task.record.fairnessRound < gap.firstRound) continue;
            if (task.record.fairnessRound > gap.firstRound) fairTasks.moveTask(task, gap.firstRound);
            gap.firstRound++;
        }
        gaps.forEach((keyHash, gap) -> {
            gap.scanPosition =
                    requireNonNull(Comparators.min(nextPosition, gap.unscannedPosition, IndexEntry::comparePositions));
            long lastRound = fairTasks.getLastRound(keyHash);
            // The last round of a forgotten key is too low.
            boolean isPastKey = lastRound >= gap.firstRound && gap.scanPosition.dueMillis() > lastRound;
            if (isPastKey || gap.scanPosition.equals(PagedIndex.END)) removeGap(keyHash, gap);
        });
    }

    /** The key has no task after the start of {@code gap}. */
    private void removeGap(long keyHash, RoundGap gap) {
        gapsByKeyHash.remove(keyHash);
        fairTasks.lowerLastRound(keyHash, gap.firstRound - 1);
    }

    private static long hashKeyOfCopy(IndexEntry pointer) {
        return FairTasks.hashKey(
                RecordCopies.restoreReadyRecord(pointer).getFairnessKeyBytes().toByteArray());
    }
}
