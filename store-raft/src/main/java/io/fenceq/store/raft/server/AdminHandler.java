package io.fenceq.store.raft.server;

import static com.google.common.base.CaseFormat.LOWER_CAMEL;
import static com.google.common.base.CaseFormat.UPPER_UNDERSCORE;
import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Throwables;
import io.fenceq.store.raft.consensus.ChecksumReport;
import io.fenceq.store.raft.rpc.ClusterDescription;
import io.fenceq.store.raft.rpc.ExportChunk;
import io.fenceq.store.raft.rpc.Lists;
import io.fenceq.store.raft.rpc.Messages;
import io.fenceq.store.raft.rpc.NodeStatus;
import io.fenceq.store.raft.rpc.OperatorAction;
import io.fenceq.transport.Connection;
import io.fenceq.transport.Frames;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.spi.LoggingEventBuilder;

/** Serves the requests of tools, and of clients that do not know the cluster ID yet. */
record AdminHandler(StoreHost host, List<GroupReplica> groups, ExportHandler exports) {
    private static final Logger AUDIT_LOG = LoggerFactory.getLogger("io.fenceq.audit");

    /** @throws IllegalArgumentException if the request is invalid */
    void handleRequest(Connection connection, byte type, long requestId, ByteBuf body) {
        switch (type) {
            case Messages.GET_STATUS ->
                connection.send(getStatus().encode(startResult(requestId)).writeLong(System.currentTimeMillis()));
            case Messages.DESCRIBE_CLUSTER ->
                connection.send(
                        host.isInitialized()
                                ? new ClusterDescription(
                                                host.getLayout(),
                                                host.getReplicas(),
                                                host.getReplicaSet(),
                                                host.getStoredLayout())
                                        .encode(startResult(requestId))
                                : Messages.encodeRetry(requestId, "the store is not initialized"));
            case Messages.LIST_KNOWN_ADDRESSES ->
                connection.send(Lists.writeStrings(startResult(requestId), host.getKnownAddresses()));
            case Messages.INITIALIZE_CLUSTER -> {
                boolean isComplete = host.initializeCluster();
                if (isComplete)
                    startAuditRecord(connection, "initializeCluster", null).log("Operator action");
                connection.send(
                        isComplete
                                ? startResult(requestId)
                                : Messages.encodeRetry(
                                        requestId, "initialization needs every store node running and empty"));
            }
            case Messages.CHANGE_REPLICAS -> {
                Set<String> addedNames = Set.copyOf(Lists.readStrings(body));
                Set<String> removedNames = Set.copyOf(Lists.readStrings(body));
                var change = host.changeReplicas(addedNames, removedNames)
                        .whenComplete((result, failure) -> startAuditRecord(connection, "changeReplicas", failure)
                                .addKeyValue("added", addedNames)
                                .addKeyValue("removed", removedNames)
                                .log("Operator action"));
                replyWhenDone(connection, requestId, change, (result, output) -> {});
            }
            case Messages.RECORD_ACTION -> {
                OperatorAction action = OperatorAction.valueOf(Frames.readString(body.skipBytes(Integer.BYTES)));
                startAuditRecord(connection, UPPER_UNDERSCORE.to(LOWER_CAMEL, action.name()), null)
                        .addKeyValue("arguments", Frames.readString(body))
                        .log("Operator action");
                connection.send(startResult(requestId));
            }
            case Messages.COMPARE_CHECKSUMS ->
                replyWhenDone(
                        connection,
                        requestId,
                        GroupReplica.readGroup(body, groups).log().compareChecksums(),
                        AdminHandler::encodeChecksums);
            case Messages.PAUSE_WRITES ->
                replyWhenDone(connection, requestId, exports.pauseWrites(body), (result, output) -> {});
            case Messages.OPEN_EXPORT ->
                replyWhenDone(
                        connection,
                        requestId,
                        exports.openExport(body).whenComplete((exportId, failure) -> {
                            // A backup asks every replica, and only the leader exports.
                            if (failure == null)
                                startAuditRecord(connection, "exportData", null).log("Operator action");
                        }),
                        (exportId, output) -> output.writeLong(exportId));
            case Messages.READ_EXPORT ->
                replyWhenDone(connection, requestId, exports.readChunk(body), ExportChunk::encode);
            case Messages.ACCEPT_DATA_LOSS -> {
                checkArgument(host.hasOwnRecoveryLock(), "accepting a loss requires the recovery lock");
                startAuditRecord(connection, "recoverMajority", null).log("Operator action");
                replyWhenDone(connection, requestId, host.acceptDataLoss(), (result, output) -> {});
            }
            case Messages.GET_RECOVERY_LOCK ->
                connection.send(startResult(requestId).writeBoolean(host.hasOwnRecoveryLock()));
            case Messages.SET_RECOVERY_LOCK -> {
                try {
                    host.setRecoveryLock(body.readBoolean());
                    connection.send(startResult(requestId));
                } catch (IOException e) {
                    connection.send(Messages.encodeRetry(requestId, e.toString()));
                }
            }
            default -> throw new IllegalArgumentException("unknown request type " + type);
        }
    }

    static LoggingEventBuilder startAuditRecord(Connection connection, String operation, @Nullable Throwable failure) {
        return AUDIT_LOG
                .atInfo()
                .addKeyValue("operation", operation)
                .addKeyValue("actor", connection.getPeerIdentity())
                .addKeyValue("outcome", failure == null ? "OK" : "FAILED");
    }

    NodeStatus getStatus() {
        return new NodeStatus(
                host.getNodeName(),
                host.getClusterId(),
                host.getSpaceLevel().isLow(),
                host.getDiskSpace(),
                IntStream.range(0, groups.size())
                        .mapToObj(group -> groups.get(group)
                                .createStatus(host.getReplicaNames(group), host.findMajorityLoss(group)))
                        .toList());
    }

    private static void encodeChecksums(ChecksumReport report, ByteBuf output) {
        Lists.writeList(
                output.writeLong(report.index()),
                report.checksumByNode().entrySet(),
                entry -> Frames.writeString(output, entry.getKey()).writeLong(entry.getValue()));
    }

    private static ByteBuf startResult(long requestId) {
        return Messages.startFrame(Messages.RESULT, requestId);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The callback handles both outcomes.
    static <T> void replyWhenDone(
            Connection connection, long requestId, CompletableFuture<T> outcome, BiConsumer<T, ByteBuf> encoder) {
        outcome.whenComplete((result, failure) -> {
            if (failure == null) {
                ByteBuf frame = startResult(requestId);
                encoder.accept(result, frame);
                connection.send(frame);
            } else {
                Throwable cause = Throwables.getRootCause(failure);
                String reason = cause.getMessage() != null ? cause.getMessage() : cause.toString();
                connection.send(
                        cause instanceof IllegalArgumentException
                                ? Messages.encodeRejection(requestId, reason)
                                : Messages.encodeRetry(requestId, reason));
            }
        });
    }
}
