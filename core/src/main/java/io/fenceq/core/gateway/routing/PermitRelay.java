package io.fenceq.core.gateway.routing;

import io.fenceq.core.access.Principal;
import io.fenceq.core.environment.RoleExecutor;
import io.fenceq.core.proto.LeaseLimitNotice;
import io.fenceq.core.proto.PermitRequest;
import io.fenceq.core.proto.PermitResponse;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.core.ratelimit.PermitSource;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Owners have no links to each other, so a gateway of the same broker routes their requests for permits. */
public final class PermitRelay implements PermitSource {
    /** Further notices are dropped. A ledger repeats those that it still needs. */
    private static final int MAX_PENDING_NOTICES = 4_096;

    private final Router router;
    private final RoleExecutor gatewayExecutor;
    private final RoleExecutor ownerExecutor;

    /** Only the owner's thread uses it. */
    private int pendingNoticeCount;

    public PermitRelay(Router router, RoleExecutor gatewayExecutor, RoleExecutor ownerExecutor) {
        this.router = router;
        this.gatewayExecutor = gatewayExecutor;
        this.ownerExecutor = ownerExecutor;
    }

    @Override
    public void requestPermits(int shard, PermitRequest request, Consumer<Optional<PermitResponse>> callback) {
        sendRequest(
                ShardRequest.newBuilder().setShard(shard).setRequestPermits(request),
                response -> callback.accept(response.map(ShardResponse::getPermits)));
    }

    @Override
    public void listSharedLimits(int shard, Consumer<Optional<List<Long>>> callback) {
        sendRequest(
                ShardRequest.newBuilder().setShard(shard).setListSharedLimits(true),
                response -> callback.accept(response.map(ShardResponse::getSharedLimitHashesList)));
    }

    @Override
    public void sendNotice(int shard, LeaseLimitNotice notice) {
        if (pendingNoticeCount == MAX_PENDING_NOTICES) return;
        pendingNoticeCount++;
        sendRequest(
                ShardRequest.newBuilder().setShard(shard).setLeaseLimitNotice(notice),
                response -> pendingNoticeCount--);
    }

    private void sendRequest(ShardRequest.Builder request, Consumer<Optional<ShardResponse>> callback) {
        Consumer<Optional<ShardResponse>> reply = response -> ownerExecutor.execute(() -> callback.accept(response));
        gatewayExecutor.execute(() -> router.send(
                new Call(router.context, Principal.ANONYMOUS, failure -> reply.accept(Optional.empty())),
                request,
                response -> reply.accept(Optional.of(response))));
    }
}
