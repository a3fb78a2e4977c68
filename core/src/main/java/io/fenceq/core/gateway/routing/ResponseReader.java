package io.fenceq.core.gateway.routing;

import io.fenceq.core.proto.ShardResponse;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.wire.FieldReader;

/** A cursor over the {@code ShardResponse} messages of a frame, which decodes what an {@link EncodedCall} needs. */
final class ResponseReader {
    long id;
    long tenureEpoch;
    long historyId;
    int resultOffset;
    int resultLength;

    private final FieldReader input;
    private int messageOffset;
    private boolean hasResult;
    private boolean hasOtherFields;

    ResponseReader(FieldReader input) {
        this.input = input;
    }

    /** Returns false after the last response. */
    boolean readNext() {
        if (!input.hasRemaining()) return false;
        id = tenureEpoch = historyId = 0;
        hasResult = hasOtherFields = false;
        int outerEndOffset = input.enterDelimitedMessage();
        messageOffset = input.getPosition();
        while (input.hasRemaining()) {
            switch (input.readFieldNumber()) {
                case ShardResponse.ID_FIELD_NUMBER -> id = input.readVarint();
                case ShardResponse.TENURE_EPOCH_FIELD_NUMBER -> tenureEpoch = input.readVarint();
                case ShardResponse.HISTORY_ID_FIELD_NUMBER -> historyId = input.readFixed64();
                case ShardResponse.RESPONSE_FIELD_NUMBER -> readResponse();
                default -> skipOtherField();
            }
        }
        input.exitMessage(outerEndOffset);
        return true;
    }

    /** Returns whether the response is only the result of one enqueued task or of a completion. */
    boolean isPlainResult() {
        return hasResult && !hasOtherFields;
    }

    ShardResponse toMessage() {
        return new FieldReader(input.getArray(), messageOffset, input.getPosition() - messageOffset)
                .parseFrom(messageOffset, ShardResponse.parser());
    }

    private void readResponse() {
        int outerEndOffset = input.enterMessage();
        while (input.hasRemaining()) {
            switch (input.readFieldNumber()) {
                case Response.ID_FIELD_NUMBER -> input.skipValue();
                case Response.ENQUEUE_TASK_FIELD_NUMBER, Response.COMPLETE_TASK_FIELD_NUMBER -> {
                    hasResult = true;
                    resultLength = input.readLength();
                    resultOffset = input.skipBytes(resultLength);
                }
                default -> skipOtherField();
            }
        }
        input.exitMessage(outerEndOffset);
    }

    private void skipOtherField() {
        hasOtherFields = true;
        input.skipValue();
    }
}
