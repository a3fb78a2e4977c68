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
    final ReadyIndex index;

    private final FairnessKeyCache lastRounds;

    /** Separates the cache's entries from those of other partitions and tenures. */
    private final long cacheSalt;

    private long currentRound;
    private long lastKeyHash;
    private long lastRound;

    /** The tasks without a round, which were ready before the first fairness key arrived, have one turn per round. */
    boolean isUnrankedTurn;

    FairTasks(QueuePartition partition) {
        index = new ReadyIndex(partition, RowKeys.FAIR_READY);
        lastRounds = partition.partitions.resources.fairnessKeys;
        cacheSalt = Hashing.farmHashFingerprint64()
                .newHasher()
                .putLong(partition.getQueueId())
                .putInt(partition.getShardId())
                .putLong(partition.getStorage().tenure.getTenureEpoch())
                .hash()
                .asLong();
    }

    /** Gives the task its round, and returns whether it is near the front. */
    boolean addTask(TaskRow task) {
        long keyHash = hashKey(task.record.fairnessKey);
        long keyRound = getLastRound(keyHash);
        long round = Math.max(currentRound, keyRound) + 1;
        if (round > lastRound) {
            if (keyHash != lastKeyHash) {
                lastRounds.removeKey(keyHash ^ cacheSalt, keyRound);
                if (lastRound > 0) lastRounds.setLastRound(lastKeyHash ^ cacheSalt, lastRound);
            }
            lastKeyHash = keyHash;
            lastRound = round;
        } else {
            lastRounds.setLastRound(keyHash ^ cacheSalt, round);
        }
        task.record.fairnessRound = round;
        return index.addTask(task.getRankedPointer());
    }

    /** A key whose last task leaves is forgotten, so a cancelled batch does not delay the key's next one. */
    void removeTask(TaskRow task) {
        long keyHash = hashKey(task.record.fairnessKey);
        long round = task.record.fairnessRound;
        if (keyHash == lastKeyHash && round == lastRound) lastRound = 0;
        else lastRounds.removeKey(keyHash ^ cacheSalt, round);
        index.removeTask(IndexEntry.createPosition(round, task.record.taskId));
        task.record.fairnessRound = 0;
    }

    boolean hasBacklog(String fairnessKey, int minRoundCount) {
        return index.countTasks() >= minRoundCount
                && getLastRound(hashKey(fairnessKey.getBytes(UTF_8))) - currentRound >= minRoundCount;
    }

    /** {@code pointer} was taken from {@link #index}. */
    void recordTurn(IndexEntry pointer) {
        if (pointer.dueMillis() <= currentRound) return;
        currentRound = pointer.dueMillis();
        isUnrankedTurn = true;
    }

    void decode(FairTasksRecord record) {
        index.decode(record.getIndex());
        currentRound = record.getIndex().getMinRank();
        lastKeyHash = record.getLastKeyHash();
        lastRound = record.getLastRound();
        isUnrankedTurn = true;
    }

    FairTasksRecord.Builder encode() {
        return FairTasksRecord.newBuilder()
                .setIndex(index.encode())
                .setLastKeyHash(lastKeyHash)
                .setLastRound(lastRound);
    }

    private long getLastRound(long keyHash) {
        return keyHash == lastKeyHash && lastRound > 0 ? lastRound : lastRounds.getLastRound(keyHash ^ cacheSalt);
    }

    private static long hashKey(byte[] fairnessKey) {
        return Hashing.farmHashFingerprint64().hashBytes(fairnessKey).asLong();
    }
}
