package io.fenceq.broker.json;

import com.google.protobuf.Message;
import io.fenceq.broker.call.CallAgeHeader;
import io.fenceq.broker.call.GatewayAccess;
import io.fenceq.broker.codec.ApiOperation;
import io.fenceq.broker.codec.JsonReader;
import io.fenceq.broker.codec.JsonWriter;
import io.fenceq.broker.config.ClientLimits;
import io.fenceq.broker.http.ApiTarget;
import io.fenceq.broker.http.Exchange;
import io.fenceq.broker.http.HttpProblems;
import io.fenceq.broker.http.HttpResponses;
import io.fenceq.broker.monitoring.Monitoring;
import io.fenceq.protocol.v1.Response;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayList;
import java.util.List;

/** Serves the routes of {@link HttpRoute} and the broker's status. A body is JSON, whatever its content type. */
public final class JsonApi {
    static final String STATUS_PATH = "/v1/status";

    private final GatewayAccess gatewayAccess;
    private final Monitoring monitoring;

    public JsonApi(GatewayAccess gatewayAccess, Monitoring monitoring) {
        this.gatewayAccess = gatewayAccess;
        this.monitoring = monitoring;
    }

    public void serveCall(Exchange exchange) {
        ApiTarget target = ApiTarget.parse(exchange.target);
        List<HttpMethod> allowedMethods = new ArrayList<>();
        if (exchange.path.equals(STATUS_PATH)) {
            gatewayAccess.accessControl.checkClusterReader(exchange);
            if (exchange.method.equals(HttpMethod.GET)) {
                exchange.answerWhenComplete(monitoring.renderStatus(), exchange::sendResponse);
                return;
            }
            allowedMethods.add(HttpMethod.GET);
        }
        for (HttpRoute route : HttpRoute.ALL) {
            if (!route.matchesPath(target.segments())) continue;
            if (route.method().equals(exchange.method)) {
                exchange.readBody(ClientLimits.MAX_MESSAGE_BYTES, body -> serveRoute(exchange, target, route, body));
                return;
            }
            allowedMethods.add(route.method());
        }
        exchange.sendResponse(HttpProblems.renderMissingRoute(exchange, allowedMethods));
    }

    private void serveRoute(Exchange exchange, ApiTarget target, HttpRoute route, byte[] body) {
        ApiOperation operation = route.operation();
        Message.Builder argument = operation.createArgumentBuilder();
        JsonReader reader = new JsonReader(argument);
        route.readPathParameters(target.segments(), reader);
        target.queryParameters().forEach(entry -> reader.readParameter(entry.getKey(), entry.getValue()));
        reader.readBody(body);
        exchange.answerWhenComplete(
                gatewayAccess.submitRequest(
                        exchange, CallAgeHeader.addCallOrder(exchange, operation.createRequest(argument.build()))),
                response -> exchange.sendResponse(renderResponse(operation, response)));
    }

    private static FullHttpResponse renderResponse(ApiOperation operation, Response response) {
        return response.hasProblem()
                ? HttpProblems.renderProblem(response.getProblem())
                : HttpResponses.createJsonResponse(JsonWriter.writeMessage(operation.getResult(response)));
    }
}
