package io.fenceq.client;

import com.google.common.base.Splitter;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;

/** Creates the successful response to any request. A queue's ordering group is its name up to the first dot. */
final class SuccessResponses {
    static final long LEASE_MILLIS = 3_000;

    private SuccessResponses() {}

    static Response.Builder create(Request request) {
        Response.Builder response = Response.newBuilder().setId(request.getId());
        switch (request.getOperationCase()) {
            case ENQUEUE_TASKS -> {
                for (int index = 0; index < request.getEnqueueTasks().getTasksCount(); index++) {
                    response.getEnqueueTasksBuilder()
                            .addResultsBuilder()
                            .getTaskBuilder()
                            .setTaskId(index + 1);
                }
            }
            case GET_QUEUE -> {
                String queue = request.getGetQueue().getQueue();
                response.getGetQueueBuilder()
                        .setQueue(queue)
                        .setOrderingGroup(Splitter.on('.').splitToList(queue).get(0));
            }
            case EXTEND_LEASE ->
                response.getExtendLeaseBuilder()
                        .setReceipt(request.getExtendLease().getReceipt() + "+")
                        .setLeaseMillis(LEASE_MILLIS);
            default -> {
                FieldDescriptor field = Response.getDescriptor()
                        .findFieldByNumber(request.getOperationCase().getNumber());
                response.setField(field, response.getField(field));
            }
        }
        return response;
    }
}
