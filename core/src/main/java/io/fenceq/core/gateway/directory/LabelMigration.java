package io.fenceq.core.gateway.directory;

import static io.fenceq.core.common.Context.SECOND;

import io.fenceq.core.access.Principal;
import io.fenceq.core.common.Context;
import io.fenceq.core.common.LabelCopies;
import io.fenceq.core.common.Timers;
import io.fenceq.core.gateway.routing.Call;
import io.fenceq.core.gateway.routing.Router;
import io.fenceq.core.gateway.routing.Subrequests;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.core.proto.SyncPartition;
import io.fenceq.protocol.v1.ListQueuesRequest;
import io.fenceq.protocol.v1.Request;
import io.fenceq.store.Member;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes the {@link LabelCopies} of all queues once, because a store of release 0.4.0 has none. A broker starts it when it
 * first owns the catalog, and copies one page of queues at a time. Every step can be repeated, also by several brokers at once.
 */
public final class LabelMigration {
    private static final int PAGE_SIZE = 32;
    /** Keeps the migration out of a takeover, and spaces its retries. */
    private static final long START_DELAY_NANOS = 5 * SECOND;

    private final Router router;
    private final Timers.Timer startTimer;
    private String pageToken = "";
    private boolean isStarted;

    public LabelMigration(Router router) {
        this.router = router;
        startTimer = router.context.timers.create(() -> sendStatus(false));
    }

    /** Call it after each change of the view. */
    public void startIfOwner() {
        Member owner = router.membership.getOwner(Context.CATALOG_SHARD);
        if (isStarted || owner == null || owner.incarnation() != router.membership.getIncarnation()) return;
        isStarted = true;
        startTimer.scheduleWithin(START_DELAY_NANOS);
    }

    private void sendStatus(boolean areAllPagesCopied) {
        var request =
                ShardRequest.newBuilder().setShard(Context.CATALOG_SHARD).setFinishLabelMigration(areAllPagesCopied);
        router.send(createCall(), request, response -> {
            if (!response.getAreLabelsCopied()) readPage();
        });
    }

    private void readPage() {
        var listing = ListQueuesRequest.newBuilder().setPageSize(PAGE_SIZE).setPageToken(pageToken);
        var request = ShardRequest.newBuilder()
                .setShard(Context.CATALOG_SHARD)
                .setRequest(Request.newBuilder().setListQueues(listing));
        router.send(createCall(), request, this::copyPage);
    }

    private void copyPage(ShardResponse page) {
        List<ShardRequest.Builder> requests = new ArrayList<>();
        for (QueueDescriptor queue : page.getQueuesList()) {
            if (!LabelCopies.areRequired(queue)) continue;
            var sync = SyncPartition.newBuilder()
                    .setQueue(queue)
                    .setStoresLabels(true)
                    .build();
            for (int shard : LabelCopies.listShards(queue.getGroup(), router.context.layout))
                requests.add(ShardRequest.newBuilder().setShard(shard).setSyncPartition(sync));
        }
        Call call = createCall();
        Subrequests.<ShardRequest.Builder, ShardResponse>runAll(
                requests, (request, onResponse) -> router.send(call, request, onResponse), responses -> {
                    if (page.getHasMore()) {
                        pageToken = page.getQueues(page.getQueuesCount() - 1).getName();
                        readPage();
                    } else {
                        sendStatus(true);
                    }
                });
    }

    private Call createCall() {
        return new Call(router.context, Principal.ANONYMOUS, failure -> startTimer.scheduleWithin(START_DELAY_NANOS));
    }
}
