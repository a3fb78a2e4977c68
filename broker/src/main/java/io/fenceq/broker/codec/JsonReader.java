package io.fenceq.broker.codec;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;
import static io.fenceq.broker.problem.ApiException.createInvalidArgument;
import static io.fenceq.broker.problem.ApiException.quoteText;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.fenceq.broker.config.ClientLimits;
import io.fenceq.broker.problem.ApiException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Base64;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Fills a protobuf message from the parameters and JSON body of an HTTP request; the inverse of {@link JsonWriter}.
 * Throws {@link ApiException} for an unknown or repeated field, a wrong type or malformed text. A null is an absent
 * field.
 */
public final class JsonReader {
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES) // Header names are clients' text.
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(ClientLimits.MAX_JSON_DEPTH)
                    .maxTokenCount(ClientLimits.MAX_FIELD_COUNT)
                    .build())
            .build();
    private static final char BYTE_ORDER_MARK = '\uFEFF';

    /** Errors never show the values of these fields. */
    private static final Set<String> CONFIDENTIAL_NAMES =
            Set.of("payload", "payloadBase64", "result", "resultBase64", "headers", "receipt");

    private static final Map<Descriptor, Map<String, JsonField>> FIELDS_BY_TYPE = new ConcurrentHashMap<>();

    /** {@code parent} is the flattened field that encloses {@code field}, if any. */
    private record JsonField(String name, @Nullable FieldDescriptor parent, FieldDescriptor field) {
        boolean isBase64() {
            return name.endsWith(JsonNames.BASE64_SUFFIX);
        }
    }

    private final Message.Builder message;
    private final String pathPrefix;
    private final Set<FieldDescriptor> seenFields = new HashSet<>();

    public JsonReader(Message.Builder message) {
        this(message, "");
    }

    private JsonReader(Message.Builder message, String pathPrefix) {
        this.message = message;
        this.pathPrefix = pathPrefix;
    }

    /** Reads a path or query parameter. A repeated field takes one element per call. */
    public void readParameter(String name, String text) {
        JsonField target = findField(name);
        FieldDescriptor field = target.field();
        Object value = convertText(target, field, text);
        if (field.isRepeated()) {
            getBuilder(target).addRepeatedField(field, value);
        } else {
            markSeen(target);
            getBuilder(target).setField(field, value);
        }
    }

    /** Reads a JSON object. An empty body stands for an empty object. */
    public void readBody(byte[] body) {
        CharBuffer text = decodeUtf8(body, "the request body");
        int offset = text.hasRemaining() && text.get(0) == BYTE_ORDER_MARK ? 1 : 0;
        // Jackson finds a string in an array without copying it.
        try (JsonParser json = FACTORY.createParser(text.array(), offset, text.limit() - offset)) {
            try {
                if (json.nextToken() == null) return;
                if (!json.isExpectedStartObjectToken()) {
                    throw createInvalidArgument("the request body must be a JSON object");
                }
                readFields(json);
                if (json.nextToken() != null) {
                    throw createInvalidArgument("the request body continues after its JSON object");
                }
            } catch (StreamConstraintsException e) {
                throw createInvalidArgument("the request body exceeds a limit: at most " + ClientLimits.MAX_FIELD_COUNT
                        + " JSON tokens, nested " + ClientLimits.MAX_JSON_DEPTH
                        + " deep, and no overlong name or number");
            } catch (IOException e) {
                // The parser's message quotes the input, which may be a payload.
                JsonLocation location = json.currentLocation();
                throw createInvalidArgument("the request body is not valid JSON at line " + location.getLineNr()
                        + ", column " + location.getColumnNr());
            }
        } catch (IOException e) {
            throw new IllegalStateException("cannot open or close a parser of an array", e);
        }
    }

    public static CharBuffer decodeUtf8(byte[] bytes, String description) {
        try {
            return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes));
        } catch (CharacterCodingException e) {
            throw createInvalidArgument(description + " is not valid UTF-8");
        }
    }

    private void readFields(JsonParser json) throws IOException {
        while (json.nextToken() == JsonToken.FIELD_NAME) {
            JsonField target = findField(json.currentName());
            if (json.nextToken() == JsonToken.VALUE_NULL) continue;
            markSeen(target);
            FieldDescriptor field = target.field();
            if (field.isMapField()) readMap(json, target);
            else if (field.isRepeated()) readList(json, target);
            else getBuilder(target).setField(field, readValue(json, target, field, ""));
        }
    }

    private void readList(JsonParser json, JsonField target) throws IOException {
        if (!json.isExpectedStartArrayToken()) throw createTypeError(target, "an array", describeToken(json));
        for (int index = 0; json.nextToken() != JsonToken.END_ARRAY; index++) {
            checkElementCount(target, index + 1);
            getBuilder(target)
                    .addRepeatedField(target.field(), readValue(json, target, target.field(), "[" + index + "]"));
        }
    }

    private void readMap(JsonParser json, JsonField target) throws IOException {
        if (!json.isExpectedStartObjectToken()) throw createTypeError(target, "an object", describeToken(json));
        Descriptor entryType = target.field().getMessageType();
        FieldDescriptor keyField = entryType.findFieldByName("key");
        FieldDescriptor valueField = entryType.findFieldByName("value");
        Message.Builder builder = getBuilder(target);
        Set<String> keys = new HashSet<>();
        while (json.nextToken() == JsonToken.FIELD_NAME) {
            String key = json.currentName();
            if (!keys.add(key)) throw createInvalidArgument(getPath(target) + " has the same name more than once");
            checkElementCount(target, keys.size());
            if (json.nextToken() != JsonToken.VALUE_STRING) {
                throw createTypeError(target, "an object of strings", describeToken(json));
            }
            builder.addRepeatedField(
                    target.field(),
                    builder.newBuilderForField(target.field())
                            .setField(keyField, convertText(target, keyField, key))
                            .setField(valueField, convertText(target, valueField, json.getText()))
                            .build());
        }
    }

    private Object readValue(JsonParser json, JsonField target, FieldDescriptor field, String pathSuffix)
            throws IOException {
        JsonToken token = json.currentToken();
        boolean hasExpectedType = switch (field.getType()) {
            case MESSAGE -> token == JsonToken.START_OBJECT;
            case BOOL -> token.isBoolean();
            case DOUBLE -> token.isNumeric();
            case UINT32, INT64 -> token == JsonToken.VALUE_NUMBER_INT;
            default -> token == JsonToken.VALUE_STRING;
        };
        if (!hasExpectedType) throw createTypeError(target, describeType(field), describeToken(json));
        if (field.getType() == FieldDescriptor.Type.BYTES && !target.isBase64()) {
            return encodeUtf8(
                    target, CharBuffer.wrap(json.getTextCharacters(), json.getTextOffset(), json.getTextLength()));
        }
        if (token != JsonToken.START_OBJECT) return convertText(target, field, json.getText());

        Message.Builder child = getBuilder(target).newBuilderForField(field);
        new JsonReader(child, getPath(target) + pathSuffix + ".").readFields(json);
        return child.build();
    }

    private Object convertText(JsonField target, FieldDescriptor field, String text) {
        Object value;
        try {
            value = switch (field.getType()) {
                case STRING -> hasUnpairedSurrogate(text) ? null : text;
                case BYTES ->
                    target.isBase64()
                            ? unsafeWrap(Base64.getDecoder().decode(text))
                            : encodeUtf8(target, CharBuffer.wrap(text));
                case BOOL -> Map.of("true", true, "false", false).get(text);
                case UINT32 -> text.startsWith("-") ? null : Integer.valueOf(text);
                case INT64 -> Long.valueOf(text);
                case DOUBLE -> Double.isFinite(Double.parseDouble(text)) ? Double.valueOf(text) : null;
                case UINT64 -> Long.valueOf(Long.parseUnsignedLong(text));
                case ENUM -> findEnumValue(field, text);
                default -> null;
            };
        } catch (IllegalArgumentException e) {
            value = null;
        }
        if (value != null) return value;
        if (hasUnpairedSurrogate(text)) throw createSurrogateError(target);
        throw createTypeError(target, target.isBase64() ? "Base64" : describeType(field), quoteText(text));
    }

    /** For an array of ASCII characters, the encoder is vectorized. */
    private ByteString encodeUtf8(JsonField target, CharBuffer text) {
        try {
            return unsafeWrap(UTF_8.newEncoder().encode(text));
        } catch (CharacterCodingException e) {
            throw createSurrogateError(target);
        }
    }

    private ApiException createSurrogateError(JsonField target) {
        return createInvalidArgument(getPath(target) + " contains an unpaired UTF-16 surrogate");
    }

    private static boolean hasUnpairedSurrogate(String text) {
        try {
            var unused = Utf8.encodedLength(text);
            return false;
        } catch (IllegalArgumentException e) {
            return true;
        }
    }

    private static @Nullable EnumValueDescriptor findEnumValue(FieldDescriptor field, String name) {
        for (EnumValueDescriptor value : getSpecifiedValues(field)) {
            if (JsonNames.getEnumName(value).equals(name)) return value;
        }
        return null;
    }

    private static List<EnumValueDescriptor> getSpecifiedValues(FieldDescriptor field) {
        return field.getEnumType().getValues().stream()
                .filter(value -> value.getNumber() != 0)
                .toList();
    }

    private static String describeType(FieldDescriptor field) {
        return switch (field.getType()) {
            case STRING, BYTES -> "a string";
            case BOOL -> "true or false";
            case UINT32 -> "an integer from 0 to " + Integer.MAX_VALUE;
            case INT64 -> "a 64-bit integer";
            case DOUBLE -> "a finite number";
            case UINT64 -> "a decimal string";
            case ENUM ->
                "one of "
                        + getSpecifiedValues(field).stream()
                                .map(JsonNames::getEnumName)
                                .toList();
            case MESSAGE -> "an object";
            default -> throw new IllegalStateException("no JSON mapping for the type of " + field.getFullName());
        };
    }

    private static String describeToken(JsonParser json) throws IOException {
        return switch (json.currentToken()) {
            case START_OBJECT -> "an object";
            case START_ARRAY -> "an array";
            case VALUE_STRING -> "a string"; // It may be a misplaced payload.
            default -> json.getText();
        };
    }

    private ApiException createTypeError(JsonField target, String expected, String actual) {
        String suffix = CONFIDENTIAL_NAMES.contains(target.name()) ? "" : ", but is " + actual;
        return createInvalidArgument(getPath(target) + " must be " + expected + suffix);
    }

    private void checkElementCount(JsonField target, int elementCount) {
        if (elementCount > ClientLimits.MAX_ELEMENT_COUNT) {
            throw createInvalidArgument(
                    getPath(target) + " has more than " + ClientLimits.MAX_ELEMENT_COUNT + " elements");
        }
    }

    private void markSeen(JsonField target) {
        if (seenFields.add(target.field())) return;
        String name = pathPrefix + target.field().getJsonName();
        throw createInvalidArgument(
                target.field().getType() == FieldDescriptor.Type.BYTES
                        ? "only one of " + name + " and " + name + JsonNames.BASE64_SUFFIX + " may be given, once"
                        : name + " is given more than once in the path, query and body");
    }

    private String getPath(JsonField target) {
        return pathPrefix + target.name();
    }

    private Message.Builder getBuilder(JsonField target) {
        return target.parent() == null ? message : message.getFieldBuilder(target.parent());
    }

    private JsonField findField(String name) {
        Map<String, JsonField> fields = FIELDS_BY_TYPE.computeIfAbsent(message.getDescriptorForType(), type -> {
            Map<String, JsonField> fieldsByName = new LinkedHashMap<>();
            indexFields(type, null, fieldsByName);
            return fieldsByName;
        });
        JsonField field = fields.get(name);
        if (field == null) {
            throw createInvalidArgument(
                    "unknown field " + quoteText(pathPrefix + name) + "; the fields are " + fields.keySet());
        }
        return field;
    }

    private static void indexFields(
            Descriptor type, @Nullable FieldDescriptor parent, Map<String, JsonField> fieldsByName) {
        for (FieldDescriptor field : type.getFields()) {
            if (JsonNames.isFlattened(field)) {
                indexFields(field.getMessageType(), field, fieldsByName);
                continue;
            }
            fieldsByName.put(field.getJsonName(), new JsonField(field.getJsonName(), parent, field));
            if (field.getType() == FieldDescriptor.Type.BYTES) {
                String name = field.getJsonName() + JsonNames.BASE64_SUFFIX;
                fieldsByName.put(name, new JsonField(name, parent, field));
            }
        }
    }
}
