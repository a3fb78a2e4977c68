package io.fenceq.core.gateway.request;

import io.fenceq.core.gateway.routing.Call;
import io.fenceq.core.gateway.routing.Router;
import io.fenceq.core.proto.GroupRecord;
import io.fenceq.protocol.v1.Group;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import java.util.function.Consumer;

/** Describes and updates ordering groups. */
public final class GroupRequests {
    private final Router router;

    public GroupRequests(Router router) {
        this.router = router;
    }

    public void getGroup(Call call, Request request) {
        callCatalog(call, request, group -> call.reply(Response.newBuilder().setGetGroup(describeGroup(group))));
    }

    public void updateGroup(Call call, Request request) {
        callCatalog(call, request, group -> call.reply(Response.newBuilder().setUpdateGroup(describeGroup(group))));
    }

    private void callCatalog(Call call, Request request, Consumer<GroupRecord> onGroup) {
        router.send(
                call,
                QueueRequests.createCatalogRequest(call, request),
                response -> onGroup.accept(response.getGroup()));
    }

    private static Group.Builder describeGroup(GroupRecord group) {
        return Group.newBuilder()
                .setGroup(group.getName())
                .setPartitionCount(group.getPartitionCount())
                .setQueueCount(group.getQueueCount());
    }
}
