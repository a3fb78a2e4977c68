package io.fenceq.broker;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;

/** One operation of the API: a field of {@link Request}, and the field of {@link Response} with the same number. */
record Operation(FieldDescriptor requestField, FieldDescriptor responseField) {
    static Operation findByCase(Request.OperationCase operationCase) {
        return new Operation(
                Request.getDescriptor().findFieldByNumber(operationCase.getNumber()),
                Response.getDescriptor().findFieldByNumber(operationCase.getNumber()));
    }

    static Operation findByArgumentType(Descriptor argumentType) {
        for (FieldDescriptor field : Request.getDescriptor().getFields()) {
            if (field.getType() == FieldDescriptor.Type.MESSAGE
                    && field.getMessageType().equals(argumentType)) {
                return findByCase(Request.OperationCase.forNumber(field.getNumber()));
            }
        }
        throw new IllegalArgumentException("Request has no field of type " + argumentType.getFullName());
    }

    Message.Builder createArgumentBuilder() {
        return Request.newBuilder().newBuilderForField(requestField);
    }

    Request createRequest(Message argument) {
        return Request.newBuilder().setField(requestField, argument).build();
    }

    Message getResult(Response response) {
        return (Message) response.getField(responseField);
    }
}
