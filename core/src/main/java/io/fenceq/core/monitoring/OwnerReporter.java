package io.fenceq.core.monitoring;

import io.fenceq.core.common.Context;
import io.fenceq.core.proto.DescribeOwner;
import io.fenceq.core.proto.OwnerReport;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.partition.EvictedQueues;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Describes the shards of one owner. */
public final class OwnerReporter {
    private final Context context;
    private final BacklogSurvey backlogSurvey;
    private final StoreCheck storeCheck;

    public OwnerReporter(Context context, Supplier<List<Shard>> listOpenShards, EvictedQueues evictedQueues) {
        this.context = context;
        backlogSurvey = new BacklogSurvey(context, listOpenShards, evictedQueues);
        storeCheck = new StoreCheck(context, listOpenShards);
    }

    /** Adds one owner's {@code report} to the {@code sum} of its broker. */
    public static void addReport(OwnerReport.Builder sum, OwnerReport report) {
        sum.setOwnedShardCount(sum.getOwnedShardCount() + report.getOwnedShardCount())
                .setServingShardCount(sum.getServingShardCount() + report.getServingShardCount())
                .addAllCommittingGroups(report.getCommittingGroupsList())
                .addAllStalledGroups(report.getStalledGroupsList())
                .addAllBacklogs(report.getBacklogsList());
    }

    /** Calls {@code callback} once, possibly before returning. */
    public void describeShards(DescribeOwner query, Consumer<OwnerReport> callback) {
        if (query.getChecksStore()) storeCheck.requestCheck(check -> addBacklog(check.toBuilder(), query, callback));
        else addBacklog(OwnerReport.newBuilder(), query, callback);
    }

    private void addBacklog(OwnerReport.Builder report, DescribeOwner query, Consumer<OwnerReport> callback) {
        backlogSurvey.requestBacklog(sum -> {
            report.setOwnedShardCount(sum.getShardCount());
            sum.selectCandidates(
                    query.getBacklog(),
                    context.timers,
                    backlog -> callback.accept(report.addBacklogs(backlog).build()));
        });
    }
}
