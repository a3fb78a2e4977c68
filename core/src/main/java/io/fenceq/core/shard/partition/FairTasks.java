package io.fenceq.core.shard.partition;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.fenceq.core.format.IndexEntry;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.proto.FairTasksRecord;
import io.fenceq.core.shard.row.TaskRow;

/**
 * The ready tasks of one partition that take turns by fairness key. A task gets a round when it becomes ready: the one after the
 * current round, or after the last round of its key if that is later. So the index has the order of the turns, in memory and in
 * the store alike. See journal/fairness-keys.md.
 *
 * <p>Invariant: no task joins the current round or an earlier one, so every round ends, however many new keys arrive.
 */
final class FairTasks {
    private static final long EMPTY_KEY_HASH = hashKey(new byte[0]);

    final ReadyIndex index;
    final UnrankedTasks unrankedTasks;

    private final QueuePartition partition;
    private final RoundGaps gaps = new RoundGaps(this);
    private final FairnessKeyCache lastRounds;

    /** Separates the cache's entries from those of other partitions and tenures. */
    private final long cacheSalt;

    private long currentRound;
    private long lastKeyHash;
    private long lastRound;

    /** No key has had a later round. */
    private long maxRound;

    // The earliest ready times among the leases of the current round, and of the one before it.
    private long minReadyMillis = Long.MAX_VALUE;
    private long previousMinReadyMillis = Long.MAX_VALUE;

    FairTasks(QueuePartition partition, ReadyIndex allTasks) {
        this.partition = partition;
        index = new ReadyIndex(partition, RowKeys.FAIR_READY);
        unrankedTasks = new UnrankedTasks(partition, allTasks, this);
        lastRounds = partition.partitions.resources.fairnessKeys;
        cacheSalt = Hashing.farmHashFingerprint64()
                .newHasher()
                .putLong(partition.getQueueId())
                .putInt(partition.getShardId())
                .putLong(partition.getStorage().tenure.getTenureEpoch())
                .hash()
                .asLong();
    }

    long getCurrentRound() {
        return currentRound;
    }

    /** Gives the task its key's next round, and returns whether it is near the front. */
    boolean appendTask(TaskRow task, long unrankedCount) {
        long keyHash = hashKey(task.record.fairnessKey);
        long minRound = keyHash == EMPTY_KEY_HASH ? unrankedTasks.getLastRound(unrankedCount) : currentRound;
        return addTask(task, keyHash, Math.max(minRound, getLastRound(keyHash)) + 1);
    }

    /** Gives an unranked task the {@code round} that belongs to it. */
    void rankTask(TaskRow task, long round) {
        task.isInIndexWindow = addTask(task, EMPTY_KEY_HASH, round);
    }

    private boolean addTask(TaskRow task, long keyHash, long round) {
        long keyRound = getLastRound(keyHash);
        if (round > lastRound) {
            if (keyHash != lastKeyHash) {
                lastRounds.removeKey(keyHash ^ cacheSalt, keyRound);
                if (lastRound > 0) lastRounds.setLastRound(lastKeyHash ^ cacheSalt, lastRound);
            }
            lastKeyHash = keyHash;
            lastRound = round;
        } else if (round > keyRound) {
            lastRounds.setLastRound(keyHash ^ cacheSalt, round);
        }
        maxRound = Math.max(maxRound, round);
        gaps.recordNewTask(keyHash, round);
        task.record.fairnessRound = round;
        return index.addTask(task.getRankedPointer());
    }

    /** Moves a task to an earlier {@code round}, which is after the current one. */
    void moveTask(TaskRow task, long round) {
        task.markChanged();
        partition.markChanged();
        index.removeTask(task.getRankedPointer());
        task.record.fairnessRound = round;
        task.isInIndexWindow = index.addTask(task.getRankedPointer());
    }

    void removeTask(TaskRow task) {
        long keyHash = hashKey(task.record.fairnessKey);
        long round = task.record.fairnessRound;
        index.removeTask(IndexEntry.createPosition(round, task.record.taskId));
        task.record.fairnessRound = 0;
        if (round > currentRound) gaps.addRound(keyHash, round);
        else if (round == getLastRound(keyHash)) lowerLastRound(keyHash, 0);
        if (index.countTasks() > 0) return;
        // Whatever the cache still has is then in the past.
        currentRound = Math.max(currentRound, maxRound);
        gaps.clear();
        minReadyMillis = Long.MAX_VALUE;
        previousMinReadyMillis = Long.MAX_VALUE;
    }

    /** One of {@code unrankedCount} unranked tasks leaves without a turn, so the last of their rounds becomes vacant. */
    void removeUnrankedTask(long unrankedCount) {
        long round = unrankedTasks.getLastRound(unrankedCount);
        if (round < getLastRound(EMPTY_KEY_HASH)) gaps.addRound(EMPTY_KEY_HASH, round);
    }

    /** The key has no task after {@code round}. It is forgotten if it has none after the current one. */
    void lowerLastRound(long keyHash, long round) {
        long keyRound = getLastRound(keyHash);
        if (keyHash == EMPTY_KEY_HASH) unrankedTasks.lowerLastRound(Math.max(round, currentRound));
        if (keyRound <= round) return;
        if (keyHash == lastKeyHash && lastRound > 0) lastRound = round > currentRound ? round : 0;
        else if (round > currentRound) lastRounds.setLastRound(keyHash ^ cacheSalt, round);
        else lastRounds.removeKey(keyHash ^ cacheSalt, keyRound);
    }

    boolean hasBacklog(String fairnessKey, int minRoundCount) {
        return index.countTasks() >= minRoundCount
                && getLastRound(hashKey(fairnessKey.getBytes(UTF_8))) - currentRound >= minRoundCount;
    }

    /** A task of {@code round} has its turn. */
    void advanceRound(long round) {
        if (round <= currentRound) return;
        currentRound = round;
        previousMinReadyMillis = minReadyMillis;
        minReadyMillis = Long.MAX_VALUE;
        gaps.onRoundStarted();
    }

    /** Records a lease of the current round. Returns the ready time of the key with the oldest backlog, which has a lease in each round. */
    long recordReadyTime(long readyMillis) {
        minReadyMillis = Math.min(minReadyMillis, readyMillis);
        return Math.min(minReadyMillis, previousMinReadyMillis);
    }

    void decode(FairTasksRecord record) {
        index.decode(record.getIndex());
        currentRound = record.getCurrentRound();
        if (index.countTasks() > 0) {
            long minRound = record.getIndex().getMinRank();
            currentRound = record.hasCurrentRound() ? Math.min(minRound, currentRound + 1) : minRound;
        }
        lastKeyHash = record.getLastKeyHash();
        lastRound = record.getLastRound();
        maxRound = lastRound;
        gaps.decode(record);
    }

    FairTasksRecord.Builder encode() {
        FairTasksRecord.Builder record = FairTasksRecord.newBuilder().setCurrentRound(currentRound);
        if (index.countTasks() == 0) return record;
        gaps.encode(record);
        return record.setIndex(index.encode()).setLastKeyHash(lastKeyHash).setLastRound(lastRound);
    }

    /** Returns 0 for a key that is forgotten or has no task. */
    long getLastRound(long keyHash) {
        return keyHash == lastKeyHash && lastRound > 0 ? lastRound : lastRounds.getLastRound(keyHash ^ cacheSalt);
    }

    static long hashKey(byte[] fairnessKey) {
        return Hashing.farmHashFingerprint64().hashBytes(fairnessKey).asLong();
    }
}
