package io.fenceq.core.gateway.routing;

import io.fenceq.core.access.Principal;
import io.fenceq.core.environment.RoleExecutor;
import io.fenceq.core.proto.LeaseLimitNotice;
import io.fenceq.core.proto.PermitRequest;
import io.fenceq.core.proto.PermitResponse;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.core.ratelimit.PermitSource;
import java.util.Optional;
import java.util.function.Consumer;

/** Owners have no links to each other, so a gateway of the same broker routes their requests for permits. */
public record PermitRelay(Router router, RoleExecutor gatewayExecutor, RoleExecutor ownerExecutor)
        implements PermitSource {
    @Override
    public void requestPermits(int shard, PermitRequest request, Consumer<Optional<PermitResponse>> callback) {
        Consumer<Optional<PermitResponse>> reply = response -> ownerExecutor.execute(() -> callback.accept(response));
        gatewayExecutor.execute(() -> router.send(
                new Call(router.context, Principal.ANONYMOUS, failure -> reply.accept(Optional.empty())),
                ShardRequest.newBuilder().setShard(shard).setRequestPermits(request),
                response -> reply.accept(Optional.of(response.getPermits()))));
    }

    @Override
    public void sendNotice(int shard, LeaseLimitNotice notice) {
        gatewayExecutor.execute(() -> router.send(
                new Call(router.context, Principal.ANONYMOUS, failure -> {}),
                ShardRequest.newBuilder().setShard(shard).setLeaseLimitNotice(notice),
                response -> {}));
    }
}
