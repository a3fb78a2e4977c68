package io.fenceq.core.gateway.directory;

import com.google.common.collect.Iterables;
import io.fenceq.core.gateway.routing.Call;
import io.fenceq.core.gateway.routing.Router;
import io.fenceq.core.proto.Passage;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.core.proto.ShardResponse;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/** Sends a request to the ancestors of its key's partition, oldest first, and then to that partition, until one of them serves it. */
final class AncestorWalk {
    private final Router router;
    private final Call call;
    private final ShardRequest request;
    private final Iterator<Integer> shards;
    private final Consumer<ShardResponse> onResponse;

    /** {@code referral} is the ANCESTORS_FIRST with which {@code request} was rejected. */
    AncestorWalk(
            Router router,
            Call call,
            ShardRequest request,
            ShardResponse referral,
            Consumer<ShardResponse> onResponse) {
        this.router = router;
        this.call = call;
        this.request = request;
        this.onResponse = onResponse;
        shards = Iterables.concat(referral.getAncestorShardsList(), List.of(request.getShard()))
                .iterator();
    }

    void sendToNextShard(Passage passage) {
        router.send(call, request.toBuilder().setShard(shards.next()).setPassage(passage), response -> {
            if (response.getRejection() == ShardResponse.Rejection.PASSED_ON) sendToNextShard(response.getPassage());
            else onResponse.accept(response);
        });
    }
}
