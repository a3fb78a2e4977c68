package io.fenceq.broker.codec;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Request;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Finds protobuf fields that this version does not know. Ignoring one would apply a request other than the one meant. */
public final class UnknownFields {
    private static final Map<Descriptor, List<FieldDescriptor>> MESSAGE_FIELDS_BY_TYPE = new ConcurrentHashMap<>();

    private UnknownFields() {}

    public static @Nullable Problem findInRequest(Request request) {
        Problem problem = findAtTopLevel(request);
        if (problem != null || request.getOperationCase() == Request.OperationCase.OPERATION_NOT_SET) return problem;
        // Reflection would cost as much as parsing these requests.
        if (request.hasCompleteTask() && !request.getCompleteTask().hasNextStep())
            return findAtTopLevel(request.getCompleteTask());
        if (request.hasEnqueueTask()) return findInTask(request.getEnqueueTask());
        if (request.hasEnqueueTasks()) {
            problem = findAtTopLevel(request.getEnqueueTasks());
            for (EnqueueTaskRequest task : request.getEnqueueTasks().getTasksList()) {
                if (problem == null) problem = findInTask(task);
            }
            return problem;
        }
        FieldDescriptor field = Request.getDescriptor()
                .findFieldByNumber(request.getOperationCase().getNumber());
        return findInMessage((Message) request.getField(field));
    }

    public static @Nullable Problem findAtTopLevel(Message message) {
        if (message.getUnknownFields().isEmpty()) return null;
        return Problems.create(
                ErrorCode.INVALID_ARGUMENT,
                message.getDescriptorForType().getName()
                        + " has an unknown field, or one of the wrong type, with number "
                        + message.getUnknownFields().asMap().keySet().iterator().next());
    }

    private static @Nullable Problem findInTask(EnqueueTaskRequest task) {
        Problem problem = findAtTopLevel(task);
        if (problem == null) problem = findAtTopLevel(task.getAfter());
        return problem == null ? findAtTopLevel(task.getDeduplication()) : problem;
    }

    private static @Nullable Problem findInMessage(Message message) {
        Problem problem = findAtTopLevel(message);
        for (FieldDescriptor field : MESSAGE_FIELDS_BY_TYPE.computeIfAbsent(
                message.getDescriptorForType(), UnknownFields::findMessageFields)) {
            Object value = message.getField(field);
            for (Object child : field.isRepeated() ? (List<?>) value : List.of(value)) {
                if (problem == null) problem = findInMessage((Message) child);
            }
        }
        return problem;
    }

    private static List<FieldDescriptor> findMessageFields(Descriptor type) {
        return type.getFields().stream()
                .filter(field -> field.getType() == FieldDescriptor.Type.MESSAGE && !field.isMapField())
                .toList();
    }
}
