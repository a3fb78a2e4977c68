package io.fenceq.broker.sqs;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.stream.Collectors;

/** Reads and writes {@link SqsModel}. An unknown parameter is refused, because it could change what a request means. */
final class SqsJson {
    /** The largest valid request, 10 messages with 10 attributes each, has fewer than 2,000 tokens. */
    private static final int MAX_TOKEN_COUNT = 4_000;

    static final ObjectMapper MAPPER = JsonMapper.builder(JsonFactory.builder()
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxTokenCount(MAX_TOKEN_COUNT)
                            .build())
                    .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                    .build())
            .propertyNamingStrategy(PropertyNamingStrategies.UPPER_CAMEL_CASE)
            .defaultPropertyInclusion(
                    JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS))
            .defaultSetterInfo(JsonSetter.Value.forContentNulls(Nulls.FAIL))
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .build();

    private SqsJson() {}

    /** The errors do not quote Jackson's messages, which can contain parts of a message body. */
    @SuppressWarnings("TypeParameterUnusedInFormals") // As in Jackson's own method for a JavaType.
    static <T> T readInput(byte[] body, JavaType type) {
        try {
            T input = MAPPER.readValue(body, type);
            if (input != null) return input;
        } catch (IOException e) {
            if (Throwables.getRootCause(e) instanceof StreamConstraintsException) {
                throw SqsException.createInvalidParameter("the request has too many elements, or one that is too long");
            }
            if (e instanceof JsonMappingException invalid && !invalid.getPath().isEmpty()) {
                String path = invalid.getPath().stream()
                        .map(step -> Objects.requireNonNullElse(step.getFieldName(), "" + step.getIndex()))
                        .collect(Collectors.joining("."));
                throw SqsException.createInvalidParameter("the parameter " + SqsException.quoteText(path)
                        + (e instanceof UnrecognizedPropertyException ? " is not supported" : " is malformed"));
            }
        }
        throw SqsException.createInvalidParameter("the request body must be one JSON object");
    }

    static byte[] writeOutput(Object output) {
        try {
            return MAPPER.writeValueAsBytes(output);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }
}
