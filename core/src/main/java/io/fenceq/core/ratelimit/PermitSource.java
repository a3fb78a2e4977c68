package io.fenceq.core.ratelimit;

import io.fenceq.core.proto.LeaseLimitNotice;
import io.fenceq.core.proto.PermitRequest;
import io.fenceq.core.proto.PermitResponse;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Takes an owner's messages about a limit to another shard, which any owner of any broker may hold. */
public interface PermitSource {
    /** Calls {@code callback} once, on the caller's thread; with no response if the outcome is unknown. */
    void requestPermits(int shard, PermitRequest request, Consumer<Optional<PermitResponse>> callback);

    /** Like {@link #requestPermits}, for the result of {@link ShardLeaseLimits#listSharedLimits}. */
    void listSharedLimits(int shard, Consumer<Optional<List<Long>>> callback);

    /** The notice may be lost. */
    void sendNotice(int shard, LeaseLimitNotice notice);
}
