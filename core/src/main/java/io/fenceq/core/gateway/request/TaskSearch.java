package io.fenceq.core.gateway.request;

import io.fenceq.core.common.Context;
import io.fenceq.core.common.GroupSplits;
import io.fenceq.core.common.Paging;
import io.fenceq.core.common.StepKey;
import io.fenceq.core.gateway.routing.Call;
import io.fenceq.core.gateway.routing.Router;
import io.fenceq.core.proto.GroupRecord;
import io.fenceq.core.proto.KeyProbe;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.proto.ScheduledPartition;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.protocol.Partitioning;
import io.fenceq.protocol.v1.ListQueuesRequest;
import io.fenceq.protocol.v1.OrderingKeyMatch;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.SearchTasksRequest;
import io.fenceq.protocol.v1.SearchTasksResponse;
import io.fenceq.protocol.v1.TaskStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** One search for a key in all shards. It asks a fraction of them at a time, so that no owner's thread stalls. */
public final class TaskSearch {
    /** The number of round trips that a search takes, whatever the shard count. */
    private static final int ROUND_COUNT = 32;

    /** A prefix with at most this many queues needs no scan of the shards' idle partitions. */
    private static final int MAX_LISTED_QUEUES = 500;

    /** If the queues of a prefix take longer to list, the result is truncated. */
    private static final long MAX_LISTING_NANOS = Context.SECOND;

    private final Router router;
    private final Call call;
    private final Request request;
    private final List<TaskStatus> tasks = new ArrayList<>();
    private final List<OrderingKeyMatch> orderingKeys = new ArrayList<>();
    private final List<ScheduledPartition> scheduledPartitions = new ArrayList<>();
    private final List<KeyProbe> keyProbes = new ArrayList<>();
    private final Set<Long> lazyGroupIds = new HashSet<>();
    private final long listingDeadlineNanos;

    // The searched shards are consecutive. nextShard counts from firstShard.
    private int firstShard;
    private int shardCount;
    private int nextShard;
    private int pendingCount;
    private List<Long> queueIds = List.of();
    private boolean isIncomplete;

    public TaskSearch(Router router, Call call, Request request) {
        this.router = router;
        this.call = call;
        this.request = request;
        shardCount = router.context.layout.getShardCount();
        listingDeadlineNanos = router.context.getNanos() + MAX_LISTING_NANOS;
    }

    public void start() {
        SearchTasksRequest search = request.getSearchTasks();
        String prefix = search.hasQueue() ? search.getQueue() : search.getPrefix();
        if (prefix.isEmpty()) searchShards();
        else listQueues(prefix, "");
    }

    private void listQueues(String prefix, String pageToken) {
        SearchTasksRequest search = request.getSearchTasks();
        var listing = ListQueuesRequest.newBuilder()
                .setPrefix(prefix)
                .setPageToken(pageToken)
                .setPageSize(MAX_LISTED_QUEUES);
        router.send(
                call,
                ShardRequest.newBuilder()
                        .setShard(Context.CATALOG_SHARD)
                        .setRequest(Request.newBuilder().setListQueues(listing)),
                page -> {
                    List<QueueDescriptor> queues = page.getQueuesList();
                    addLazyQueueProbes(queues);
                    // The row of a later step belongs to a queue that may lack the prefix.
                    if (pageToken.isEmpty() && StepKey.parse(search.getText()) == null) {
                        if (queues.isEmpty()) {
                            sendResponse(false);
                            return;
                        }
                        if (!page.getHasMore())
                            queueIds = queues.stream()
                                    .map(QueueDescriptor::getQueueId)
                                    .toList();
                        if (queues.get(0).getName().equals(search.getQueue())) limitToQueue(queues.get(0));
                    }
                    // A queue is the first of those with its name as their prefix.
                    boolean needsNextPage = page.getHasMore() && !search.hasQueue();
                    if (needsNextPage && router.context.getNanos() < listingDeadlineNanos) {
                        listQueues(prefix, queues.get(queues.size() - 1).getName());
                    } else {
                        isIncomplete = needsNextPage;
                        searchShards();
                    }
                });
    }

