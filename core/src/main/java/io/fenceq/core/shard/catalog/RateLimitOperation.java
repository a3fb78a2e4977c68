package io.fenceq.core.shard.catalog;

import static java.util.Objects.requireNonNull;

import io.fenceq.core.call.ShardCall;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.proto.ChangeRecord;
import io.fenceq.core.proto.RateLimitRecord;
import io.fenceq.core.shard.RequestOperation;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.operation.Operation;
import io.fenceq.core.shard.row.ChangeRow;
import io.fenceq.core.shard.row.MessageRow;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.DeleteRateLimitResponse;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.ListRateLimitsRequest;
import io.fenceq.protocol.v1.ListRateLimitsResponse;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.RateLimit;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.SetRateLimitRequest;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Reads or changes the catalog's shared rate limits. */
public final class RateLimitOperation extends RequestOperation {
    private static final NamePage.Table<RateLimitRecord> RATE_LIMITS =
            new NamePage.Table<>(RowKeys.RATE_LIMIT_NAME, RateLimitRecord.parser(), RateLimitRecord::getName);

    private @Nullable NamePage<RateLimitRecord> page;

    public RateLimitOperation(Shard shard, ShardCall call) {
        super(shard, call);
    }

    static MessageRow<RateLimitRecord> requireRateLimit(Operation operation, String name) {
        return operation.requireMessage(RowKeys.forName(RowKeys.RATE_LIMIT_NAME, name), RateLimitRecord.parser());
    }

    static Problem createNotFound(String name) {
        return Problems.create(ErrorCode.RATE_LIMIT_NOT_FOUND, "rateLimit=" + name + " does not exist");
    }

    @Override
    public void run() {
        Request clientRequest = request.getRequest();
        switch (clientRequest.getOperationCase()) {
            case SET_RATE_LIMIT -> setRateLimit(clientRequest.getSetRateLimit());
            case DELETE_RATE_LIMIT ->
                deleteRateLimit(clientRequest.getDeleteRateLimit().getRateLimit());
            case LIST_RATE_LIMITS -> listRateLimits(clientRequest.getListRateLimits());
            default -> {
                String name = clientRequest.getGetRateLimit().getRateLimit();
                var row = requireRateLimit(this, name);
                if (!isWaiting()) replyWithRateLimit(name, row.getValue(), Response.Builder::setGetRateLimit);
            }
        }
    }

    private void setRateLimit(SetRateLimitRequest update) {
        ChangeRow change = requireNonNull(requireOwnChange());
        var row = requireRateLimit(this, update.getRateLimit());
        if (isWaiting() || answerIfRefused()) return;
        if (change.getOutcome() == null) {
            RateLimitRecord previous = row.getValue();
            var limit = previous == null
                    ? RateLimitRecord.newBuilder().setName(update.getRateLimit())
                    : previous.toBuilder();
            // Unlike a counter in the row, a task ID also exceeds the version in a deleted limit's bucket.
            var rate = limit.getRateBuilder().setVersion(shard.tenure.allocateTaskId());
            if (update.hasMaxDispatchPerSecond()) rate.setPerSecond(update.getMaxDispatchPerSecond());
            if (update.hasMaxLeased()) rate.setMaxLeased(update.getMaxLeased());
            row.setValue(limit.build());
            recordChange(change, ChangeRecord.newBuilder());
        }
        replyWithRateLimit(update.getRateLimit(), row.getValue(), Response.Builder::setSetRateLimit);
    }

    private void deleteRateLimit(String name) {
        ChangeRow change = requireNonNull(requireOwnChange());
        var row = requireRateLimit(this, name);
        if (isWaiting()) return;
        if (change.getOutcome() == null) {
            RateLimitRecord limit = row.getValue();
            ChangeRecord.Builder newOutcome = ChangeRecord.newBuilder();
            if (limit == null) {
                newOutcome.setProblem(createNotFound(name));
            } else if (limit.getQueueCount() > 0) {
                newOutcome.setProblem(Problems.create(
                        ErrorCode.RATE_LIMIT_IN_USE,
                        "rateLimit=" + name + " is in use: queueCount=" + limit.getQueueCount()));
            } else {
                row.setValue(null);
            }
            recordChange(change, newOutcome);
        }
        ChangeRecord outcome = requireNonNull(change.getOutcome());
        replyAfterCommit(
                outcome.hasProblem()
                        ? Response.newBuilder().setProblem(outcome.getProblem())
                        : Response.newBuilder().setDeleteRateLimit(DeleteRateLimitResponse.getDefaultInstance()));
    }

    private void listRateLimits(ListRateLimitsRequest listing) {
        if (page == null)
            page = new NamePage<>(RATE_LIMITS, listing.getPrefix(), listing.getPageToken(), listing.getPageSize());
        if (!page.requireRows(this)) return;
        var result = ListRateLimitsResponse.newBuilder().setNextPageToken(page.getNextPageToken());
        for (RateLimitRecord limit : page.getValues()) result.addRateLimits(describeRateLimit(limit));
        replyAfterCommit(Response.newBuilder().setListRateLimits(result));
    }

    private void replyWithRateLimit(
            String name,
            @Nullable RateLimitRecord limit,
            BiFunction<Response.Builder, RateLimit, Response.Builder> setResult) {
        Response.Builder response = Response.newBuilder();
        replyAfterCommit(
                limit == null
                        ? response.setProblem(createNotFound(name))
                        : setResult.apply(response, describeRateLimit(limit)));
    }

    private static RateLimit describeRateLimit(RateLimitRecord limit) {
        return RateLimit.newBuilder()
                .setRateLimit(limit.getName())
                .setMaxDispatchPerSecond(limit.getRate().getPerSecond())
                .setMaxLeased(limit.getRate().getMaxLeased())
                .setQueueCount(limit.getQueueCount())
                .build();
    }
}
