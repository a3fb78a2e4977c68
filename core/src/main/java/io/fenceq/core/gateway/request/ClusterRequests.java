package io.fenceq.core.gateway.request;

import com.google.common.collect.Maps;
import io.fenceq.core.access.Principal;
import io.fenceq.core.common.Paging;
import io.fenceq.core.gateway.routing.Call;
import io.fenceq.core.gateway.routing.CallLimiter;
import io.fenceq.core.gateway.routing.Router;
import io.fenceq.core.gateway.routing.Subrequests;
import io.fenceq.core.membership.Placement;
import io.fenceq.core.monitoring.ActivityHistory;
import io.fenceq.core.monitoring.BacklogSum;
import io.fenceq.core.monitoring.ClusterHealth;
import io.fenceq.core.monitoring.Replicas;
import io.fenceq.core.proto.BacklogQuery;
import io.fenceq.core.proto.DescribeOwner;
import io.fenceq.core.proto.OwnerReport;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.protocol.v1.Backlog;
import io.fenceq.protocol.v1.BrokerInfo;
import io.fenceq.protocol.v1.Cluster;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.GetClusterRequest;
import io.fenceq.protocol.v1.ListBacklogsRequest;
import io.fenceq.protocol.v1.ListBacklogsResponse;
import io.fenceq.protocol.v1.Queue;
import io.fenceq.protocol.v1.QueueBacklog;
import io.fenceq.protocol.v1.Response;
import io.fenceq.store.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Describes the whole cluster from one report per broker. A broker that does not answer is left out of the sums. */
public final class ClusterRequests {
    /** The rank at which a listing of backlogs ends. */
    static final int MAX_RANK = 1_000;

    /** A queue in an owner's report. */
    private static final int REPORTED_QUEUE_BYTES = 512;

    /** The rankings of {@link BacklogSum#TOP_QUEUES} overlap. */
    private static final int TYPICAL_REPORTED_QUEUE_COUNT = 64;

    /** The router addresses shards, so each owner is reached through one of its own. */
    private record Answer(int shard, OwnerReport report) {}

    private final Router router;

    // Both count the heap size of the reports. Requests for a history are far larger, and do not delay the others.
    private final CallLimiter reportLimiter;
    private final CallLimiter historyLimiter;

    public ClusterRequests(Router router) {
        this.router = router;
        long maxBytes = router.context.options.maxPendingBytes();
        reportLimiter = new CallLimiter(router.context, 2 * maxBytes, "requests for the cluster's status or backlogs");
        historyLimiter = new CallLimiter(router.context, maxBytes, "requests with historySeconds");
    }

    public void getCluster(Call call, GetClusterRequest request) {
        long historyBytes = ActivityHistory.estimateBytes(request.getHistorySeconds());
        (historyBytes > 0 ? historyLimiter : reportLimiter)
                .runCall(
                        call,
                        estimateReportBytes(TYPICAL_REPORTED_QUEUE_COUNT, historyBytes),
                        reservation -> collectCluster(call, request));
    }

    /** Returns the heap size of all brokers' reports, if each has {@code queueCount} queues and {@code historyBytes}. */
    private long estimateReportBytes(int queueCount, long historyBytes) {
        int brokerCount = Math.max(1, router.membership.getView().members().size());
        return brokerCount * ((long) queueCount * REPORTED_QUEUE_BYTES + historyBytes);
    }

    private void collectCluster(Call call, GetClusterRequest request) {
        DescribeOwner query = DescribeOwner.newBuilder()
                .setHistorySeconds(request.getHistorySeconds())
                .setBacklog(BacklogSum.TOP_QUEUES)
                .setChecksStore(true)
                .build();
        askAllOwners(
                query,
                answers -> sumBacklogs(answers, query.getBacklog(), surveyed -> {
                    Cluster.Builder cluster = describeCluster(answers);
                    new IdlePartitionCounts(router, surveyed)
                            .completeBacklog(
                                    cluster.getServingShardCount() == cluster.getShardCount(),
                                    backlog -> call.reply(
                                            Response.newBuilder().setGetCluster(cluster.setBacklog(backlog))));
                }));
    }

