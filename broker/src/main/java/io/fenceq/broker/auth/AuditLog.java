package io.fenceq.broker.auth;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.fenceq.core.access.AuditListener;
import io.fenceq.core.access.Principal;
import io.fenceq.protocol.v1.RepairResult;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import java.net.SocketAddress;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.spi.LoggingEventBuilder;

/** Writes one structured line per operator action. It has only the size of a payload, and no request has a credential. */
public final class AuditLog implements AuditListener {
    private static final Logger LOG = LoggerFactory.getLogger("io.fenceq.audit");
    private static final int MAX_VALUE_CHARS = 600;

    @Override
    public void onOperatorChangeStart(Principal principal, Request request) {
        describeRequest(principal, request, "STARTED").log("Operator action");
    }

    @Override
    public void onOperatorAction(Principal principal, Request request, Response response) {
        LoggingEventBuilder line = describeRequest(
                principal,
                request,
                response.hasProblem() ? response.getProblem().getCode().name() : "OK");
        if (response.hasRepairTasks() && !request.getRepairTasks().getDryRun()) {
            line = line.addKeyValue(
                    "repairedTasks",
                    response.getRepairTasks().getResultsList().stream()
                            .filter(result -> !result.hasProblem())
                            .map(RepairResult::getTask)
                            // A scheduled task has no ID yet.
                            .map(task -> task.getPartition() + "/"
                                    + (task.getTaskId() == 0 ? "key:" + task.getTaskKey() : task.getTaskId()))
                            .toList());
        }
        line.log("Operator action");
    }

    /** For a call whose request may be unread or invalid. {@code principal} is null without a valid token. */
    public static void recordCall(
            @Nullable Principal principal,
            String operation,
            String outcome,
            String resource,
            SocketAddress clientAddress) {
        startRecord(principal, operation, outcome)
                .addKeyValue("resource", Ascii.truncate(resource, MAX_VALUE_CHARS, "..."))
                .addKeyValue("clientAddress", String.valueOf(clientAddress))
                .log("Operator action");
    }

    /** For calls without a valid token that have no record of their own. */
    public static void recordOmittedCalls(String operation, String outcome, String clientHost, long callCount) {
        startRecord(null, operation, outcome)
                .addKeyValue("clientHost", clientHost)
                .addKeyValue("omittedRecordCount", callCount)
                .log("Operator action");
    }

    static void recordTokenChange(String operation, Token token) {
        LOG.atInfo()
                .addKeyValue("operation", operation)
                .addKeyValue("tokenName", token.name())
                .addKeyValue("tokenId", token.id())
                .addKeyValue("actions", token.actions().toString())
                .addKeyValue("queues", token.queues())
                .addKeyValue("expiresAt", token.expiresAt())
                .log("Token change");
    }

    private static LoggingEventBuilder describeRequest(Principal principal, Request request, String outcome) {
        FieldDescriptor operation = Request.getDescriptor()
                .findFieldByNumber(request.getOperationCase().getNumber());
        return addFields(
                startRecord(principal, operation.getJsonName(), outcome), (Message) request.getField(operation));
    }

    private static LoggingEventBuilder startRecord(@Nullable Principal principal, String operation, String outcome) {
        return LOG.atInfo()
                .addKeyValue("operation", operation)
                .addKeyValue("actor", principal == null ? "" : principal.name())
                .addKeyValue("tokenId", principal == null ? "" : principal.tokenId())
                .addKeyValue("outcome", outcome);
    }

    private static LoggingEventBuilder addFields(LoggingEventBuilder line, Message message) {
        for (var field : message.getAllFields().entrySet()) {
            if (field.getValue() instanceof ByteString bytes) {
                line = line.addKeyValue(field.getKey().getJsonName() + "Size", bytes.size());
                continue;
            }
            line = field.getValue() instanceof Message nested
                    ? addFields(line, nested)
                    : line.addKeyValue(
                            field.getKey().getJsonName(),
                            // The text of a map has line breaks between its entries.
                            Ascii.truncate(
                                    field.getKey().isMapField()
                                            ? field.getValue().toString().replace('\n', ' ')
                                            : field.getValue().toString(),
                                    MAX_VALUE_CHARS,
                                    "..."));
        }
        return line;
    }
}
