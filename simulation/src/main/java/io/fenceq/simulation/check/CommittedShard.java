package io.fenceq.simulation.check;

import com.google.protobuf.ByteString;
import io.fenceq.core.proto.HistoryRecord;
import io.fenceq.core.proto.KeyRecord;
import io.fenceq.core.proto.PartitionRecord;
import io.fenceq.core.proto.PartitionTotals;
import io.fenceq.core.proto.QueueDescriptor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** The rows of one shard, decoded. */
final class CommittedShard {
    record QueuePartition(QueueDescriptor queue, PartitionRecord record) {}

    record HistoryRow(HistoryRecord record, long expiresAtMillis) {}

    final int id;
    final List<CommittedTask> tasks = new ArrayList<>();
    final Map<Long, CommittedTask> tasksById = new HashMap<>();
    final Map<ByteString, CommittedTask> tasksByRow = new HashMap<>();

    /** The tasks that are unfinished or dead-lettered. */
    final Set<CommittedTask> liveTasks = new LinkedHashSet<>();

    final Map<Long, QueuePartition> partitionsByQueueId = new TreeMap<>();

    /** The rows of the resident index. Queue ID 0 has the row of the totals. */
    final Map<Long, PartitionTotals> totalsByQueueId = new TreeMap<>();

    final CombinedRows combinedRows = new CombinedRows();
    final Map<ByteString, KeyRecord> keysByRow = new LinkedHashMap<>();

    /** The body, state, timer and successor rows. */
    final Map<ByteString, ByteString> derivedRows = new LinkedHashMap<>();

    /** The values of the history rows, including the expired ones. */
    final NavigableMap<byte[], HistoryRow> historyRows = new TreeMap<>(Arrays::compareUnsigned);

    long maxTaskId;
    long commitCount;
    long timeMillis;

    CommittedShard(int id) {
        this.id = id;
    }
}
