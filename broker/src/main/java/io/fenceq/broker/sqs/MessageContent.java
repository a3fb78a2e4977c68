package io.fenceq.broker.sqs;

import static io.fenceq.broker.sqs.SqsException.createInvalidParameter;
import static io.fenceq.broker.sqs.SqsException.quoteText;
import static io.fenceq.broker.sqs.SqsException.requireParameter;
import static io.fenceq.protocol.TaskHeaders.TYPE_PREFIX;
import static io.fenceq.protocol.TaskHeaders.isBinaryType;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Utf8;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.fenceq.broker.sqs.SqsModel.AttributeValue;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Validates and digests bodies and message attributes, and maps attributes to task headers. A header has its attribute's
 * name and value, in Base64 if it is binary; a second header holds a type other than String. No attribute name contains
 * a colon, so none collides with the adapter's own headers.
 */
final class MessageContent {
    static final String TRACE_ATTRIBUTE = "AWSTraceHeader";
    static final String STRING_TYPE = "String";

    private static final String RESERVED_PREFIX = "sqs:";
    private static final int MAX_ATTRIBUTE_COUNT = 10;
    private static final Pattern NAME_PATTERN =
            Pattern.compile("(?i)(?!aws\\.|amazon\\.|\\.|.*\\.\\.)[\\p{L}\\p{Nd}_.-]{1,256}(?<!\\.)");
    private static final Pattern TYPE_PATTERN = Pattern.compile("(String|Number|Binary)(\\..{1,249})?");
    private static final Pattern NUMBER_PATTERN = Pattern.compile("[+-]?(\\d++\\.?\\d*+|\\.\\d++)([eE][+-]?\\d++)?");

    @SuppressWarnings("deprecation") // The protocol prescribes MD5, as a checksum.
    private static final HashFunction MD5 = Hashing.md5();

    private MessageContent() {}

    static String digestBody(byte[] body) {
        return HexFormat.of().formatHex(MD5.hashBytes(body).asBytes());
    }

    /** Returns null if there are no attributes. */
    static @Nullable String digestAttributes(Map<String, AttributeValue> attributes) {
        if (attributes.isEmpty()) return null;
        Hasher hasher = MD5.newHasher();
        new TreeMap<>(attributes).forEach((name, value) -> {
            putWithLength(hasher, name.getBytes(UTF_8));
            putWithLength(hasher, requireNonNull(value.dataType()).getBytes(UTF_8));
            hasher.putByte((byte) (value.stringValue() != null ? 1 : 2));
            putWithLength(hasher, getValueBytes(value));
        });
        return hasher.hash().toString();
    }

    static String checkBodyCharacters(String body) {
        return checkCharacters("MessageBody", body, SqsError.INVALID_MESSAGE_CONTENTS);
    }

    static String checkCharacters(String description, String text) {
        return checkCharacters(description, text, SqsError.INVALID_PARAMETER_VALUE);
    }

    /** Returns {@code text} if XML 1.0 allows all its characters. That excludes what UTF-8 cannot encode. */
    private static String checkCharacters(String description, String text, SqsError error) {
        for (int index = skipCommonCharacters(text, 0);
                index < text.length();
                index = skipCommonCharacters(text, index + 1)) {
            int codePoint = text.codePointAt(index);
            if (Character.isSupplementaryCodePoint(codePoint)) {
                index++;
            } else if ("\t\n\r".indexOf(codePoint) < 0
                    && (codePoint <= Character.MAX_SURROGATE || codePoint > 0xfffd)) {
                throw new SqsException(
                        error, description + " has a character that SQS does not allow, at index " + index);
            }
        }
        return text;
    }

