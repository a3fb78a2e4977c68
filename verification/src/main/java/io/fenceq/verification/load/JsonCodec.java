package io.fenceq.verification.load;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.LeaseTasksRequest;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Base64;

/** The JSON of the calls of {@link UnaryTransport}, as docs/http-api.md gives it. It shares no code with the broker. */
final class JsonCodec {
    private static final ObjectMapper JSON = new ObjectMapper();

    private JsonCodec() {}

    static String getPath(Request request) {
        return switch (request.getOperationCase()) {
            case ENQUEUE_TASK -> "/v1/queues/" + request.getEnqueueTask().getQueue() + "/tasks";
            case LEASE_TASKS -> "/v1/leases";
            case EXTEND_LEASE -> "/v1/leases/extend";
            case COMPLETE_TASK -> "/v1/leases/complete";
            default -> throw createUnsupportedError(request);
        };
    }

    static byte[] encodeBody(Request request) {
        ObjectNode body = JSON.createObjectNode();
        switch (request.getOperationCase()) {
            case ENQUEUE_TASK -> {
                EnqueueTaskRequest task = request.getEnqueueTask();
                body.put("taskKey", task.getTaskKey())
                        .put("payloadBase64", task.getPayload().toByteArray());
                if (task.hasOrderingKey()) body.put("orderingKey", task.getOrderingKey());
                if (task.hasFairnessKey()) body.put("fairnessKey", task.getFairnessKey());
                if (task.getDelayMillis() > 0) body.put("delayMillis", task.getDelayMillis());
            }
            case LEASE_TASKS -> {
                LeaseTasksRequest poll = request.getLeaseTasks();
                poll.getQueuesList().forEach(body.putArray("queues")::add);
                body.put("maxTasks", poll.getMaxTasks())
                        .put("waitMillis", poll.getWaitMillis())
                        .put("workerId", poll.getWorkerId())
                        .put("requestId", poll.getRequestId());
            }
            case EXTEND_LEASE -> body.put("receipt", request.getExtendLease().getReceipt());
            case COMPLETE_TASK -> body.put("receipt", request.getCompleteTask().getReceipt());
            default -> throw createUnsupportedError(request);
        }
        try {
            return JSON.writeValueAsBytes(body);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    static Response decodeResult(Request request, InputStream input) throws IOException {
        JsonNode body = JSON.readTree(input);
        Response.Builder response = Response.newBuilder();
        switch (request.getOperationCase()) {
            case ENQUEUE_TASK ->
                response.getEnqueueTaskBuilder()
                        .setTaskId(body.required("taskId").asLong())
                        .setPartition(body.required("partition").asInt())
                        .setDuplicate(body.required("duplicate").asBoolean());
            case LEASE_TASKS -> {
                var result = response.getLeaseTasksBuilder();
                body.required("tasks").forEach(task -> result.addTasks(decodeTask(task)));
            }
            case EXTEND_LEASE ->
                response.getExtendLeaseBuilder()
                        .setReceipt(body.required("receipt").asText())
                        .setLeaseMillis(body.required("leaseMillis").asLong());
            case COMPLETE_TASK ->
                response.getCompleteTaskBuilder()
                        .setDuplicate(body.required("duplicate").asBoolean());
            default -> throw createUnsupportedError(request);
        }
        return response.build();
    }

    static Response decodeProblem(InputStream input) throws IOException {
        JsonNode body = JSON.readTree(input);
        return Problems.createResponse(
                ErrorCode.valueOf(body.required("code").asText()),
                body.required("detail").asText());
    }

    private static LeasedTask decodeTask(JsonNode json) {
        LeasedTask.Builder task = LeasedTask.newBuilder()
                .setQueue(json.required("queue").asText())
                .setTaskId(json.required("taskId").asLong())
                .setTaskKey(json.required("taskKey").asText())
                .setAttempt(json.required("attempt").asInt())
                .setPartition(json.required("partition").asInt())
                .setLeaseMillis(json.required("leaseMillis").asLong())
                .setReceipt(json.required("receipt").asText())
                .setPayload(
                        json.has("payload")
                                ? ByteString.copyFromUtf8(
                                        json.required("payload").asText())
                                : UnsafeByteOperations.unsafeWrap(Base64.getDecoder()
                                        .decode(json.required("payloadBase64").asText())));
        if (json.hasNonNull("orderingKey"))
            task.setOrderingKey(json.required("orderingKey").asText());
        return task.build();
    }

    private static IllegalArgumentException createUnsupportedError(Request request) {
        return new IllegalArgumentException("unsupported operation " + request.getOperationCase());
    }
}
