package io.fenceq.core.gateway.request;

import com.google.common.collect.Iterables;
import io.fenceq.core.common.Context;
import io.fenceq.core.common.Paging;
import io.fenceq.core.gateway.routing.Call;
import io.fenceq.core.gateway.routing.Router;
import io.fenceq.core.proto.ScanTasks;
import io.fenceq.core.proto.ScheduledPartition;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.protocol.v1.ListTasksResponse;
import io.fenceq.protocol.v1.OrderingKeyMatch;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.v1.TaskStatus;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Finds an ordering key among scheduled tasks, which no index relates to their keys until they are due. */
final class ScheduledKeySearch {
    private static final int MAX_CONCURRENT_SCANS = 16;
    private static final int PAGE_SIZE = 250;
    private static final long MAX_SEARCH_NANOS = 2 * Context.SECOND;

    /** The part of the call's timeout that is left for the pending scans. */
    private static final long DEADLINE_MARGIN_NANOS = Context.SECOND;

    private record Cursor(ScheduledPartition partition, long afterTaskId) {}

    private final Router router;
    private final Call call;
    private final String orderingKey;
    private final List<OrderingKeyMatch> matches;
    private final Consumer<Boolean> onEnd;
    private final long endNanos;
    private final ArrayDeque<Cursor> cursors = new ArrayDeque<>();
    private int pendingCount;
    private boolean isTruncated;

    /** The search adds to {@code matches}, and tells {@code onEnd} whether it left tasks unread. */
    ScheduledKeySearch(
            Router router, Call call, String orderingKey, List<OrderingKeyMatch> matches, Consumer<Boolean> onEnd) {
        this.router = router;
        this.call = call;
        this.orderingKey = orderingKey;
        this.matches = matches;
        this.onEnd = onEnd;
        endNanos = Math.min(router.context.getNanos() + MAX_SEARCH_NANOS, call.deadlineNanos - DEADLINE_MARGIN_NANOS);
    }

    void start(List<ScheduledPartition> partitions) {
        for (ScheduledPartition partition : partitions) cursors.add(new Cursor(partition, 0));
        startScans();
    }

    private void startScans() {
        while (pendingCount < MAX_CONCURRENT_SCANS && !cursors.isEmpty()) {
            Cursor cursor = cursors.remove();
            int index = findMatchIndex(cursor.partition());
            if (index >= 0 && matches.get(index).hasScheduledTaskKey()) continue;
            if (router.context.getNanos() >= endNanos || matches.size() > Paging.MAX_SEARCH_MATCHES) isTruncated = true;
            else scanPage(cursor);
        }
        if (pendingCount == 0) onEnd.accept(isTruncated || matches.size() > Paging.MAX_SEARCH_MATCHES);
    }

    private void scanPage(Cursor cursor) {
        pendingCount++;
        router.send(
                call,
                ShardRequest.newBuilder()
                        .setShard(cursor.partition().getShard())
                        .addQueueIds(cursor.partition().getQueueId())
                        .setScanTasks(ScanTasks.newBuilder()
                                .setState(TaskState.SCHEDULED)
                                .setAfterTaskId(cursor.afterTaskId())
                                .setPageSize(PAGE_SIZE)),
                response -> handlePage(cursor.partition(), response));
    }

    private void handlePage(ScheduledPartition partition, ShardResponse response) {
        pendingCount--;
        // A deletion closes the partition for a moment, even if its tasks then prevent that deletion.
        isTruncated |= response.getRejection() == ShardResponse.Rejection.PARTITION_OUTDATED;
        ListTasksResponse page = response.getResponse().getListTasks();
        Optional<TaskStatus> scheduledTask = page.getTasksList().stream()
                .filter(task -> task.getOrderingKey().equals(orderingKey))
                .findFirst();
        if (scheduledTask.isPresent()) {
            int index = findMatchIndex(partition);
            if (index >= 0) matches.remove(index);
            matches.add(partition.getMatch().toBuilder()
                    .setScheduledTaskKey(scheduledTask.get().getTaskKey())
                    .build());
        } else if (!page.getNextPageToken().isEmpty()) {
            cursors.add(new Cursor(partition, Paging.parseTaskId(page.getNextPageToken())));
        }
        startScans();
    }

    private int findMatchIndex(ScheduledPartition partition) {
        String group = partition.getMatch().getOrderingGroup();
        return Iterables.indexOf(matches, match -> match.getOrderingGroup().equals(group));
    }
}
