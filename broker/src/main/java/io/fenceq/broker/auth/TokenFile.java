package io.fenceq.broker.auth;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.fenceq.transport.SecretFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The JSON file that lists the tokens that a broker accepts. */
public record TokenFile(int formatVersion, List<Token> tokens) {
    private static final int FORMAT_VERSION = 1;
    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
            .enable(DeserializationFeature.READ_ENUMS_USING_TO_STRING)
            .enable(SerializationFeature.WRITE_ENUMS_USING_TO_STRING)
            .enable(SerializationFeature.INDENT_OUTPUT)
            .build();

    public TokenFile {
        checkArgument(tokens != null, "tokens is required");
        Set<String> ids = new HashSet<>();
        for (Token token : tokens) {
            checkArgument(token != null, "tokens must not contain null");
            checkArgument(ids.add(token.id()), "two tokens have the id %s", token.id());
        }
    }

    /** The parser's messages and exceptions are withheld, because they quote the file. */
    public static List<Token> readTokens(Path path) throws IOException {
        try {
            JsonNode content = JSON.readTree(Files.readAllBytes(path));
            JsonNode version = content.path("formatVersion");
            if (!version.isInt() || version.intValue() != FORMAT_VERSION) {
                throw new IOException(path + " must have formatVersion " + FORMAT_VERSION
                        + (version.isNumber() ? ", not " + version : ""));
            }
            return JSON.treeToValue(content, TokenFile.class).tokens();
        } catch (JsonMappingException e) {
            throw new IOException(path + ": " + describeField(e));
        } catch (JsonProcessingException e) {
            JsonLocation location = e.getLocation();
            throw new IOException(path + " is not valid JSON, or repeats a field"
                    + (location == null
                            ? ""
                            : ", at line " + location.getLineNr() + ", column " + location.getColumnNr()));
        }
    }

    public static void writeTokens(Path path, List<Token> tokens) throws IOException {
        SecretFiles.replaceFile(path, JSON.writeValueAsString(new TokenFile(FORMAT_VERSION, tokens)) + "\n");
    }

    private static String describeField(JsonMappingException failure) {
        String field = failure.getPath().stream()
                .map(step -> step.getFieldName() != null ? "." + step.getFieldName() : "[" + step.getIndex() + "]")
                .collect(Collectors.joining("", "$", ""));
        if (failure instanceof UnrecognizedPropertyException) return field + " is an unknown field";
        if (failure instanceof ValueInstantiationException && failure.getCause() != null) {
            return field + ": " + failure.getCause().getMessage();
        }
        return field + " has the wrong type or an unknown value";
    }
}
