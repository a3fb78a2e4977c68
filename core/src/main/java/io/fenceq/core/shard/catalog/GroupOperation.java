package io.fenceq.core.shard.catalog;

import static java.util.Objects.requireNonNull;

import io.fenceq.core.call.ShardCall;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.proto.ChangeRecord;
import io.fenceq.core.proto.FeedSettings;
import io.fenceq.core.proto.GroupRecord;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.core.shard.RequestOperation;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.row.ChangeRow;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.UpdateGroupRequest;

/** Reads or changes the catalog's row of an ordering group. The answer is the resulting row. */
public final class GroupOperation extends RequestOperation {
    private final GroupAccessCheck access = new GroupAccessCheck(this);
    private final GroupSplitter splitter = new GroupSplitter(this);

    public GroupOperation(Shard shard, ShardCall call) {
        super(shard, call);
    }

    @Override
    public void run() {
        Request clientRequest = request.getRequest();
        String name = clientRequest.hasGetGroup()
                ? clientRequest.getGetGroup().getGroup()
                : clientRequest.getUpdateGroup().getGroup();
        ChangeRow change = requireOwnChange();
        var row = requireMessage(RowKeys.forName(RowKeys.GROUP_NAME, name), GroupRecord.parser());
        if (isWaiting() || answerIfRefused()) return;
        if (change != null && change.getOutcome() == null) {
            GroupRecord previous = row.getValue();

            if (previous != null) {
                if (request.hasCaller() && !access.checkCaller(row)) return;
                GroupRecord next = splitter.splitGroup(previous);
                if (next == null) return;
                row.setValue(updateFeed(next, clientRequest.getUpdateGroup()));
            }
            recordChange(change, ChangeRecord.newBuilder().setQueueId(previous == null ? 0 : previous.getGroupId()));
        }
        GroupRecord group = row.getValue();
        // A copy of a change does not apply to a later group of the same name.
        if (group == null
                || (change != null && requireNonNull(change.getOutcome()).getQueueId() != group.getGroupId())) {
            failAfterCommit(ErrorCode.GROUP_NOT_FOUND, "group=" + name + " does not exist");
        } else {
            long originalClusterId = shard.format.getOriginalClusterId();
            replyAfterCommit(ShardResponse.newBuilder()
                    .setGroup(group)
                    .setClusterId(originalClusterId == 0 ? shard.context.layout.clusterId() : originalClusterId));
        }
    }

    private GroupRecord updateFeed(GroupRecord group, UpdateGroupRequest update) {
        long retentionMillis = update.getEventRetentionMillis();
        if (!update.hasEventRetentionMillis()
                || retentionMillis == group.getFeed().getRetentionMillis()) return group;
        // Unlike a counter in the row, a task ID also exceeds the versions that a restore has lost.
        long version = shard.tenure.allocateTaskId();
        long feedId =
                group.getFeed().getFeedId() == 0 ? version : group.getFeed().getFeedId();
        return group.toBuilder()
                .setFeed(FeedSettings.newBuilder()
                        .setVersion(version)
                        .setFeedId(retentionMillis == 0 ? 0 : feedId)
                        .setRequiresClusterId(
                                feedId == version || group.getFeed().getRequiresClusterId())
                        .setRetentionMillis(retentionMillis))
                .build();
    }
}
