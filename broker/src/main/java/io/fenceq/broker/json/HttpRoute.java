package io.fenceq.broker.json;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.PATCH;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;

import com.google.common.base.Splitter;
import io.fenceq.broker.codec.ApiOperation;
import io.fenceq.broker.codec.JsonReader;
import io.fenceq.protocol.v1.Request.OperationCase;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Maps a method and path to an operation. A segment in braces sets the request field of that JSON name. */
public record HttpRoute(HttpMethod method, List<String> segments, ApiOperation operation) {
    public static final List<HttpRoute> ALL = List.of(
            create(PUT, "/v1/queues/{queue}", OperationCase.CREATE_QUEUE),
            create(GET, "/v1/queues/{queue}", OperationCase.GET_QUEUE),
            create(POST, "/v1/queues/{queue}/tasks", OperationCase.ENQUEUE_TASK),
            create(GET, "/v1/queues/{queue}/tasks/{taskKey}", OperationCase.GET_TASK),
            create(PATCH, "/v1/queues/{queue}", OperationCase.UPDATE_QUEUE),
            create(DELETE, "/v1/queues/{queue}", OperationCase.DELETE_QUEUE),
            create(GET, "/v1/queues", OperationCase.LIST_QUEUES),
            create(GET, "/v1/queues/{queue}/tasks", OperationCase.LIST_TASKS),
            create(POST, "/v1/queues/{queue}/tasks/{taskKey}/repair", OperationCase.REPAIR_TASK),
            create(POST, "/v1/queues/{queue}/repair", OperationCase.REPAIR_TASKS),
            create(GET, "/v1/queues/{queue}/keys/{orderingKey}", OperationCase.GET_ORDERING_KEY),
            create(PATCH, "/v1/queues/{queue}/keys/{orderingKey}", OperationCase.UPDATE_ORDERING_KEY),
            create(PUT, "/v1/rate-limits/{rateLimit}", OperationCase.SET_RATE_LIMIT),
            create(GET, "/v1/rate-limits/{rateLimit}", OperationCase.GET_RATE_LIMIT),
            create(DELETE, "/v1/rate-limits/{rateLimit}", OperationCase.DELETE_RATE_LIMIT),
            create(GET, "/v1/rate-limits", OperationCase.LIST_RATE_LIMITS),
            create(GET, "/v1/queues/{queue}/tasks/{taskKey}/payload", OperationCase.GET_TASK_PAYLOAD),
            create(GET, "/v1/groups/{group}", OperationCase.GET_GROUP),
            create(PATCH, "/v1/groups/{group}", OperationCase.UPDATE_GROUP),
            create(GET, "/v1/groups/{group}/events", OperationCase.LIST_EVENTS),
            create(POST, "/v1/queues/{queue}/tasks/{taskKey}/signals/{name}", OperationCase.SEND_SIGNAL),
            create(GET, "/v1/permissions", OperationCase.GET_PERMISSIONS),
            create(GET, "/v1/queues/{queue}/keys/{orderingKey}/history", OperationCase.LIST_KEY_HISTORY),
            create(GET, "/v1/backlogs", OperationCase.LIST_BACKLOGS),
            create(POST, "/v1/replay/end", OperationCase.END_REPLAY),
            create(GET, "/v1/search", OperationCase.SEARCH_TASKS),
            create(GET, "/v1/cluster", OperationCase.GET_CLUSTER),
            create(POST, "/v1/tasks", OperationCase.ENQUEUE_TASKS),
            create(POST, "/v1/leases", OperationCase.LEASE_TASKS),
            create(POST, "/v1/leases/complete", OperationCase.COMPLETE_TASK),
            create(POST, "/v1/leases/extend", OperationCase.EXTEND_LEASE),
            create(POST, "/v1/leases/fail", OperationCase.FAIL_TASK),
            create(POST, "/v1/leases/release", OperationCase.RELEASE_TASK));

    private static HttpRoute create(HttpMethod method, String path, OperationCase operationCase) {
        return new HttpRoute(method, Splitter.on('/').splitToList(path), ApiOperation.findByCase(operationCase));
    }

    public static @Nullable ApiOperation findOperation(HttpMethod method, List<String> pathSegments) {
        return ALL.stream()
                .filter(route -> route.method.equals(method) && route.matchesPath(pathSegments))
                .map(HttpRoute::operation)
                .findFirst()
                .orElse(null);
    }

    boolean matchesPath(List<String> pathSegments) {
        if (pathSegments.size() != segments.size()) return false;
        // Routes differ in their last segments.
        for (int index = segments.size() - 1; index >= 0; index--) {
            if (!isVariable(index) && !segments.get(index).equals(pathSegments.get(index))) return false;
        }
        return true;
    }

    void readPathParameters(List<String> pathSegments, JsonReader reader) {
        for (int index = 0; index < segments.size(); index++) {
            String segment = segments.get(index);
            if (isVariable(index)) {
                reader.readParameter(segment.substring(1, segment.length() - 1), pathSegments.get(index));
            }
        }
    }

    private boolean isVariable(int index) {
        return segments.get(index).startsWith("{");
    }
}
