package io.fenceq.broker;

import com.google.common.util.concurrent.RateLimiter;
import io.fenceq.broker.auth.AuditLog;
import io.fenceq.broker.codec.ApiOperation;
import io.fenceq.broker.grpc.GrpcApi;
import io.fenceq.broker.http.ApiTarget;
import io.fenceq.broker.http.Exchange;
import io.fenceq.broker.json.HttpRoute;
import io.fenceq.broker.problem.ApiException;
import io.fenceq.broker.sqs.SqsService;
import io.fenceq.core.access.Permissions;
import io.fenceq.core.access.Principal;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import org.jspecify.annotations.Nullable;

/** Audits the operator calls that end before a gateway, which audits all others, has received an operator request. */
final class CallAudit {
    /** Otherwise a caller without a token could fill the log's disk, and delay the client threads that write to it. */
    private static final double MAX_UNAUTHENTICATED_RECORDS_PER_SECOND = 200;

    private final RateLimiter unauthenticatedLimiter = RateLimiter.create(MAX_UNAUTHENTICATED_RECORDS_PER_SECOND);
    private final OmittedCalls omittedCalls = new OmittedCalls();

    /** Does nothing unless {@code exchange} is an operator call. */
    void recordOutcome(Exchange exchange, String outcome) {
        String operation = SqsService.acceptsRequest(exchange)
                ? SqsService.findOperatorAction(exchange)
                : findNativeOperatorAction(exchange);
        if (operation == null) return;
        Principal principal = exchange.getPrincipal();
        SocketAddress address = exchange.connection.channel.remoteAddress();
        if (principal == null && !unauthenticatedLimiter.tryAcquire()) {
            omittedCalls.addCall(
                    operation, outcome, address instanceof InetSocketAddress socket ? socket.getHostString() : "");
            return;
        }
        AuditLog.recordCall(principal, operation, outcome, exchange.getResource(), address);
    }

    /** Writes the counts of the calls without a record since the previous call. */
    void writeSummaries() {
        omittedCalls
                .takeCounts()
                .forEach((group, callCount) ->
                        AuditLog.recordOmittedCalls(group.operation(), group.outcome(), group.clientHost(), callCount));
    }

    private static @Nullable String findNativeOperatorAction(Exchange exchange) {
        ApiOperation operation;
        try {
            operation = exchange.path.startsWith(ApiTarget.PREFIX)
                    ? HttpRoute.findOperation(
                            exchange.method, ApiTarget.parse(exchange.path).segments())
                    : GrpcApi.findOperation(exchange.path);
        } catch (ApiException malformedPath) {
            return null;
        }
        return operation != null
                        && Permissions.isOperatorAction(operation.createRequest(
                                operation.createArgumentBuilder().build()))
                ? operation.requestField().getJsonName()
                : null;
    }
}