    /** Returns the index of the next control character, surrogate or higher character. The compiler unrolls only so simple a loop. */
    private static int skipCommonCharacters(String text, int startIndex) {
        for (int index = startIndex; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character < ' ' || character >= Character.MIN_SURROGATE) return index;
        }
        return text.length();
    }

    /** Validates {@code attributes}, and returns the bytes that they add to the size of their message. */
    static int checkAttributes(Map<String, AttributeValue> attributes) {
        SqsException.checkRange("the number of message attributes", attributes.size(), 0, MAX_ATTRIBUTE_COUNT);
        int byteCount = 0;
        for (Map.Entry<String, AttributeValue> attribute : attributes.entrySet()) {
            String name = attribute.getKey();
            if (!NAME_PATTERN.matcher(name).matches()) {
                throw createInvalidParameter("the message attribute name " + quoteText(name) + " must be 1 to 256"
                        + " letters, digits, _ or -, with single periods between them, and not begin with AWS. or"
                        + " Amazon.");
            }
            byteCount += Utf8.encodedLength(name) + checkValue("message attribute " + name, attribute.getValue());
        }
        return byteCount;
    }

    static void writeAttributes(Map<String, AttributeValue> attributes, Map<String, String> headers) {
        attributes.forEach((name, value) -> {
            headers.put(name, value.stringValue() != null ? value.stringValue() : requireNonNull(value.binaryValue()));
            if (!STRING_TYPE.equals(value.dataType()))
                headers.put(TYPE_PREFIX + name, requireNonNull(value.dataType()));
        });
    }

    /** Returns the attributes that match one of {@code selectors}: a name, a prefix followed by ".*", or All. */
    static SortedMap<String, AttributeValue> readAttributes(Map<String, String> headers, List<String> selectors) {
        SortedMap<String, AttributeValue> attributes = new TreeMap<>();
        headers.forEach((name, value) -> {
            if (name.startsWith(RESERVED_PREFIX)
                    || selectors.stream().noneMatch(selector -> isSelected(name, selector))) {
                return;
            }
            String type = headers.getOrDefault(TYPE_PREFIX + name, STRING_TYPE);
            // A native producer can set any header, and that must not make the task impossible to receive.
            attributes.put(
                    name,
                    isBinaryType(type) && decodeBase64(value) != null
                            ? new AttributeValue(type, null, value, null, null)
                            : createTextValue(isBinaryType(type) ? STRING_TYPE : type, value));
        });
        return attributes;
    }

    static AttributeValue createTextValue(String type, String text) {
        return new AttributeValue(type, text, null, null, null);
    }

    private static boolean isSelected(String name, String selector) {
        return selector.equals("All")
                || selector.equals("*")
                || selector.equals(name)
                || (selector.endsWith(".*") && name.startsWith(selector.substring(0, selector.length() - 2)));
    }

    private static int checkValue(String description, AttributeValue value) {
        String type = checkCharacters(description, requireParameter("DataType", value.dataType()));
        if (!TYPE_PATTERN.matcher(type).matches()) {
            throw createInvalidParameter(description + " has DataType=" + quoteText(type)
                    + "; it must be String, Number or Binary, optionally followed by a period and a label");
        }
        if (hasElements(value.stringListValues()) || hasElements(value.binaryListValues())) {
            throw new SqsException(SqsError.UNSUPPORTED_OPERATION, description + " has list values");
        }
        String text = isBinaryType(type) ? value.binaryValue() : value.stringValue();
        if (text == null || text.isEmpty() || (value.binaryValue() != null && value.stringValue() != null)) {
            throw createInvalidParameter(description + " must have only a non-empty "
                    + (isBinaryType(type) ? "BinaryValue" : "StringValue"));
        }
        checkCharacters(description, text);
        if (isBinaryType(type)
                ? decodeBase64(text) == null
                : type.startsWith("Number") && !NUMBER_PATTERN.matcher(text).matches()) {
            throw createInvalidParameter("the value of " + description + " is not of DataType=" + type);
        }
        return type.getBytes(UTF_8).length + getValueBytes(value).length;
    }

    private static boolean hasElements(@Nullable List<String> list) {
        return list != null && !list.isEmpty();
    }

    static byte @Nullable [] decodeBase64(String text) {
        try {
            return text.length() % 4 == 0 ? Base64.getDecoder().decode(text) : null;
        } catch (IllegalArgumentException notBase64) {
            return null;
        }
    }

    private static byte[] getValueBytes(AttributeValue value) {
        return value.stringValue() != null
                ? value.stringValue().getBytes(UTF_8)
                : Base64.getDecoder().decode(requireNonNull(value.binaryValue()));
    }

    private static void putWithLength(Hasher hasher, byte[] bytes) {
        hasher.putInt(Integer.reverseBytes(bytes.length)).putBytes(bytes); // Hasher is little-endian.
    }
}
