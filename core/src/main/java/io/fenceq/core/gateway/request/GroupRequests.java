package io.fenceq.core.gateway.request;

import io.fenceq.core.common.GroupSplits;
import io.fenceq.core.gateway.directory.FanOutLimiter;
import io.fenceq.core.gateway.routing.Call;
import io.fenceq.core.gateway.routing.Router;
import io.fenceq.core.proto.GroupRecord;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.protocol.v1.Group;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import java.util.function.Consumer;

/** Describes and updates ordering groups. */
public final class GroupRequests {
    private final Router router;

    private final FanOutLimiter fanOutLimiter;

    public GroupRequests(Router router, FanOutLimiter fanOutLimiter) {
        this.router = router;
        this.fanOutLimiter = fanOutLimiter;
    }

    public void getGroup(Call call, Request request) {
        callCatalog(call, request, group -> call.reply(Response.newBuilder().setGetGroup(describeGroup(group))));
    }

    public void updateGroup(Call call, Request request) {
        callCatalog(call, request, group -> call.reply(Response.newBuilder().setUpdateGroup(describeGroup(group))));
    }

    private void callCatalog(Call call, Request request, Consumer<GroupRecord> onGroup) {
        router.send(call, QueueRequests.createCatalogRequest(call, request), response -> {
            call.isInDoubt |= request.hasUpdateGroup();
            syncFeed(call, response.getGroup(), group -> announceSplit(call, group, () -> onGroup.accept(group)));
        });
    }

    /** Only settings that are in effect are reported, so any request finishes a change that its own gateway left unfinished. */
    private void syncFeed(Call call, GroupRecord group, Consumer<GroupRecord> onGroup) {
        if (!group.hasFeed()) {
            onGroup.accept(group);
            return;
        }
        fanOutLimiter.<ShardResponse>runSubrequests(
                call,
                group.getPartitionCount(),
                (partition, onResponse) -> router.send(
                        call,
                        ShardRequest.newBuilder()
                                .setShard((group.getFirstShard() + partition) % router.context.layout.getShardCount())
                                .setSyncFeed(group),
                        onResponse),
                responses -> onGroup.accept(group));
    }

    /** The ancestors refuse earlier routes from then on. Any later request for the group finishes an interrupted announcement. */
    private void announceSplit(Call call, GroupRecord group, Runnable onAnnounced) {
        if (GroupSplits.countSplits(group) == 0) {
            onAnnounced.run();
            return;
        }
        int shardCount = router.context.layout.getShardCount();
        fanOutLimiter.<ShardResponse>runSubrequests(
                call,
                GroupSplits.countAncestors(group),
                (partition, onResponse) -> router.send(
                        call,
                        ShardRequest.newBuilder()
                                .setShard((group.getFirstShard() + partition) % shardCount)
                                .setAdoptSplit(group),
                        onResponse),
                responses -> onAnnounced.run());
    }

    private static Group.Builder describeGroup(GroupRecord group) {
        return Group.newBuilder()
                .setGroup(group.getName())
                .setPartitionCount(group.getPartitionCount())
                .setQueueCount(group.getQueueCount())
                .setEventRetentionMillis(group.getFeed().getRetentionMillis());
    }
}