    /** A page token is the rank of the previous page's last queue. */
    public void listBacklogs(Call call, ListBacklogsRequest listing) {
        long startRank = Paging.parseTaskId(listing.getPageToken());
        int endRank = (int) Math.min(MAX_RANK, startRank + Paging.getPageSize(listing.getPageSize()));
        BacklogQuery query = BacklogQuery.newBuilder()
                .setPrefix(listing.getPrefix())
                .setOrder(listing.getSortBy())
                .setQueuesPerRanking(endRank + 1)
                .build();
        Consumer<Backlog> onBacklog = backlog -> {
            var page = ListBacklogsResponse.newBuilder();
            Backlog.Builder surveyed = backlog.toBuilder().clearTopQueues();
            backlog.getTopQueuesList().stream()
                    .filter(queue -> queue.getRank() > startRank && queue.getRank() <= endRank)
                    .sorted(Comparator.comparingInt(QueueBacklog::getRank))
                    .forEachOrdered(surveyed::addTopQueues);
            if (backlog.getTopQueuesCount() > MAX_RANK) page.setTruncated(true);
            else if (backlog.getTopQueuesCount() > endRank) page.setNextPageToken(Integer.toString(endRank));
            new IdlePartitionCounts(router, surveyed.build()).completeBacklog(!backlog.getPartial(), counted -> {
                page.addAllQueues(counted.getTopQueuesList()).setPartial(counted.getPartial());
                call.reply(Response.newBuilder().setListBacklogs(page));
            });
        };
        BacklogQuery candidates = listing.hasQueue()
                ? BacklogQuery.newBuilder().addQueues(listing.getQueue()).build()
                : query;
        reportLimiter.runCall(
                call,
                estimateReportBytes(listing.hasQueue() ? 1 : query.getQueuesPerRanking(), 0),
                reservation -> askAllOwners(
                        DescribeOwner.newBuilder().setBacklog(candidates).build(),
                        answers -> sumBacklogs(answers, query, onBacklog)));
    }

    /** Returns a part of {@code call} whose queue gets the age of its oldest ready task, and then answers {@code call}. */
    public Call addAgeToQueue(Call call) {
        return call.createPart(response -> {
            if (response.hasGetQueue()) replyWithAge(call, response.getGetQueue());
            else call.reply(response);
        });
    }

    private void replyWithAge(Call call, Queue queue) {
        BacklogQuery query =
                BacklogQuery.newBuilder().addQueues(queue.getQueue()).build();
        askAllOwners(DescribeOwner.newBuilder().setBacklog(query).build(), answers -> {
            Backlog backlog = selectTopQueues(answers, BacklogSum.TOP_QUEUES);
            // An age that is too low would make an autoscaler remove workers.
            if (backlog.getPartial()) {
                call.fail(
                        ErrorCode.UNAVAILABLE,
                        "the age of queue=" + queue.getQueue()
                                + " is unknown while a shard has no owner or is being read");
                return;
            }
            long ageMillis = backlog.getTopQueuesList().stream()
                    .mapToLong(QueueBacklog::getOldestReadyMillis)
                    .max()
                    .orElse(0);
            call.reply(Response.newBuilder().setGetQueue(queue.toBuilder().setOldestReadyMillis(ageMillis)));
        });
    }

    /** Asks the owners once more, because a leading queue can have partitions on an owner where it did not rank. */
    private void sumBacklogs(List<Answer> answers, BacklogQuery query, Consumer<Backlog> onBacklog) {
        DescribeOwner.Builder recount = DescribeOwner.newBuilder();
        for (QueueBacklog queue : selectTopQueues(answers, query).getTopQueuesList())
            recount.getBacklogBuilder().addQueues(queue.getQueue());
        askOwners(
                answers.stream().map(Answer::shard).toList(),
                recount.build(),
                exactAnswers -> onBacklog.accept(selectTopQueues(exactAnswers, query)));
    }

