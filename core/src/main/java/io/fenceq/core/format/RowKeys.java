package io.fenceq.core.format;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.fenceq.protocol.ContentDigest;
import io.fenceq.protocol.Sha256;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.store.ArchivedKeys;
import io.fenceq.store.DataLossMarker;
import io.fenceq.store.LogKeys;
import io.fenceq.store.ReadResult;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a shard's rows. A key is a table byte followed by big-endian numbers, a name or a digest.
 *
 * <pre>
 * dataLoss                           a DataLossMarker, until the shard is reconciled
 * dataLoss/1                         the latest marker and the time of the reopening, from then on
 * format                             FormatRecord
 * format/0/{groupId}                 FeedRecord; see {@code FeedRows}
 * format/1                           PartitionTotals of the shard
 * format/1/{queueId}                 PartitionTotals of a resident partition
 * partition/{queueId}/{0|1}          QueueDescriptor, PartitionRecord
 * labels/{queueId}                   QueueDescriptor with its labels; see {@code LabelCopies}
 * body/{queueId}/{taskId}            TaskBody of an unfinished task, by its first queue; empty if detached
 * combinedTask/{queueId}/{taskId}    CombinedTask; see {@code CombinedTasks}
 * deadLetterBody/{queueId}/{taskId}  TaskBody
 * detachedBody/{queueId}/{bodyId}    TaskBody of a later step or of a task that was scheduled
 * state{n}/{queueId}/{taskId}        TaskPointer, for every state but COMPLETED and CANCELLED
 * fairReady/{queueId}/{round}/{taskId}  TaskPointer of a ready task; see {@code FairTasks}
 * inheritingReady/{queueId}/{rank}/{taskId}  TaskPointer of a ready task; see {@code InheritingTasks}
 * timer/{dueMillis}/{taskId}         TaskPointer of a DELAYED task that awaits a shard time
 * wallTimer/{runAt}/{taskId}         TaskPointer of a task that awaits a wall-clock time
 * successor/{key row}/{taskId}       TaskPointer of a task behind its key's current task
 * events/{feedId}/{endOffset}/{n}    n events of a change feed; see {@code FeedRows}
 * pausedKey/{digest}                 empty; the ordering key is paused or reserved
 * retiredCount/{stream}              the number of hashes of a stream of {@code RetiredKeyLog}
 * retiredHashes/{stream}/{index}     hashes of the keys of completed and cancelled tasks
 * split/{groupId}                    SplitRecord, in the shard of an ancestor partition
 * keySummary/0                       KeySummary, in the same shards
 * groupDeduplication/{groupId}       empty; the group has opened a deduplication window while it had one partition
 * history/{digest}/{position}        HistoryRecord; see {@code KeyHistory}
 * key/{digest}                       KeyRecord; the digest is of the group ID and the ordering key
 * task/{digest}                      TaskRecord; the digest is of the queue ID and the task key
 * deduplication/{digest}             DeduplicationRecord; the digest is of the queue ID and the deduplication ID,
 *                                    or of the inverted queue ID and the task key of a discarded enqueue. The row of
 *                                    the empty deduplication ID has the snapshot ID of the latest purge. See
 *                                    {@code WindowRows} for the further rows of a split group
 * change/{changeId}                  ChangeRecord
 * change/{digest}                    DeduplicationRecord of an ordering key's latest cancellation; the digest is the key's
 * tombstone/{queueId}                QueueDescriptor of a deleted partition
 * bucket/{queueId}                   BucketRecord of a rate limit, in the shard of the first partition
 * leaseLedger/{queueId}              LeaseLedgerRecord of a limit on leased tasks, in the shard of the first partition
 * catalog                            CatalogRecord; in other shards, only the ID of a replay that has ended
 * queueName/{name}                   QueueDescriptor
 * groupName/{name}                   GroupRecord
 * namespace/{name}                   NamespaceRecord
 * rateLimitName/{name}               RateLimitRecord
 * bucket/{name}                      BucketRecord of a shared rate limit
 * sharedLeaseLedger/{name}           LeaseLedgerRecord of a shared limit
 * </pre>
 */
public final class RowKeys {
    /**
     * Version 2 adds {@link RecordCopies}. Version 3 adds tables and fields that an earlier broker would ignore. Version 4
     * adds combined tasks, and the rows of {@code KeyFilters}, which an earlier broker would not maintain. Version 5 adds
     * rows and fields that an earlier broker would ignore, such as the deduplication windows of a split group's ordering keys.
     */
    public static final int FORMAT_VERSION = 5;

