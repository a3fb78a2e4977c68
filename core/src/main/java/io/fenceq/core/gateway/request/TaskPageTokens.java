package io.fenceq.core.gateway.request;

import com.google.common.io.BaseEncoding;
import com.google.protobuf.InvalidProtocolBufferException;
import io.fenceq.core.gateway.directory.ChangeIds;
import io.fenceq.core.gateway.directory.QueueDirectory;
import io.fenceq.core.gateway.routing.Call;
import io.fenceq.core.gateway.routing.QueueRoute;
import io.fenceq.core.proto.TaskPageToken;
import io.fenceq.protocol.v1.ErrorCode;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Encodes the page tokens of task listings and repairs, and binds each to the ID of its queue. */
final class TaskPageTokens {
    private static final BaseEncoding ENCODING = BaseEncoding.base64Url().omitPadding();

    private TaskPageTokens() {}

    static String formatToken(TaskPageToken position) {
        return ENCODING.encode(position.toByteArray());
    }

    /** Passes on the route of the queue that issued {@code token} and the token's position, or fails {@code call}. */
    static void resolveToken(
            QueueDirectory directory,
            Call call,
            String queue,
            String token,
            BiConsumer<QueueRoute, TaskPageToken> onPosition) {
        TaskPageToken position = parseToken(token);
        Runnable refuseToken =
                () -> call.fail(ErrorCode.INVALID_ARGUMENT, "pageToken=" + token + " is not of this listing");
        if (position == null) {
            refuseToken.run();
            return;
        }
        directory.resolve(call, queue, position.getQueueId(), route -> {
            if (position.getPartition() < route.partitionCount()) {
                onPosition.accept(route, position);
                return;
            }
            // The gateway that issued the token may have known a later split.
            directory.lookUp(call, queue, current -> {
                if (current.getQueueId() == route.queueId()
                        && position.getPartition() < current.getGroup().getPartitionCount())
                    onPosition.accept(directory.toRoute(current), position);
                else refuseToken.run();
            });
        });
    }

    /** Returns null if {@code token} is malformed. */
    private static @Nullable TaskPageToken parseToken(String token) {
        TaskPageToken position;
        try {
            position = TaskPageToken.parseFrom(ENCODING.decode(token));
        } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
            return null;
        }
        boolean isInRange = LongStream.of(
                        position.getQueueId() - 1,
                        position.getPartition(),
                        position.getPartitionCount(),
                        position.getAfterTaskId(),
                        position.getAfterDueMillis(),
                        position.getSnapshotId(),
                        position.getMoveId(),
                        position.getStateIndex())
                .allMatch(value -> value >= 0 && value < Long.MAX_VALUE);
        boolean hasValidId =
                position.getSelectionId().isEmpty() || position.getSelectionId().size() == ChangeIds.ID_BYTES;
        return isInRange && hasValidId && position.getStateIndex() < TaskPageScan.PURGED_STATES.size()
                ? position
                : null;
    }
}
