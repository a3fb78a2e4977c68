package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.RepairAction;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.TaskState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever a client sends, the core answers once and keeps running: an exception in the core stops the broker. */
class RandomRequestTest {
    private static final int REQUEST_COUNT = 3_000;
    private static final List<String> TEXTS = List.of(
            "",
            "*",
            "q*",
            "0",
            "-1",
            "0-0",
            "-1-0",
            "7-1",
            "0-5-3",
            "0-1-9",
            "9223372036854775807",
            "\0",
            "é".repeat(600));
    private static final List<Long> NUMBERS =
            List.of(0L, 1L, 2L, 100L, 1_000L, 10_000L, -1L, (long) Integer.MAX_VALUE, Long.MAX_VALUE, Long.MIN_VALUE);
    private static final List<Double> FRACTIONS =
            List.of(0.0, 0.001, 50.0, -1.0, Double.MAX_VALUE, Double.NaN, Double.POSITIVE_INFINITY);

    private final SingleBroker broker = new SingleBroker();
    private final List<String> receipts = new ArrayList<>(List.of(""));
    private SplittableRandom random;

    static LongStream createSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("seedCount", 3));
    }

    @Test
    void refusesAnUnknownSuccessorAction() {
        broker.createQueue("q0", "");
        Request.Builder request = Request.newBuilder();
        request.getRepairTasksBuilder()
                .setQueue("q0")
                .setAction(RepairAction.RETRY)
                .setState(TaskState.READY)
                .setSuccessorsValue(9);

        assertEquals(
                ErrorCode.INVALID_ARGUMENT,
                broker.await(broker.submit(request.build())).getProblem().getCode());
    }

    @Test
    void refusesALabelThatUtf8CannotEncode() {
        Request.Builder request = Request.newBuilder();
        request.getUpdateQueueBuilder().setQueue("q0").putLabels("a", "\ud83d");
        assertEquals(
                ErrorCode.INVALID_ARGUMENT,
                broker.await(broker.submit(request.build())).getProblem().getCode());
    }

    @ParameterizedTest
    @MethodSource("createSeeds")
    void answersEveryRequestOnce(long seed) {
        random = new SplittableRandom(seed);
        broker.createQueue("q0", "");
        List<FieldDescriptor> operations =
                Request.getDescriptor().getOneofs().get(0).getFields();
        Set<Response.ResultCase> results = new HashSet<>();
        for (int index = 0; index < REQUEST_COUNT; index++) {
            Request.Builder request = Request.newBuilder();
            FieldDescriptor operation = select(operations);
            request.setField(operation, createValue(request, operation));
            Response response = broker.await(broker.submit(request.build()));
            response.getLeaseTasks().getTasksList().forEach(task -> receipts.add(task.getReceipt()));
            results.add(response.getResultCase());
            if (random.nextInt(500) == 0) broker.restart();
        }
        assertTrue(results.size() > operations.size() / 2, "few requests were valid: " + results);
    }

    private Object createValue(Message.Builder parent, FieldDescriptor field) {
        return switch (field.getJavaType()) {
            case MESSAGE -> createMessage(parent.newBuilderForField(field));
            case STRING -> createText(field.getName());
            case BYTE_STRING -> ByteString.copyFromUtf8(select(TEXTS));
            case INT -> select(NUMBERS).intValue();
            case LONG -> select(NUMBERS);
            case DOUBLE, FLOAT -> select(FRACTIONS);
            case BOOLEAN -> random.nextBoolean();
            case ENUM ->
                field.getEnumType()
                        .findValueByNumberCreatingIfUnknown(
                                random.nextInt(field.getEnumType().getValues().size() + 1));
        };
    }

    private Message createMessage(Message.Builder message) {
        for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
            boolean isNumber = field.getJavaType() == FieldDescriptor.JavaType.INT
                    || field.getJavaType() == FieldDescriptor.JavaType.LONG;
            if (random.nextInt(10) < (isNumber ? 7 : 1)) continue;
            if (!field.isRepeated()) {
                message.setField(field, createValue(message, field));
                continue;
            }
            for (int count = random.nextInt(3); count > 0; count--) {
                message.addRepeatedField(field, createValue(message, field));
            }
        }
        return message.build();
    }

    /** Mostly a plausible value, so that requests pass validation and meet each other's queues and tasks. */
    private String createText(String fieldName) {
        if (random.nextInt(10) == 0) return select(TEXTS);
        if (fieldName.equals("receipt")) return select(receipts);
        if (fieldName.equals("page_token")) return random.nextBoolean() ? "" : select(TEXTS);
        return "q" + random.nextInt(fieldName.equals("task_key") ? 20 : 2);
    }

    private <T> T select(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}