    /** The rows of every version from this one on are also valid rows of the current version. */
    public static final int MIN_FORMAT_VERSION = 1;

    public static final byte DATA_LOSS = 0x00;
    public static final byte FORMAT = 0x01;
    public static final byte PARTITION = 0x02;
    public static final byte BODY = 0x03;
    public static final byte DEAD_LETTER_BODY = 0x04;
    public static final byte TIMER = 0x05;
    public static final byte SUCCESSOR = 0x06;
    public static final byte CATALOG = 0x07;
    public static final byte QUEUE_NAME = 0x08;
    public static final byte GROUP_NAME = 0x09;
    public static final byte TOMBSTONE = 0x0a;
    public static final byte WALL_TIMER = 0x0b;
    public static final byte DETACHED_BODY = 0x0c;
    public static final byte LABELS = 0x0d;
    public static final byte COMBINED_TASK = 0x0e;
    public static final byte RATE_LIMIT_NAME = 0x30;
    public static final byte NAMESPACE = 0x31;
    public static final byte PAUSED_KEY = 0x40;
    public static final byte RETIRED_COUNT = 0x41;
    public static final byte RETIRED_HASHES = 0x42;
    public static final byte SPLIT = 0x54;
    public static final byte KEY_SUMMARY = 0x55;
    public static final byte GROUP_DEDUPLICATION = 0x56;
    public static final byte FAIR_READY = 0x43;
    public static final byte EVENTS = LogKeys.TABLE;
    public static final byte INHERITING_READY = 0x44;
    /** Plus the number of the state. */
    public static final byte STATE_INDEX = 0x10;

    public static final byte HISTORY = ArchivedKeys.SCANNED_TABLE;
    public static final byte KEY = (byte) 0x80;
    public static final byte BUCKET = (byte) 0xb0;
    public static final byte LEASE_LEDGER = (byte) 0xb1;
    public static final byte SHARED_LEASE_LEDGER = (byte) 0xb2;
    public static final byte TASK = (byte) 0xc0;
    public static final byte DEDUPLICATION = (byte) 0xc1;
    public static final byte CHANGE = (byte) 0xc2;

    public static final byte DESCRIPTOR_SUFFIX = 0;
    public static final byte RECORD_SUFFIX = 1;

    public static final int MAX_NAME_BYTES = 200;

    // Reused for every digest: Guava's hash function would clone one each time.
    private final ContentDigest contentDigest = new ContentDigest();
    private final Sha256 sha256 = new Sha256();

    public ByteString forTask(long queueId, String taskKey) {
        return digestKey(TASK, queueId, taskKey);
    }

    public ByteString forOrderingKey(long groupId, String orderingKey) {
        return digestKey(KEY, groupId, orderingKey);
    }

    public ByteString forDeduplication(long queueId, String deduplicationId) {
        return digestKey(DEDUPLICATION, queueId, deduplicationId);
    }

    /** {@code keyRow} is empty or begins with a byte that no UTF-8 text begins with, so the concatenation is unambiguous. */
    public ByteString forKeyDeduplication(long queueId, ByteString keyRow, String deduplicationId) {
        return digestKey(
                        queueId | Long.MIN_VALUE,
                        keyRow.concat(ByteString.copyFromUtf8(deduplicationId)).toByteArray())
                .toRowKey(DEDUPLICATION);
    }

    /** No enqueue has an empty deduplication ID. */
    public ByteString forLatestPurge(long queueId) {
        return forDeduplication(queueId, "");
    }

    public ByteString forDiscardedTaskKey(long queueId, String taskKey) {
        return digestKey(DEDUPLICATION, ~queueId, taskKey);
    }

    /** Returns what a repeated enqueue must match. {@code orderingKey} is empty if the task has none. */
    public long digestContent(String orderingKey, ByteString payload) {
        return contentDigest.digestContent(orderingKey, payload);
    }

    /** The payload is a range of {@code bytes}. */
    public long digestContent(byte[] orderingKey, byte[] bytes, int payloadOffset, int payloadLength) {
        return contentDigest.digestContent(orderingKey, bytes, payloadOffset, payloadLength);
    }

    /** Returns the digest of a queue ID and a task key, or of a group ID and an ordering key. {@code text} is in UTF-8. */
    public RowDigest digestKey(long id, byte[] text) {
        return RowDigest.fromRowKey(sha256.digest(id, text, 0, 0, text), 0);
    }

    private ByteString digestKey(byte table, long id, String text) {
        return digestKey(id, text.getBytes(StandardCharsets.UTF_8)).toRowKey(table);
    }

