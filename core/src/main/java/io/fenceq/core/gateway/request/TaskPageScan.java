package io.fenceq.core.gateway.request;

import io.fenceq.core.common.Paging;
import io.fenceq.core.gateway.directory.QueueDirectory;
import io.fenceq.core.gateway.routing.Call;
import io.fenceq.core.gateway.routing.QueueRoute;
import io.fenceq.core.proto.ScanTasks;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.core.proto.TaskPageToken;
import io.fenceq.protocol.v1.ListTasksResponse;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.v1.TaskStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads one page of a listing or a repair, from one partition after the other. */
final class TaskPageScan {
    /** Successors come first, so that cancelling a key's current task makes no other task ready. */
    static final List<TaskState> PURGED_STATES = List.of(
            TaskState.SCHEDULED,
            TaskState.WAITING,
            TaskState.DELAYED,
            TaskState.READY,
            TaskState.LEASED,
            TaskState.BLOCKED,
            TaskState.DEAD_LETTERED);

    /** Bounds the time for one page of a queue with many empty partitions. */
    private static final int MAX_SCANS_PER_PAGE = 64;
    /** A page ends after the partition with which it reaches this size. */
    private static final int MAX_PAGE_BYTES = 1 << 20;

    /** {@code snapshotId} is that of the task's partition, or 0 in a listing. */
    record ScannedTask(TaskStatus status, long snapshotId) {}

    record Page(List<ScannedTask> tasks, String nextPageToken) {}

    private final QueueDirectory directory;
    private final Call call;
    private final QueueRoute route;
    private final ScanTasks query;
    private final Runnable retry;
    private final Consumer<Page> onPage;
    private final List<ScannedTask> tasks = new ArrayList<>();
    private int scanCount;
    private int byteCount;

    /** {@code query} is a partition's first scan. {@code retry} runs instead of {@code onPage} if {@code route} was outdated. */
    TaskPageScan(
            QueueDirectory directory,
            Call call,
            QueueRoute route,
            ScanTasks query,
            Runnable retry,
            Consumer<Page> onPage) {
        this.directory = directory;
        this.call = call;
        this.route = route;
        this.query = query;
        this.retry = retry;
        this.onPage = onPage;
    }

    void scanFrom(TaskPageToken position) {
        var scan = query.toBuilder()
                .setPageSize(query.getPageSize() - tasks.size())
                .setAfterTaskId(position.getAfterTaskId());
        if (query.hasSnapshotId()) scan.setSnapshotId(position.getSnapshotId());
        if (query.hasAfterDueMillis()) scan.setAfterDueMillis(position.getAfterDueMillis());
        if (query.hasMoveId())
            scan.setMoveId(position.getMoveId()).setState(PURGED_STATES.get(position.getStateIndex()));
        var request = route.addQueueTo(ShardRequest.newBuilder())
                .setShard(route.getShard(position.getPartition()))
                .setChangeId(position.getSelectionId())
                .setScanTasks(scan);
        directory.callPartition(
                call, List.of(route.name()), request, retry, response -> addResponse(position, response));
    }

    private void addResponse(TaskPageToken position, ShardResponse response) {
        ListTasksResponse scanned = response.getResponse().getListTasks();
        for (TaskStatus task : scanned.getTasksList()) tasks.add(new ScannedTask(task, response.getSnapshotId()));
        byteCount += scanned.getSerializedSize();
        scanCount++;
        // A purge cancels the tasks of one state before it scans the next.
        boolean isFull = query.hasMoveId()
                ? !tasks.isEmpty()
                : tasks.size() >= query.getPageSize() || byteCount >= MAX_PAGE_BYTES;
        TaskPageToken next = findNextPosition(position, response);
        if (next == null) {
            onPage.accept(new Page(tasks, ""));
        } else if (isFull
                || scanCount == MAX_SCANS_PER_PAGE
                || !scanned.getNextPageToken().isEmpty()) {
            onPage.accept(new Page(tasks, TaskPageTokens.formatToken(next)));
        } else {
            scanFrom(next);
        }
    }

    private @Nullable TaskPageToken findNextPosition(TaskPageToken position, ShardResponse response) {
        String lastTaskId = response.getResponse().getListTasks().getNextPageToken();
        TaskPageToken.Builder next = position.toBuilder()
                .setSnapshotId(response.getSnapshotId())
                .setMoveId(response.getMoveId())
                .setAfterTaskId(Paging.parseTaskId(lastTaskId))
                .setAfterDueMillis(response.getAfterDueMillis());
        if (!lastTaskId.isEmpty()) return next.build();
        if (query.hasMoveId() && position.getStateIndex() + 1 < PURGED_STATES.size())
            return next.setStateIndex(position.getStateIndex() + 1).build();
        next.clearStateIndex().clearMoveId();
        if (response.getHasMovedTasks()) return next.build();
        return listPartitions(route, query, position).stream()
                .filter(partition -> partition > position.getPartition())
                .findFirst()
                .map(partition -> next.clearSnapshotId().setPartition(partition).build())
                .orElse(null);
    }

    /** Returns the partitions that can have tasks of the listing or repair, in ascending order. */
    static List<Integer> listPartitions(QueueRoute route, ScanTasks query, TaskPageToken position) {
        Stream<Integer> partitions = query.hasOrderingKey()
                ? route.listLineage(query.getOrderingKey()).stream()
                : IntStream.range(0, route.partitionCount()).boxed();
        return partitions
                .filter(partition -> position.getPartitionCount() == 0 || partition < position.getPartitionCount())
                .toList();
    }
}