    private Backlog selectTopQueues(List<Answer> answers, BacklogQuery query) {
        int countedShards = answers.stream()
                .mapToInt(answer -> answer.report.getOwnedShardCount())
                .sum();
        BacklogSum sum = BacklogSum.sumBacklogs(answers.stream()
                .flatMap(answer -> answer.report.getBacklogsList().stream())
                .toList());
        Backlog backlog = sum.selectTopQueues(query);
        return backlog.toBuilder()
                .setPartial(backlog.getPartial() || countedShards != router.context.layout.getShardCount())
                .build();
    }

    private void askAllOwners(DescribeOwner query, Consumer<List<Answer>> onAnswers) {
        askOwners(
                groupShardsByOwner().values().stream()
                        .map(assigned -> assigned.get(0))
                        .toList(),
                query,
                onAnswers);
    }

    /** Each request has a deadline of its own, so that a silent owner leaves time for a second round. */
    private void askOwners(List<Integer> shards, DescribeOwner query, Consumer<List<Answer>> onAnswers) {
        Subrequests.<Integer, Optional<Answer>>runAll(
                shards,
                (shard, onAnswer) -> router.send(
                        new Call(router.context, Principal.ANONYMOUS, failure -> onAnswer.accept(Optional.empty())),
                        ShardRequest.newBuilder().setShard(shard).setDescribeOwner(query),
                        response -> onAnswer.accept(Optional.of(new Answer(shard, response.getOwnerReport())))),
                answers -> {
                    // An owner answers twice if it took over the shard of one that has failed meanwhile.
                    Map<String, Answer> answersByName = new TreeMap<>();
                    answers.stream()
                            .flatMap(Optional::stream)
                            .forEach(answer -> answersByName.put(answer.report.getName(), answer));
                    onAnswers.accept(List.copyOf(answersByName.values()));
                });
    }

    private Cluster.Builder describeCluster(List<Answer> answers) {
        List<OwnerReport> reports = answers.stream().map(Answer::report).toList();
        Map<String, OwnerReport> reportsByName = Maps.uniqueIndex(reports, OwnerReport::getName);
        Cluster.Builder cluster = Cluster.newBuilder()
                .setShardCount(router.context.layout.getShardCount())
                .addAllReplicas(Replicas.describeReplicas(router.membership.getReplicas()))
                .addAllReplicaSets(Replicas.describeSets(router.context.layout))
                .addAllActivity(ActivityHistory.createSamples(reports.stream()
                        .flatMap(report -> report.getActivityList().stream())
                        .toList()));
        Map<String, List<Integer>> shardsByOwner = groupShardsByOwner();
        List<Member> members = new ArrayList<>(router.membership.getView().members());
        members.sort(Comparator.comparing(Member::name));
        for (Member member : members) {
            BrokerInfo.Builder broker = BrokerInfo.newBuilder()
                    .setName(member.name())
                    .setAddress(member.httpAddress())
                    .setDraining(member.isDraining())
                    .setSlowReason(Placement.getSlowReason(member))
                    .setAssignedShardCount(
                            shardsByOwner.getOrDefault(member.name(), List.of()).size());
            OwnerReport report = reportsByName.get(member.name());
            if (report != null)
                broker.setOwnedShardCount(report.getOwnedShardCount()).setUptimeMillis(report.getUptimeMillis());
            if (report == null && broker.getAssignedShardCount() > 0) broker.setStatus(BrokerInfo.Status.UNREACHABLE);
            else if (member.isDraining()) broker.setStatus(BrokerInfo.Status.DRAINING);
            else broker.setStatus(broker.getSlowReason().isEmpty() ? BrokerInfo.Status.ACTIVE : BrokerInfo.Status.SLOW);
            cluster.addBrokers(broker);
        }
        ClusterHealth.assessHealth(cluster, reports);
        return cluster;
    }

    private Map<String, List<Integer>> groupShardsByOwner() {
        Map<String, List<Integer>> shardsByOwner = new TreeMap<>();
        for (int shard = 0; shard < router.context.layout.getShardCount(); shard++) {
            Member owner = router.membership.getOwner(shard);
            if (owner != null)
                shardsByOwner
                        .computeIfAbsent(owner.name(), name -> new ArrayList<>())
                        .add(shard);
        }
        return shardsByOwner;
    }
}
