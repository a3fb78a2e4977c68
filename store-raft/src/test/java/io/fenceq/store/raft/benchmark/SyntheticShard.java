package io.fenceq.store.raft.benchmark;

import static com.google.common.base.Preconditions.checkArgument;
import static io.fenceq.store.Mutations.NEVER_EXPIRES;

import io.fenceq.store.Mutations;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.WriteOperation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/** The commits of one shard of {@code peer-wide}: four mutations per task, with the sizes and varying fields of real ones. */
final class SyntheticShard {
    private static final long OWNER = 7;
    private static final long EXPIRY_MILLIS = TimeUnit.DAYS.toMillis(7);
    private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

    /** The false positives of an owner's filter of task keys. */
    private static final int TASKS_PER_READ = 250;

    // The value of a combined row.
    private static final int PAYLOAD_OFFSET = 187;
    private static final int PAYLOAD_BYTES = 256;

    /** The rows with the hashes of retired keys are overwritten in a cycle. */
    private static final int HASH_ROW_COUNT = 256;

    private final int shard;
    private final SplittableRandom random;
    private final Mutations.Builder mutations = new Mutations.Builder();
    private final byte[] constantFields = new byte[PAYLOAD_OFFSET];
    private final ByteBuffer value = ByteBuffer.allocate(PAYLOAD_OFFSET + PAYLOAD_BYTES);
    private long sequence;
    private long enqueuedCount;
    private long completedCount;

    SyntheticShard(int shard) {
        this.shard = shard;
        random = new SplittableRandom(shard);
        new SplittableRandom(0).nextBytes(constantFields);
        enqueuedCount = random.nextInt(1 << 24);
        completedCount = enqueuedCount;
    }

    WriteOperation createAcquisition() {
        return new WriteOperation.AcquireLease(shard, OWNER, 0, "owner", 0);
    }

    /** Returns a Get of some keys of the next {@code taskCount} tasks. */
    ReadOperation.Get createRead(int taskCount) {
        List<byte[]> keys = new ArrayList<>();
        for (long task = enqueuedCount; task < enqueuedCount + taskCount; task++) {
            if (task % TASKS_PER_READ == 0) keys.add(createDigestKey(0xc0, task, 17));
        }
        return new ReadOperation.Get(shard, 1, 0, keys);
    }

    /** Enqueues and leases {@code taskCount} tasks, and completes earlier ones until {@code unfinishedCount} of those remain. */
    WriteOperation createCommit(int taskCount, long unfinishedCount) {
        putValue(createKey(0x02, 1, 1, 17), startValue(enqueuedCount), 26, NEVER_EXPIRES);
        long firstCompleted = completedCount;
        completedCount =
                Math.max(completedCount, Math.min(completedCount + 2L * taskCount, enqueuedCount - unfinishedCount));
        for (int i = 0; i < taskCount; i++) leaseTask(enqueuedCount++);
        for (long task = firstCompleted; task < completedCount; task++) completeTask(task);
        for (long task = firstCompleted; task < completedCount; task++) {
            byte[] historyKey = ByteBuffer.wrap(createDigestKey(0x7e, ~task, 32))
                    .putLong(23, ~task)
                    .array();
            putValue(historyKey, startValue(0).putInt(17, (int) task), 26, EXPIRY_MILLIS);
        }
        byte[] hashes = new byte[5 * (int) (completedCount - firstCompleted)];
        random.nextBytes(hashes);
        mutations.put(createKey(0x42, 1, sequence % HASH_ROW_COUNT, 29), hashes, EXPIRY_MILLIS);
        return new WriteOperation.Commit(shard, OWNER, 1, ++sequence, 1, mutations.build());
    }

    private void leaseTask(long task) {
        startValue(0)
                .put(2, createDigestKey(0xc0, task, 17))
                .putInt(23, (int) task)
                .put(94, (byte) sequence);
        value.putInt(45, random.nextInt())
                .put(53, createDigestKey(0x80, ~task, 17))
                .putInt(85, (int) task);
        value.put(111, (byte) random.nextInt(8)).putLong(113, random.nextLong()).put(129, (byte) task);
        value.putLong(148, random.nextLong()).putLong(158, random.nextLong()).put(177, (byte) task);
        for (int offset = PAYLOAD_OFFSET; offset < value.capacity(); offset += Long.BYTES)
            value.putLong(offset, random.nextLong());
        putValue(createKey(0x0e, shard % 4, task, 17), value, value.capacity(), NEVER_EXPIRES);
    }

    private void completeTask(long task) {
        mutations.delete(createKey(0x0e, shard % 4, task, 17));
        startValue(task).putLong(5, random.nextLong()).put(16, (byte) task).put(39, (byte) random.nextInt(8));
        putValue(createDigestKey(0xc0, task, 17), value, 52, EXPIRY_MILLIS);
    }

    private ByteBuffer startValue(long task) {
        return value.put(0, constantFields).putInt(1, Integer.reverseBytes((int) task));
    }

    private void putValue(byte[] key, ByteBuffer content, int length, long expiresAtMillis) {
        checkArgument(content.arrayOffset() == 0, "content must start at the start of its array");
        mutations.put(key, content.array(), length, expiresAtMillis);
    }

    private byte[] createDigestKey(int table, long number, int length) {
        long hash = (number + ((long) shard << 40)) * HASH_MULTIPLIER;
        return createKey(table, (hash ^ (hash >>> 32)) * HASH_MULTIPLIER, hash, length);
    }

    private static byte[] createKey(int table, long first, long second, int length) {
        return ByteBuffer.allocate(length)
                .put((byte) table)
                .putLong(first)
                .putLong(second)
                .array();
    }
}