    public static byte[] forTable(int table) {
        return new byte[] {(byte) table};
    }

    public static byte[] forPair(byte table, long first, long second) {
        byte[] key = new byte[1 + 2 * Long.BYTES];
        key[0] = table;
        BigEndian.putLong(key, 1, first);
        BigEndian.putLong(key, 1 + Long.BYTES, second);
        return key;
    }

    public static byte[] forRankedTask(byte table, long queueId, long rank, long taskId) {
        byte[] key = Arrays.copyOf(forPair(table, queueId, rank), 1 + 3 * Long.BYTES);
        BigEndian.putLong(key, 1 + 2 * Long.BYTES, taskId);
        return key;
    }

    public static byte[] forPartition(long queueId, byte suffix) {
        byte[] key = new byte[2 + Long.BYTES];
        key[0] = PARTITION;
        BigEndian.putLong(key, 1, queueId);
        key[1 + Long.BYTES] = suffix;
        return key;
    }

    public static ByteString forDataLoss() {
        return ByteString.copyFrom(DataLossMarker.createServedKey());
    }

    public static byte[] forPartitionTotals() {
        return new byte[] {FORMAT, 1};
    }

    public static byte[] forResidentPartition(long queueId) {
        return ByteBuffer.allocate(10)
                .put(forPartitionTotals())
                .putLong(queueId)
                .array();
    }

    public static byte[] forTombstone(long queueId) {
        return ByteBuffer.allocate(9).put(TOMBSTONE).putLong(queueId).array();
    }

    public static byte[] forLabels(long queueId) {
        return forQueue(LABELS, queueId).toByteArray();
    }

    public static byte[] forGroup(byte table, long groupId) {
        return forQueue(table, groupId).toByteArray();
    }

    public static ByteString forBucket(long queueId) {
        return forQueue(BUCKET, queueId);
    }

    public static ByteString forLeaseLedger(long queueId) {
        return forQueue(LEASE_LEDGER, queueId);
    }

    private static ByteString forQueue(byte table, long queueId) {
        return ByteString.copyFrom(
                ByteBuffer.allocate(9).put(table).putLong(queueId).array());
    }

    public static ByteString forChange(ByteString changeId) {
        return ByteString.copyFrom(forTable(CHANGE)).concat(changeId);
    }

    public static ByteString forKeyCancellation(ByteString keyRow) {
        return forChange(keyRow.substring(1));
    }

    public static byte getStateTable(TaskState state) {
        return (byte) (STATE_INDEX + state.getNumber());
    }

    public static byte[] forSuccessor(ByteString keyRow, long taskId) {
        return forSuccessor(RowDigest.fromRowKey(keyRow), taskId);
    }

    public static byte[] forSuccessor(RowDigest key, long taskId) {
        return ByteBuffer.allocate(1 + RowDigest.ROW_KEY_BYTES + Long.BYTES)
                .put(SUCCESSOR)
                .put(KEY)
                .putLong(key.high())
                .putLong(key.low())
                .putLong(taskId)
                .array();
    }

    /** A long name is cut to fit the store's key limit, and told apart by its digest. */
    public static ByteString forName(byte table, String name) {
        ByteString prefix = ByteString.copyFrom(forNamePrefix(table, name));
        if (name.length() <= MAX_NAME_BYTES) return prefix;
        byte[] digest =
                Hashing.sha256().hashString(name, StandardCharsets.UTF_8).asBytes();
        return prefix.concat(ByteString.copyFrom(digest));
    }

    /** Returns the bytes with which the keys of all names that start with {@code prefix}, in ASCII, begin. */
    public static byte[] forNamePrefix(byte table, String prefix) {
        int length = Math.min(prefix.length(), MAX_NAME_BYTES);
        return ByteBuffer.allocate(1 + length)
                .put(table)
                .put(prefix.getBytes(StandardCharsets.UTF_8), 0, length)
                .array();
    }

    /** Returns the lowest key above {@code key}. */
    public static byte[] getNextKey(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }

    /** Returns the key at which the scan continues, or null after its last page. */
    public static byte @Nullable [] getNextPageKey(ReadResult.Rows page) {
        return page.hasMore()
                ? getNextKey(page.rows().get(page.rows().size() - 1).key())
                : null;
    }

    /** Returns the lowest key above all keys that start with {@code prefix}, whose last byte is not 0xff. */
    public static byte[] getPrefixEnd(byte[] prefix) {
        byte[] end = prefix.clone();
        end[end.length - 1]++;
        return end;
    }
}
