package io.fenceq.core.format;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import io.fenceq.core.proto.Continuation;
import io.fenceq.core.proto.CorrectionRecord;
import io.fenceq.core.proto.PendingCancellation;
import io.fenceq.core.proto.TaskRecord;
import io.fenceq.core.proto.TaskSignals;
import io.fenceq.protocol.v1.TaskEvent;
import io.fenceq.protocol.wire.FieldWriter;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MutableTaskRecordTest {
    private static final int RECORD_COUNT = 2_000;

    /** The fields come from the descriptor, so a new field fails this test until it is encoded. */
    @Test
    void everyFieldIsEncodedAsTheGeneratedClassReadsIt() throws InvalidProtocolBufferException {
        var random = new Random(1);

        for (int i = 0; i < RECORD_COUNT; i++) {
            TaskRecord.Builder builder = TaskRecord.newBuilder();
            for (FieldDescriptor field : TaskRecord.getDescriptor().getFields()) {
                if (random.nextBoolean()) builder.setField(field, createValue(field, random));
            }
            if (!builder.getKeyRow().isEmpty()) builder.setKeyRow(new RowKeys().forOrderingKey(i, "account"));
            TaskRecord expected = builder.build();

            var output = new FieldWriter();
            new MutableTaskRecord(expected).writeTo(output);

            assertEquals(expected, TaskRecord.parseFrom(output.toByteArray()));
        }
    }

    private static Object createValue(FieldDescriptor field, Random random) {
        // Some values exceed the encoder's initial buffer.
        String text = "k\u00e9y".repeat(1 + random.nextInt(1_000));
        return switch (field.getJavaType()) {
            case INT -> random.nextInt();
            case LONG ->
                field.isRepeated() ? List.of(random.nextLong(), random.nextLong()) : (Object) random.nextLong();
            case BOOLEAN -> true;
            case STRING -> text;
            case BYTE_STRING -> ByteString.copyFromUtf8(text);
            case ENUM -> {
                var values = field.getEnumType().getValues();
                yield values.get(random.nextInt(values.size()));
            }
            default ->
                switch (field.getNumber()) {
                    case TaskRecord.SIGNALS_FIELD_NUMBER ->
                        TaskSignals.newBuilder().setAwaitedName(text).build();
                    case TaskRecord.CORRECTIONS_FIELD_NUMBER ->
                        CorrectionRecord.newBuilder().setCount(random.nextInt()).build();
                    case TaskRecord.PENDING_CANCELLATION_FIELD_NUMBER ->
                        PendingCancellation.newBuilder().setReason(text).build();
                    case TaskRecord.CONTINUATIONS_FIELD_NUMBER ->
                        List.of(Continuation.newBuilder().setQueue(text).build());
                    default ->
                        List.of(
                                TaskEvent.newBuilder().setDetail(text).build(),
                                TaskEvent.newBuilder()
                                        .setTime(random.nextLong())
                                        .build());
                };
        };
    }
}
