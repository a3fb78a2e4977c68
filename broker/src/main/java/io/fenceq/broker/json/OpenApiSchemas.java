package io.fenceq.broker.json;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.fenceq.broker.codec.JsonNames;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Derives the JSON schemas of what {@code JsonReader} accepts and {@code JsonWriter} writes. */
final class OpenApiSchemas {
    /** The request fields without a default, which proto3 cannot express. */
    private static final Set<String> REQUIRED_INPUTS = Set.of(
            "AwaitSignal.name",
            "AwaitSignal.timeoutMillis",
            "CompleteTaskRequest.receipt",
            "CreateQueueRequest.orderingGroup",
            "Deduplication.id",
            "Deduplication.windowMillis",
            "EnqueueTaskRequest.payload",
            "EnqueueTaskRequest.queue",
            "EnqueueTaskRequest.taskKey",
            "EnqueueTasksRequest.tasks",
            "ExtendLeaseRequest.receipt",
            "FailTaskRequest.receipt",
            "LeaseTasksRequest.queues",
            "ListBacklogsRequest.sortBy",
            "ListTasksRequest.state",
            "NextStep.payload",
            "NextStep.queue",
            "ReleaseTaskRequest.receipt",
            "RepairTaskRequest.action",
            "RepairTasksRequest.action",
            "RepairTasksRequest.state",
            "SearchTasksRequest.text",
            "SendSignalRequest.payload",
            "UpdateOrderingKeyRequest.paused");

    /** A request needs at least one of these fields, if it has any of them. */
    private static final Set<String> ALTERNATIVE_INPUTS =
            Set.of("SetRateLimitRequest.maxDispatchPerSecond", "SetRateLimitRequest.maxLeased");

    /** The named schemas. No message is both an input and an output, so each has one. */
    final ObjectNode components = createObject();

    static ObjectNode createObject() {
        return JsonNodeFactory.instance.objectNode();
    }

    static ObjectNode createReference(String name) {
        return createObject().put("$ref", "#/components/schemas/" + name);
    }

    /** Returns the fields of {@code type}, with each flattened field replaced by its own. */
    static List<FieldDescriptor> listFields(Descriptor type) {
        List<FieldDescriptor> fields = new ArrayList<>();
        for (FieldDescriptor field : type.getFields()) {
            fields.addAll(JsonNames.isFlattened(field) ? listFields(field.getMessageType()) : List.of(field));
        }
        return fields;
    }

    static boolean isRequiredInput(FieldDescriptor field) {
        return REQUIRED_INPUTS.contains(formatName(field));
    }

    private static String formatName(FieldDescriptor field) {
        return field.getContainingType().getName() + "." + field.getJsonName();
    }

    /** An input never has the unspecified value. */
    static ObjectNode describeEnum(EnumDescriptor type, boolean isInput) {
        ObjectNode schema = createObject().put("type", "string");
        ArrayNode names = schema.putArray("enum");
        type.getValues().stream()
                .filter(value -> !isInput || value.getNumber() != 0)
                .forEach(value -> names.add(JsonNames.getEnumName(value)));
        return schema;
    }

    ObjectNode referToMessage(Descriptor type, boolean isInput) {
        if (!components.has(type.getName())) components.set(type.getName(), describeFields(listFields(type), isInput));
        return createReference(type.getName());
    }

    /** An output may get further fields in a later release, so only an input's schema forbids them. */
    ObjectNode describeFields(List<FieldDescriptor> fields, boolean isInput) {
        ObjectNode schema = createObject().put("type", "object");
        if (isInput) schema.put("additionalProperties", false);
        ObjectNode properties = schema.putObject("properties");
        for (FieldDescriptor field : fields) {
            if (ALTERNATIVE_INPUTS.contains(formatName(field)))
                schema.withArrayProperty("anyOf")
                        .addObject()
                        .putArray("required")
                        .add(field.getJsonName());
            String name = field.getJsonName();
            ObjectNode property = describeField(field, isInput);
            properties.set(name, property);
            boolean isNullable = !isInput && field.hasPresence() && field.getType() == FieldDescriptor.Type.STRING;
            if (isNullable) property.putArray("type").add("string").add("null");
            if (field.getType() == FieldDescriptor.Type.BYTES) {
                String base64Name = name + JsonNames.BASE64_SUFFIX;
                properties.putObject(base64Name).put("type", "string").put("contentEncoding", "base64");
                if (isInput ? isRequiredInput(field) : !field.hasPresence()) {
                    ArrayNode forms = schema.putArray("oneOf");
                    forms.addObject().putArray("required").add(name);
                    forms.addObject().putArray("required").add(base64Name);
                }
            } else if (isInput ? isRequiredInput(field) : !field.hasPresence() || isNullable) {
                schema.withArrayProperty("required").add(name);
            }
        }
        return schema;
    }

    ObjectNode describeField(FieldDescriptor field, boolean isInput) {
        if (field.isMapField()) {
            FieldDescriptor value = field.getMessageType().findFieldByName("value");
            return createObject().put("type", "object").set("additionalProperties", describeValue(value, isInput));
        }
        ObjectNode value = describeValue(field, isInput);
        return field.isRepeated() ? createObject().put("type", "array").set("items", value) : value;
    }

    /** Describes a record that Jackson writes, or one of its components. */
    static ObjectNode describeJavaType(Type type) {
        ObjectNode schema = createObject();
        if (type == String.class) return schema.put("type", "string");
        if (type == boolean.class) return schema.put("type", "boolean");
        if (type == int.class || type == long.class)
            return schema.put("type", "integer").put("format", "int64");
        if (type instanceof ParameterizedType list && list.getRawType() == List.class) {
            return schema.put("type", "array").set("items", describeJavaType(list.getActualTypeArguments()[0]));
        }
        ObjectNode properties = schema.put("type", "object").putObject("properties");
        for (RecordComponent component : ((Class<?>) type).getRecordComponents()) {
            properties.set(component.getName(), describeJavaType(component.getGenericType()));
            schema.withArrayProperty("required").add(component.getName());
        }
        return schema;
    }

    private ObjectNode describeValue(FieldDescriptor field, boolean isInput) {
        ObjectNode schema = createObject();
        return switch (field.getType()) {
            case STRING, BYTES -> schema.put("type", "string");
            case BOOL -> schema.put("type", "boolean");
            case UINT32 -> schema.put("type", "integer").put("format", "int32").put("minimum", 0);
            case INT32, INT64 -> schema.put("type", "integer").put("format", "int64");
            case UINT64 -> schema.put("type", "string").put("pattern", "^[0-9]+$");
            case DOUBLE -> schema.put("type", "number").put("format", "double");
            case ENUM -> describeEnum(field.getEnumType(), isInput);
            case MESSAGE -> referToMessage(field.getMessageType(), isInput);
            default -> throw new IllegalStateException("no JSON mapping for the type of " + field.getFullName());
        };
    }
}
