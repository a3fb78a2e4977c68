package io.fenceq.broker.grpc;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Message;
import io.fenceq.broker.call.CallAgeHeader;
import io.fenceq.broker.call.GatewayAccess;
import io.fenceq.broker.codec.ApiOperation;
import io.fenceq.broker.codec.UnknownFields;
import io.fenceq.broker.config.ClientLimits;
import io.fenceq.broker.connection.Http2Exchange;
import io.fenceq.broker.http.Exchange;
import io.fenceq.broker.http.RequestBody;
import io.fenceq.broker.problem.ApiException;
import io.fenceq.protocol.v1.FenceqGrpc;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Request;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** Serves each unary method of the gRPC service as the {@link ApiOperation} that takes the method's argument type. */
public final class GrpcApi {
    private static final Map<String, ApiOperation> OPERATIONS_BY_PATH =
            FenceqGrpc.getServiceDescriptor().getMethods().stream()
                    .filter(method -> method.getType() == MethodDescriptor.MethodType.UNARY)
                    .collect(Collectors.toUnmodifiableMap(
                            method -> "/" + method.getFullMethodName(),
                            method -> ApiOperation.findByArgumentType(
                                    getArgumentPrototype(method).getDescriptorForType())));

    private GrpcApi() {}

    /** Returns the service of each method, by its path. */
    public static Map<String, Consumer<Exchange>> createServices(GatewayAccess gatewayAccess) {
        Map<String, Consumer<Exchange>> servicesByPath = new HashMap<>();
        OPERATIONS_BY_PATH.forEach((path, operation) -> {
            Message prototype = operation.createArgumentBuilder().getDefaultInstanceForType();
            servicesByPath.put(
                    path,
                    exchange -> serveCall(
                            gatewayAccess, operation, prototype, GrpcResponses.requireGrpcExchange(exchange)));
        });
        return servicesByPath;
    }

    public static @Nullable ApiOperation findOperation(String path) {
        return OPERATIONS_BY_PATH.get(path);
    }

    static Message getArgumentPrototype(MethodDescriptor<?, ?> method) {
        var marshaller = (MethodDescriptor.PrototypeMarshaller<?>) method.getRequestMarshaller();
        return (Message) requireNonNull(marshaller.getMessagePrototype());
    }

    private static void serveCall(
            GatewayAccess gatewayAccess, ApiOperation operation, Message prototype, Http2Exchange exchange) {
        exchange.readBody(ClientLimits.GRPC_PREFIX_BYTES + ClientLimits.MAX_MESSAGE_BYTES, body -> {
            Request request = CallAgeHeader.addCallOrder(
                    exchange, operation.createRequest(parseArgument(exchange, prototype, body)));
            Problem problem = UnknownFields.findInRequest(request);
            if (problem != null) throw new ApiException(problem);
            exchange.answerWhenComplete(gatewayAccess.submitRequest(exchange, request), response -> {
                if (response.hasProblem()) {
                    exchange.sendProblem(response.getProblem());
                    return;
                }
                GrpcResponses.writeHeaders(exchange);
                Message result = operation.getResult(response);
                var unused = GrpcResponses.writeMessage(exchange, result);
                GrpcResponses.sendStatus(exchange, Status.OK);
                exchange.addHeldBytes(result.getSerializedSize());
            });
        });
    }

    private static Message parseArgument(Exchange exchange, Message prototype, byte[] body) {
        int length = body.length - ClientLimits.GRPC_PREFIX_BYTES;
        if (length < 0 || GrpcMessageBuffer.readMessageLength(body, 0) != length) {
            throw ApiException.createInvalidArgument("a unary call needs exactly one message");
        }
        if (body[0] == 0)
            return GrpcMessageBuffer.parseMessage(prototype, body, ClientLimits.GRPC_PREFIX_BYTES, length);
        byte[] message =
                decompressMessage(exchange, new ByteArrayInputStream(body, ClientLimits.GRPC_PREFIX_BYTES, length));
        return GrpcMessageBuffer.parseMessage(prototype, message, 0, message.length);
    }

    /** The result counts against the input budget, like a body of its size. */
    private static byte[] decompressMessage(Exchange exchange, InputStream compressed) {
        if (!"gzip".equals(exchange.findHeader("grpc-encoding"))) {
            throw ApiException.createInvalidArgument("a compressed message needs the header grpc-encoding: gzip");
        }
        byte[] message;
        try (var input = new GZIPInputStream(compressed)) {
            message = input.readNBytes(ClientLimits.MAX_MESSAGE_BYTES + 1);
        } catch (IOException e) {
            throw ApiException.createInvalidArgument("the message is not valid gzip: " + e.getMessage());
        }
        int byteCount = message.length;
        if (byteCount > ClientLimits.MAX_MESSAGE_BYTES) throw new ApiException(GrpcProblems.MESSAGE_TOO_LARGE);
        exchange.addInputBytes(byteCount);
        RequestBody.checkBudget(exchange.connection.inputBudget, byteCount);
        exchange.addHeldBytes(byteCount);
        return message;
    }
}
