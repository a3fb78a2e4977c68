package io.fenceq.broker.json;

import static io.fenceq.broker.json.OpenApiSchemas.createObject;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Suppliers;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.fenceq.broker.call.CallAgeHeader;
import io.fenceq.broker.http.HttpResponses;
import io.fenceq.broker.http.ProblemDocument;
import io.fenceq.core.BrokerStatus;
import io.fenceq.protocol.v1.ErrorCode;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The OpenAPI 3.1 description of {@link JsonApi}, generated from {@link HttpRoute#ALL} and the protobuf descriptors. */
public final class OpenApiDocument {
    public static final String PATH = "/openapi.json";

    /** All responses share the array. */
    private static final Supplier<CompletableFuture<byte[]>> CONTENT =
            Suppliers.memoize(() -> CompletableFuture.supplyAsync(
                    () -> (new OpenApiDocument().createDocument().toPrettyString() + "\n").getBytes(UTF_8)));

    private static final String JSON_TYPE = "application/json";
    private static final String PROBLEM_SCHEMA = "ProblemDocument";

    private final OpenApiSchemas schemas = new OpenApiSchemas();
    private final ObjectNode paths = createObject();

    private OpenApiDocument() {}

    public static CompletableFuture<FullHttpResponse> renderDocument() {
        return CONTENT.get().thenApply(HttpResponses::createJsonResponse);
    }

    private ObjectNode createDocument() {
        HttpRoute.ALL.forEach(this::addRoute);
        addOperation(
                JsonApi.STATUS_PATH, HttpMethod.GET, "getStatus", OpenApiSchemas.describeJavaType(BrokerStatus.class));
        schemas.components.set(PROBLEM_SCHEMA, describeProblem());

        ObjectNode document = createObject().put("openapi", "3.1.0");
        document.putObject("info")
                .put("title", "fenceq")
                .put("version", "v1")
                .put(
                        "description",
                        "docs/http-api.md and fenceq.proto describe each field, its default and its limits.");
        // The empty alternative: a broker without a token file needs no token.
        document.putArray("security").add(createObject()).addObject().putArray("token");
        document.set("paths", paths);
        ObjectNode components = document.putObject("components");
        components
                .putObject("securitySchemes")
                .putObject("token")
                .put("type", "http")
                .put("scheme", "bearer");
        components.set("schemas", schemas.components);
        return document;
    }

    private void addRoute(HttpRoute route) {
        FieldDescriptor request = route.operation().requestField();
        ObjectNode operation = addOperation(
                String.join("/", route.segments()),
                route.method(),
                request.getJsonName(),
                schemas.referToMessage(route.operation().responseField().getMessageType(), false));
        boolean hasBody = !List.of(HttpMethod.GET, HttpMethod.DELETE).contains(route.method());
        List<FieldDescriptor> bodyFields = new ArrayList<>();
        for (FieldDescriptor field : OpenApiSchemas.listFields(request.getMessageType())) {
            boolean isInPath = route.segments().contains("{" + field.getJsonName() + "}");
            if (hasBody && !isInPath) {
                bodyFields.add(field);
                continue;
            }
            operation
                    .withArrayProperty("parameters")
                    .addObject()
                    .put("name", field.getJsonName())
                    .put("in", isInPath ? "path" : "query")
                    .put("required", isInPath || OpenApiSchemas.isRequiredInput(field))
                    .set("schema", schemas.describeField(field, true));
        }
        if (CallAgeHeader.appliesTo(request.getNumber())) {
            for (String name : List.of(CallAgeHeader.NAME, CallAgeHeader.RETRY_NAME)) {
                operation
                        .withArrayProperty("parameters")
                        .addObject()
                        .put("name", name)
                        .put("in", "header")
                        .put("required", false)
                        .put("description", "The time since the first try of the oldest task. See docs/call-order.md.")
                        .putObject("schema")
                        .put("type", "integer")
                        .put("format", "int64")
                        .put("minimum", 0);
            }
        }
        if (hasBody) {
            setContent(
                    operation.putObject("requestBody").put("required", true),
                    JSON_TYPE,
                    schemas.describeFields(bodyFields, true));
        }
    }

    private ObjectNode addOperation(String path, HttpMethod method, String id, ObjectNode resultSchema) {
        ObjectNode operation = paths.withObjectProperty(path)
                .putObject(method.name().toLowerCase(Locale.ROOT))
                .put("operationId", id);
        ObjectNode responses = operation.putObject("responses");
        setContent(responses.putObject("200").put("description", "The result."), JSON_TYPE, resultSchema);
        setContent(
                responses.putObject("default").put("description", "An RFC 9457 problem document."),
                "application/problem+json",
                OpenApiSchemas.createReference(PROBLEM_SCHEMA));
        return operation;
    }

    private static ObjectNode describeProblem() {
        ObjectNode schema = OpenApiSchemas.describeJavaType(ProblemDocument.class);
        schema.withObjectProperty("properties")
                .set("code", OpenApiSchemas.describeEnum(ErrorCode.getDescriptor(), true));
        return schema;
    }

    private static void setContent(ObjectNode parent, String mediaType, ObjectNode schema) {
        parent.putObject("content").putObject(mediaType).set("schema", schema);
    }
}