    /** A shard finds a group through a stored partition of a searched queue, and a queue with lazy partitions may have none there. */
    private void addLazyQueueProbes(List<QueueDescriptor> queues) {
        SearchTasksRequest search = request.getSearchTasks();
        for (QueueDescriptor queue : queues) {
            GroupRecord group = queue.getGroup();
            boolean isSearched = queue.getName().startsWith(search.getPrefix())
                    && (!search.hasQueue() || queue.getName().equals(search.getQueue()));
            if (!isSearched || !queue.getHasLazyPartitions() || !lazyGroupIds.add(group.getGroupId())) continue;
            int partition = Partitioning.getPartition(search.getText(), group.getPartitionCount());
            for (int index : GroupSplits.listLineage(partition, group.getEarlierPartitionCountsList())) {
                keyProbes.add(KeyProbe.newBuilder()
                        .setShard((group.getFirstShard() + index) % router.context.layout.getShardCount())
                        .setGroupId(group.getGroupId())
                        .setMatch(OrderingKeyMatch.newBuilder()
                                .setOrderingGroup(group.getName())
                                .setQueue(queue.getName()))
                        .build());
            }
        }
    }

    private void limitToQueue(QueueDescriptor queue) {
        queueIds = List.of(queue.getQueueId());
        firstShard = queue.getGroup().getFirstShard();
        shardCount = queue.getGroup().getPartitionCount();
    }

    private void searchShards() {
        for (int shard = 0; shard < shardCount; shard += ROUND_COUNT) searchNextShard();
    }

    private void searchNextShard() {
        sendSearch(ShardRequest.newBuilder()
                .setShard((firstShard + nextShard++) % router.context.layout.getShardCount())
                .addAllQueueIds(queueIds));
    }

    private void sendSearch(ShardRequest.Builder search) {
        pendingCount++;
        router.send(call, search.setRequest(request), response -> {
            pendingCount--;
            scheduledPartitions.addAll(response.getScheduledPartitionsList());
            keyProbes.addAll(response.getKeyProbesList());
            SearchTasksResponse matches = response.getResponse().getSearchTasks();
            tasks.addAll(matches.getTasksList());
            matches.getOrderingKeysList().forEach(this::addOrderingKey);
            isIncomplete |= matches.getTruncated();
            boolean isTruncated = Math.max(tasks.size(), orderingKeys.size()) > Paging.MAX_SEARCH_MATCHES;
            if (isTruncated) sendResponse(true);
            else if (nextShard < shardCount) searchNextShard();
            else if (pendingCount == 0) probeLaterPartitions();
        });
    }

    /** Follows the key into the later partitions of the split groups in which no shard has found it. */
    private void probeLaterPartitions() {
        List<KeyProbe> probes = keyProbes.stream()
                .filter(probe -> !isMatched(probe.getMatch()))
                .distinct()
                .toList();
        keyProbes.clear();
        if (probes.isEmpty()) searchScheduledTasks();
        for (KeyProbe probe : probes)
            sendSearch(ShardRequest.newBuilder().setShard(probe.getShard()).setKeyProbe(probe));
    }

    /** After a split, a key can have a history in several partitions. */
    private void addOrderingKey(OrderingKeyMatch match) {
        if (!isMatched(match)) orderingKeys.add(match);
    }

    private boolean isMatched(OrderingKeyMatch match) {
        return orderingKeys.stream().anyMatch(other -> other.getOrderingGroup().equals(match.getOrderingGroup()));
    }

    private void searchScheduledTasks() {
        new ScheduledKeySearch(router, call, request.getSearchTasks().getText(), orderingKeys, this::sendResponse)
                .start(scheduledPartitions);
    }

    private void sendResponse(boolean isTruncated) {
        call.reply(Response.newBuilder()
                .setSearchTasks(SearchTasksResponse.newBuilder()
                        .addAllTasks(selectFirst(tasks, Comparator.comparing(TaskStatus::getQueue)))
                        .addAllOrderingKeys(
                                selectFirst(orderingKeys, Comparator.comparing(OrderingKeyMatch::getOrderingGroup)))
                        .setTruncated(isTruncated || isIncomplete)));
    }

    private static <T> List<T> selectFirst(List<T> matches, Comparator<T> order) {
        return matches.stream().sorted(order).limit(Paging.MAX_SEARCH_MATCHES).toList();
    }
}
