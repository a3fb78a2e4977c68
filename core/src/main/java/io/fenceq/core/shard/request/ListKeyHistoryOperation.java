package io.fenceq.core.shard.request;

import com.google.protobuf.ByteString;
import io.fenceq.core.call.ShardCall;
import io.fenceq.core.common.Paging;
import io.fenceq.core.format.HistoryRows;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.HistoryRecord;
import io.fenceq.core.shard.CallerChecks;
import io.fenceq.core.shard.RequestOperation;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.protocol.v1.ListKeyHistoryRequest;
import io.fenceq.protocol.v1.ListKeyHistoryResponse;
import io.fenceq.protocol.v1.Response;
import io.fenceq.store.ReadResult;
import java.util.Arrays;

/** Reads one page of an ordering key's history. */
final class ListKeyHistoryOperation extends RequestOperation {
    ListKeyHistoryOperation(Shard shard, ShardCall call) {
        super(shard, call);
    }

    @Override
    public void run() {
        QueuePartition partition = requirePartitionOrReject();
        if (partition == null || !CallerChecks.checkWholeGroup(this, partition)) return;
        ListKeyHistoryRequest query = request.getRequest().getListKeyHistory();
        ByteString keyRow = shard.resources.rowKeys.forOrderingKey(
                partition.getDescriptor().getGroup().getGroupId(), query.getOrderingKey());
        byte[] newestKey = HistoryRows.createTimeBound(
                keyRow, query.hasToTime() ? query.getToTime() : HistoryRows.MAX_TIME_MILLIS);
        byte[] pageKey = HistoryRows.parsePageToken(keyRow, query.getPageToken());
        ReadResult.Rows page = requireScan(
                Arrays.compareUnsigned(pageKey, newestKey) > 0 ? pageKey : newestKey,
                HistoryRows.createTimeBound(keyRow, query.getFromTime()),
                Paging.getPageSize(query.getPageSize()));
        if (page == null) return;

        ListKeyHistoryResponse.Builder result = ListKeyHistoryResponse.newBuilder();
        for (ReadResult.Row row : page.rows()) {
            HistoryRecord record = RowValues.parseValue(HistoryRecord.parser(), row.value());
            // The tasks of a deleted queue are forgotten.
            QueuePartition queue = requirePartition(record.getQueueId());
            if (queue.exists()) {
                result.addEntries(HistoryRows.decodeEntry(row.key(), record).setQueue(queue.getQueueName()));
            }
        }
        if (isWaiting()) return;
        if (page.hasMore()) {
            result.setNextPageToken(HistoryRows.formatPageToken(
                    page.rows().get(page.rows().size() - 1).key()));
        }
        replyAfterCommit(Response.newBuilder().setListKeyHistory(result));
    }
}
